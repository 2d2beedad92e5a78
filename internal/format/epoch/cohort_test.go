package epoch_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestSplitSealsOnlyTheAffectedCohorts(t *testing.T) {
	directory, peers := fixture.NewDirectory(), fixture.NewPeers(1)
	first := directory.AddGeneration(0, 100, nil, slices.Repeat([][]fixture.Peer{peers}, 8)...)
	splits := []epoch.ShardID{epoch.GetRootShard(record.TopicID{})} // from cohort 0 to cohorts 1 to 4
	second := directory.AddPartialGeneration(10, 110, splits, nil)
	third := directory.AddPartialGeneration(20, 120, splits, map[int][]fixture.Peer{7: peers})
	for index, expected := range []*epoch.Header{second, second, second, second, second, nil, nil, third} {
		if actual := epoch.FindSealingHeader(first.GetCohortID(index), directory.FindHeader); actual != expected {
			t.Errorf("cohort=%d has sealing header %+v, expected %+v", index, actual, expected)
		}
	}
	actual := fmt.Sprint(second.ListSuccessors(0, first), second.ListPredecessors(2, first), third.ListPredecessors(7, second), third.EndsTerm(first.Cohorts[7].Term))
	if expected := "[2/0 2/1 2/2 2/3 2/4] [1/0 1/2] [1/7] false"; actual != expected {
		t.Errorf("successors, predecessors and EndsTerm=%s, expected %s", actual, expected)
	}
}

func TestSeatKeyProofBindsEachKeyToItsSeat(t *testing.T) {
	directory, seats := fixture.NewDirectory(), []uint32{0, 4, 9}
	header := directory.AddGeneration(0, 1, nil, fixture.NewPeers(10))
	proof, err := directory.FindCohort(header.GetCohortID(0)).ProveSeatKeys(seats)
	info := &header.Cohorts[0]
	if err := errors.Join(err, info.VerifySeatKeys(seats, proof)); err != nil {
		t.Fatal(err)
	}
	if info.VerifySeatKeys([]uint32{0, 5, 9}, proof) == nil {
		t.Error("the proof verified for another seat")
	}
	for offset, corrupted := range fixture.CorruptElements(&proof) {
		if info.VerifySeatKeys(seats, *corrupted) == nil {
			t.Errorf("proof corrupted at offset=%d verified", offset)
		}
	}
}

func TestHeaderEncodingsAreNotInterchangeable(t *testing.T) {
	var decoded epoch.Header
	if err := codec.Decode(codec.Encode(map[int]int{1: 1}), &decoded); err == nil {
		t.Error("a header with protocolVersion=1 decoded from the encoding of version 2, whose fields it does not sign")
	}
	extended := epoch.Header{ProtocolVersion: epoch.ProtocolVersion, Extensions: codec.Extensions{{1, 2, 3}}}
	if err := codec.Decode(codec.Encode(&extended), &decoded); err != nil || decoded.ComputeDigest() != extended.ComputeDigest() {
		t.Errorf("a header with an unknown extension changed its digest: error=%v", err)
	}
}

func TestTicketUnitsLimitLengthAndLease(t *testing.T) {
	for _, test := range []struct {
		length   int
		lease    int64
		expected int
	}{{400, 120_000, 1}, {401, 600_000, 2}, {200, 119_999, 2}, {record.MaxLength, 300_000, 4}, {200, 30_000, 4}, {200, 0, 1}} {
		if actual := epoch.CountUnits(test.length, test.lease); actual != test.expected {
			t.Errorf("CountUnits(%d, %d)=%d, expected %d", test.length, test.lease, actual, test.expected)
		}
	}
	directory := fixture.NewDirectory()
	header, presented := directory.AddGeneration(0, 1, nil, fixture.NewPeers(1)), directory.NewEntry(0, record.TopicID{}, 0, 30_000).Record
	for unitCount, expected := range map[uint8]error{3: epoch.ErrTicketExceeded, 4: record.ErrInvalidSignature, 0: record.ErrInvalidSignature} {
		ticket, batch := epoch.Ticket{ExpiresAt: 1, UnitCount: 3}, record.NewBatch(1)
		ticket.Signatures = signDigest(ticket.ComputeDigest(header.Network, presented.Provider(), presented.Topic()), 0)
		ticket.UnitCount = unitCount
		if err := errors.Join(header.QueueTicket(batch, codec.Encode(ticket), presented), batch.Verify()); !errors.Is(err, expected) {
			t.Errorf("ticket signed for 3 units and presented with %d: error=%v, expected %v", unitCount, err, expected)
		}
	}
}
