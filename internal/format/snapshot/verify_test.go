package snapshot_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

const checkpointTimestamp = 5_000

// buildState returns a state with live records of the unsplit topic and a manifest of prefixes.
func (c *testCohort) buildState(prefixes ...epoch.Prefix) (state snapshot.State, entries []snapshot.Entry) {
	for index := range 6 {
		entries = append(entries, c.directory.NewEntry(index, c.unsplitTopic, 1_000, 30_000))
	}
	var manifest []snapshot.ManifestEntry
	for _, prefix := range prefixes {
		manifest = append(manifest, snapshot.ManifestEntry{Prefix: prefix, Count: 3, Timestamp: checkpointTimestamp})
	}
	return state.Merge(c.Scope, entries, checkpointTimestamp).SetManifest(c.splitTopic, manifest), entries
}

// certifyState returns every member's signature of a checkpoint for state, after edits.
func (c *testCohort) certifyState(state snapshot.State, edits ...func(*snapshot.Checkpoint)) *snapshot.Certificate {
	checkpoint := snapshot.Checkpoint{Cohort: epoch.CohortID{Generation: 1}, Timestamp: checkpointTimestamp, Root: state.Root(), RecordCount: state.RecordCount()}
	for _, edit := range edits {
		edit(&checkpoint)
	}
	digest := checkpoint.ComputeDigest(c.Header.Network)
	collector := certificate.NewCollector(c.cohort.Keys, digest[:])
	for seat, peer := range c.peers {
		collector.Add(seat, peer.SeatKey.Sign(digest[:]))
	}
	multisignature, _ := collector.Aggregate()
	return &snapshot.Certificate{Checkpoint: checkpoint, Multisignature: multisignature}
}

func (c *testCohort) buildReceipt(edits ...func(*snapshot.Checkpoint)) *snapshot.Receipt {
	state, entries := c.buildState()
	shard := epoch.GetRootShard(c.unsplitTopic)
	return &snapshot.Receipt{Index: *state.Prove(c.certifyState(state, edits...), shard), Key: state.GetShard(shard).ProveKey(entries[0].ComputePosition())}
}

// checkEachElement requires verify to accept genuine, and to reject it after any one element changes.
func checkEachElement[T any](t *testing.T, genuine *T, verify func(*T) error) {
	t.Helper()
	if err := verify(genuine); err != nil {
		t.Fatalf("genuine %T: %v", genuine, err)
	}
	for offset, corrupted := range fixture.CorruptElements(genuine) {
		if verify(corrupted) == nil {
			t.Errorf("%T corrupted at offset=%d verified", genuine, offset)
		}
	}
}

func TestProofsRejectEachCorruption(t *testing.T) {
	c := newTestCohort()
	state, entries := c.buildState(4, 5, 6, 7)
	for _, topic := range []record.TopicID{c.splitTopic, c.unsplitTopic, {3}} {
		shard := epoch.GetRootShard(topic)
		checkEachElement(t, state.Prove(c.certifyState(state), shard), func(proof *snapshot.IndexProof) error { return proof.Verify(c.Header, c.cohort, shard) })
	}
	fencedGap := func(checkpoint *snapshot.Checkpoint) {
		checkpoint.Gaps = []snapshot.Gap{{FencedAt: checkpointTimestamp}}
	}
	checkEachElement(t, c.buildReceipt(fencedGap), func(receipt *snapshot.Receipt) error {
		_, err := receipt.Verify(c.Header, c.cohort)
		return err
	})
	shard, ranks := state.GetShard(epoch.GetRootShard(c.unsplitTopic)), []uint32{1, 4}
	rankProof, _ := shard.ProveRanks(ranks)
	checkEachElement(t, &rankProof, func(proof *snapshot.RankProof) error {
		_, err := proof.Verify(shard.Root(), ranks)
		return err
	})
	checkEachElement(t, new(entries[0].Registration()), func(registration *snapshot.Registration) error {
		entry, err := registration.Parse()
		if err != nil {
			return err
		}
		return snapshot.VerifyEntries(c.Parameters, c.Header, []snapshot.Entry{entries[1], entry}, snapshot.State{})
	})
}

func TestSignedCheckpointsThatAreNotReceipts(t *testing.T) {
	c := newTestCohort()
	for name, edit := range map[string]func(*snapshot.Checkpoint){
		"sealed":             func(checkpoint *snapshot.Checkpoint) { checkpoint.Sealed = true },
		"another cohort":     func(checkpoint *snapshot.Checkpoint) { checkpoint.Cohort.Index++ },
		"another generation": func(checkpoint *snapshot.Checkpoint) { checkpoint.Cohort.Generation++ },
		"before activation":  func(checkpoint *snapshot.Checkpoint) { checkpoint.Timestamp = c.Header.ActivatesAt - 1 },
		"after expiry":       func(checkpoint *snapshot.Checkpoint) { checkpoint.Timestamp = c.Header.ExpiresAt },
	} {
		if _, err := c.buildReceipt(edit).Verify(c.Header, c.cohort); !errors.Is(err, snapshot.ErrInvalid) {
			t.Errorf("%s: Verify = %v, expected ErrInvalid", name, err)
		}
	}
	unfencedGap := func(checkpoint *snapshot.Checkpoint) {
		checkpoint.Gaps = []snapshot.Gap{{FencedAt: checkpointTimestamp + 1}}
	}
	if _, err := c.buildReceipt(unfencedGap).Verify(c.Header, c.cohort); !errors.Is(err, snapshot.ErrProvisional) {
		t.Errorf("unfenced gap: Verify = %v, expected ErrProvisional", err)
	}
}

