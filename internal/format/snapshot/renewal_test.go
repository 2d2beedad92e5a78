package snapshot_test

import (
	"errors"
	"reflect"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestRenewalsReuseOnlyUnchangedContentAndValidTickets(t *testing.T) {
	const lease, afterTicketExpiry = 300_000, 60_000
	directory, parameters, topic := fixture.NewDirectory(), epoch.DefaultParameters(), record.TopicID{1}
	header := directory.AddGeneration(0, lease, nil, fixture.NewPeers(1))
	first := directory.NewEntry(0, topic, 0, lease)
	base := snapshot.State{}.Merge(snapshot.Scope{Parameters: &parameters, Header: header}, []snapshot.Entry{first}, 0)
	renewed := directory.NewEntry(0, topic, 1, lease)
	withdrawal := directory.NewEntry(0, topic, 1, 0)

	compressed := base.Compress(&header.Layout, []snapshot.Entry{
		withdrawal,
		renewed,
		directory.NewEntry(0, topic, 1, lease+1),
		directory.NewEntry(0, topic, afterTicketExpiry, lease),
		directory.NewEntry(1, topic, 1, lease),
	})
	renewed.Ticket = nil
	withdrawal.Ticket = nil
	expanded, err := base.Expand(&header.Layout, &compressed)
	if len(compressed.Registrations) != 2 || err != nil || !reflect.DeepEqual(expanded[3:], []snapshot.Entry{renewed, withdrawal}) {
		t.Fatalf("registrationCount=%d, err=%v; expected one renewal and one withdrawal", len(compressed.Registrations), err)
	}
	if err := snapshot.VerifyEntries(&parameters, header, expanded, base); err != nil || expanded[2].Grant == first.Grant {
		t.Errorf("renewal with a new ticket: grant=%+v, err=%v", expanded[2].Grant, err)
	}
	for _, ticket := range [][]byte{nil, first.Ticket, directory.NewEntry(1, topic, afterTicketExpiry, lease).Ticket} {
		compressed.Groups[0].TicketRenewals[0].Ticket = ticket
		if entries, err := base.Expand(&header.Layout, &compressed); err != nil || snapshot.VerifyEntries(&parameters, header, entries, base) == nil {
			t.Errorf("ticket=%x: err=%v, expected entries that fail verification", ticket, err)
		}
	}
	if _, err := (snapshot.State{}).Expand(&header.Layout, &compressed); err == nil {
		t.Error("renewal expanded without a previous entry")
	}
	compressed.Groups[0].Renewals[0].IssuedAt = afterTicketExpiry
	if _, err := base.Expand(&header.Layout, &compressed); err == nil {
		t.Error("renewal expanded with an expired ticket")
	}

	forged, _ := first.Record.Renew(2, compressed.Groups[0].Renewals[0].Signature)
	for _, test := range []struct {
		record   record.Record
		expected error
	}{
		{renewed.Record, nil},
		{forged, record.ErrInvalidSignature},
		{directory.NewEntry(1, topic, 1, lease).Record, record.ErrInvalidSignature},
		{directory.NewEntry(0, topic, afterTicketExpiry, lease).Record, epoch.ErrTicketExpired},
	} {
		err := snapshot.VerifyEntries(&parameters, header, []snapshot.Entry{{Record: test.record, Ticket: first.Ticket}}, base)
		if !errors.Is(err, test.expected) {
			t.Errorf("issuedAt=%d: error=%v, expected %v", test.record.IssuedAt(), err, test.expected)
		}
	}
}

func TestDeltaPageCarriesRenewalsWithoutTheirRecords(t *testing.T) {
	const lease, providerCount = 300_000, 100
	directory, parameters, topic := fixture.NewDirectory(), epoch.DefaultParameters(), record.TopicID{1}
	scope := snapshot.Scope{Parameters: &parameters, Header: directory.AddGeneration(0, lease, nil, fixture.NewPeers(1))}
	buildShard := func(issuedAt int64, entries ...snapshot.Entry) snapshot.Shard {
		for provider := range providerCount {
			entries = append(entries, directory.NewEntry(provider, topic, issuedAt, lease))
		}
		return snapshot.State{}.Merge(scope, entries, 2).GetShard(epoch.GetRootShard(topic))
	}
	withdrawal, arrival := directory.NewEntry(0, topic, 2, 0), directory.NewEntry(providerCount, topic, 2, lease)
	base, target := buildShard(0), buildShard(1, withdrawal, arrival)

	page := target.ComputeDeltaPage(base, merkle.Key{})
	updated, err := base.ApplyDelta(&parameters, base.JoinPages([]*snapshot.DeltaPage{page}))
	if err != nil || updated.Root() != target.Root() || len(page.Renewals) != providerCount-1 {
		t.Fatalf("error=%v, root=%x, renewalCount=%d; expected root=%x, %d", err, updated.Root(), len(page.Renewals), target.Root(), providerCount-1)
	}
	if len(page.Withdrawals) != 1 || len(page.Delta.Puts) != 1 {
		t.Errorf("withdrawalCount=%d, putCount=%d, expected 1 each", len(page.Withdrawals), len(page.Delta.Puts))
	}
	if excess := len(codec.Encode(page)) - page.ComputeLength(); excess > 20 {
		t.Errorf("encoded page exceeds ComputeLength by %d bytes", excess)
	}
}

// Uncompressed renewals of one cohort's ticket units would exceed the bandwidth of its lanes.
func TestRenewalsWithCollidingPositionPrefixesAreCompressed(t *testing.T) {
	const lease = 300_000
	directory, parameters, topic := fixture.NewDirectory(), epoch.DefaultParameters(), record.TopicID{1}
	header := directory.AddGeneration(0, lease, nil, fixture.NewPeers(1))
	var stored, renewals []snapshot.Entry
	for _, providerIndex := range []int{70801, 105882} {
		stored = append(stored, directory.NewEntry(providerIndex, topic, 0, lease))
		renewals = append(renewals, directory.NewEntry(providerIndex, topic, 1, lease))
	}
	if first, second := stored[0].ComputePosition(), stored[1].ComputePosition(); [4]byte(first[:]) != [4]byte(second[:]) {
		t.Fatalf("positions=%x and %x, expected a common prefix of 4 bytes", first, second)
	}
	base := snapshot.State{}.Merge(snapshot.Scope{Parameters: &parameters, Header: header}, stored, 0)
	compressed := base.Compress(&header.Layout, renewals)
	for index := range renewals {
		renewals[index].Ticket = nil
	}
	if expanded, err := base.Expand(&header.Layout, &compressed); err != nil || !reflect.DeepEqual(expanded, renewals) {
		t.Errorf("registrationCount=%d, err=%v; expected two renewals", len(compressed.Registrations), err)
	}
}
