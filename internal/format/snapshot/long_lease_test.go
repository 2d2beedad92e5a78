package snapshot_test

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestMinLeaseBindsTheTicketAndItsStoredGrant(t *testing.T) {
	directory := fixture.NewDirectory()
	header := directory.AddGeneration(0, 1, nil, fixture.NewPeers(1))
	for name, test := range map[string]struct {
		lease, signedMinLease, statedMinLease int64
		protocolVersion                       int
		isAdmitted                            bool
	}{
		"long lease":       {epoch.LongLease, epoch.LongLease, epoch.LongLease, epoch.Version4, true},
		"withdrawal":       {0, epoch.LongLease, epoch.LongLease, epoch.Version4, true},
		"short lease":      {epoch.LongLease - 1, epoch.LongLease, epoch.LongLease, epoch.Version4, false},
		"removed MinLease": {epoch.UnitLease, epoch.LongLease, 0, epoch.Version4, false},
		"other MinLease":   {epoch.LongLease, 1, 1, epoch.Version4, false},
		"version 3":        {epoch.LongLease, epoch.LongLease, epoch.LongLease, epoch.Version3, false},
	} {
		r, ticket := directory.NewEntry(0, record.TopicID{}, 0, test.lease).Record, epoch.Ticket{ExpiresAt: 1, UnitCount: 1, MinLease: test.signedMinLease}
		ticket.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(0, directory.Key, ticket.ComputeDigest(header.Network, r.Provider(), r.Topic()))}
		ticket.MinLease, header.ProtocolVersion = test.statedMinLease, test.protocolVersion
		batch := record.NewBatch(1)
		if err := errors.Join(header.QueueTicket(batch, codec.Encode(&ticket), r), batch.Verify()); (err == nil) != test.isAdmitted {
			t.Errorf("%s: err=%v", name, err)
		}

		var stored snapshot.EntryList
		grant := snapshot.ReadGrant(codec.Encode(&ticket))
		if err := codec.Decode(codec.Encode(snapshot.EntryList{{Record: r, Grant: grant}}), &stored); err != nil || stored[0].Grant != grant {
			t.Fatalf("%s: stored=%v, expected grant=%v; err=%v", name, stored, grant, err)
		}
		if grant.Admits(r) != (name != "short lease") {
			t.Errorf("%s: Admits=%t", name, grant.Admits(r))
		}
	}
}