// Each of these summaries has a valid path under a valid certificate.
func TestIndexProofRejectsSummariesThatHideProviders(t *testing.T) {
	c := newTestCohort()
	for name, test := range map[string]struct {
		shard    epoch.ShardID
		manifest []epoch.Prefix
	}{
		"absent manifest":         {epoch.GetRootShard(c.splitTopic), nil},
		"manifest without a leaf": {epoch.GetRootShard(c.splitTopic), []epoch.Prefix{4, 5, 7}},
		"overlapping manifest":    {epoch.GetRootShard(c.splitTopic), []epoch.Prefix{4, 5, 5, 6, 7}},
		"topic of another cohort": {epoch.GetRootShard(record.TopicID{0xff}), nil},
		"shard below a leaf":      {epoch.ShardID{Topic: c.unsplitTopic, Prefix: 5}, nil},
	} {
		state, _ := c.buildState(test.manifest...)
		if err := state.Prove(c.certifyState(state), test.shard).Verify(c.Header, c.cohort, test.shard); !errors.Is(err, snapshot.ErrInvalid) {
			t.Errorf("%s: Verify = %v, expected ErrInvalid", name, err)
		}
	}
}

func TestVerifyEntriesBoundsLeases(t *testing.T) {
	c := newTestCohort()
	for lease, isValid := range map[int64]bool{0: true, 29_999: false, 30_000: true, 60_000: true, 60_001: false} {
		if err := snapshot.VerifyEntries(c.Parameters, c.Header, []snapshot.Entry{c.directory.NewEntry(0, c.unsplitTopic, 0, lease)}, snapshot.State{}); (err == nil) != isValid {
			t.Errorf("lease=%d: VerifyEntries = %v", lease, err)
		}
	}
}

func TestCountBucketIsAtMostOneFifthLower(t *testing.T) {
	for count := range uint32(100_000) {
		if bucket := (&snapshot.ManifestEntry{Count: count}).CountBucket(); bucket > count || 5*bucket < 4*count {
			t.Fatalf("count=%d has bucket=%d", count, bucket)
		}
	}
}

func FuzzReceipt(f *testing.F) {
	c := newTestCohort()
	state, _ := c.buildState()
	f.Add(codec.Encode(c.buildReceipt()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var receipt snapshot.Receipt
		if codec.Decode(data, &receipt) != nil {
			return
		}
		if saved, err := receipt.Verify(c.Header, c.cohort); err == nil && !state.Covers(&c.Header.Layout, snapshot.Entry{Record: saved}) {
			t.Error("receipt verified for a record outside the certified state")
		}
	})
}

func FuzzIndexProof(f *testing.F) {
	c := newTestCohort()
	state, _ := c.buildState(4, 5, 6, 7)
	for _, topic := range []record.TopicID{c.splitTopic, c.unsplitTopic, {3}} {
		f.Add(codec.Encode(state.Prove(c.certifyState(state), epoch.GetRootShard(topic))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var proof snapshot.IndexProof
		if codec.Decode(data, &proof) != nil {
			return
		}
		proof.IsComplete(checkpointTimestamp) // callers rate proofs before they verify them
		shard := proof.Summary.Shard
		if proof.Verify(c.Header, c.cohort, shard) == nil && !bytes.Equal(codec.Encode(proof.ListEntries()), codec.Encode(state.Prove(&proof.Certificate, shard).ListEntries())) {
			t.Errorf("summary=%+v verified, but is not in the certified state", proof.Summary)
		}
	})
}

func FuzzRankProof(f *testing.F) {
	c := newTestCohort()
	state, _ := c.buildState()
	shard := state.GetShard(epoch.GetRootShard(c.unsplitTopic))
	genuine, _ := shard.ProveRanks([]uint32{1, 4})
	f.Add(codec.Encode(genuine), uint32(1), uint32(4))
	f.Fuzz(func(t *testing.T, data []byte, firstRank, secondRank uint32) {
		var proof snapshot.RankProof
		if codec.Decode(data, &proof) != nil {
			return
		}
		ranks := []uint32{firstRank, secondRank}
		records, _ := proof.Verify(shard.Root(), ranks)
		for i, r := range records {
			if expected := shard.GetByRank(ranks[i]); expected == nil || !bytes.Equal(r.Bytes(), expected.Value.Record.Bytes()) {
				t.Errorf("another record verified at rank=%d", ranks[i])
			}
		}
	})
}

// FuzzApplyDelta checks that every count in the result is backed by records that the state holds.
func FuzzApplyDelta(f *testing.F) {
	c := newTestCohort()
	base, _ := c.buildState()
	next := snapshot.State{}.Merge(c.Scope, c.drawEntries(rand.New(rand.NewPCG(4, 4)), 4), 0)
	f.Add(codec.Encode(next.ComputeDelta(base, snapshot.SelectAllShards)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var delta snapshot.Delta
		if codec.Decode(data, &delta) != nil {
			return
		}
		state, _ := base.ApplyDelta(c.Parameters, &delta, snapshot.SelectAllShards)
		for summary := range state.Summaries() {
			if shard := state.GetShard(summary.Shard); len(summary.Manifest) == 0 && (shard.Root() != summary.Root || shard.Weight() != summary.Count) {
				t.Errorf("summary=%+v does not match its records", summary)
			}
		}
	})
}
