package snapshot_test

import (
	"reflect"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

func newVersion4Certificate() *snapshot.Certificate {
	return &snapshot.Certificate{Checkpoint: snapshot.Checkpoint{
		IsVersion4: true, Timestamp: 1 << 40, Root: merkle.Hash{1}, RecordCount: 5_000, Kind: snapshot.KindSeal, HasGap: true, IsGapSettled: true,
		Vector: snapshot.Vector{23, 256}, Batch: snapshot.BatchID{Lane: 3, Sequence: 7, Digest: merkle.Hash{2}}, Inventory: merkle.Hash{3}, LeafRoot: merkle.Hash{4},
	}}
}

func TestCheckpointWithoutItsRestKeepsItsDigest(t *testing.T) {
	whole := newVersion4Certificate()
	short := whole.OmitRest()
	if !short.Checkpoint.IsRestOmitted() || whole.Checkpoint.IsRestOmitted() || len(codec.Encode(short)) >= len(codec.Encode(whole))-50 {
		t.Errorf("length=%d without the rest, and %d with it", len(codec.Encode(short)), len(codec.Encode(whole)))
	}
	for _, original := range []*snapshot.Certificate{whole, short, short.OmitRest()} {
		var decoded snapshot.Certificate
		if err := codec.Decode(codec.Encode(original), &decoded); err != nil || !reflect.DeepEqual(decoded.Checkpoint, original.Checkpoint) {
			t.Errorf("decoded %+v with error=%v, expected %+v", decoded, err, original)
		}
		if decoded.Checkpoint.ComputeDigest(record.NetworkID{}) != whole.Checkpoint.ComputeDigest(record.NetworkID{}) {
			t.Errorf("isRestOmitted=%t: the digest changed", decoded.Checkpoint.IsRestOmitted())
		}
	}
	whole.Checkpoint.IsVersion4 = false
	if whole.OmitRest() != whole || whole.Checkpoint.GetGapState() != snapshot.GapOpen {
		t.Error("a checkpoint of version 3 lost its rest, or has a settled gap that nobody signed")
	}
}

func TestVersion4DigestCoversEveryByte(t *testing.T) {
	for _, original := range []*snapshot.Certificate{newVersion4Certificate(), newVersion4Certificate().OmitRest()} {
		digest := original.Checkpoint.ComputeDigest(record.NetworkID{})
		for _, corrupted := range fixture.CorruptBytes(codec.Encode(&original.Checkpoint)) {
			var decoded snapshot.Checkpoint
			if codec.Decode(corrupted, &decoded) == nil && decoded.ComputeDigest(record.NetworkID{}) == digest {
				t.Fatalf("input=%x has the digest of %+v", corrupted, original.Checkpoint)
			}
		}
		if original.Checkpoint.ComputeDigest(record.NetworkID{1}) == digest {
			t.Error("the digest omits the network")
		}
	}
}
