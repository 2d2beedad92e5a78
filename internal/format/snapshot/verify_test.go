package snapshot_test

import (
	"bytes"
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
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
	checkpoint := snapshot.NewCheckpoint(c.Header, 0, checkpointTimestamp, state.Root())
	checkpoint.RecordCount = state.RecordCount()
	for _, edit := range edits {
		edit(&checkpoint)
	}
	return &snapshot.Certificate{Checkpoint: checkpoint, Multisignature: c.collectVotes(&checkpoint, false, 0, 1, 2, 3)}
}

func (c *testCohort) collectVotes(checkpoint *snapshot.Checkpoint, isIncomplete bool, seats ...int) certificate.Multisignature {
	return c.signDigest(checkpoint.ComputeVoteDigest(c.Header.Network, isIncomplete), seats...)
}

func (c *testCohort) signDigest(digest merkle.Hash, seats ...int) certificate.Multisignature {
	collector := certificate.NewCollector(c.cohort.Keys, digest[:])
	for _, seat := range seats {
		collector.Add(seat, c.peers[seat].SeatKey.Sign(digest[:]))
	}
	multisignature, _ := collector.Aggregate()
	return multisignature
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
	checkEachElement(t, c.buildReceipt(), func(receipt *snapshot.Receipt) error {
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
		"late seal":          func(checkpoint *snapshot.Checkpoint) { checkpoint.Kind = snapshot.KindLateSeal },
		"manifest":           func(checkpoint *snapshot.Checkpoint) { checkpoint.Kind = snapshot.KindManifest },
		"another cohort":     func(checkpoint *snapshot.Checkpoint) { checkpoint.Cohort.Index++ },
		"another generation": func(checkpoint *snapshot.Checkpoint) { checkpoint.Cohort.Generation++ },
		"before activation":  func(checkpoint *snapshot.Checkpoint) { checkpoint.Timestamp = c.Header.ActivatesAt - 1 },
		"after expiry":       func(checkpoint *snapshot.Checkpoint) { checkpoint.Timestamp = c.Header.ExpiresAt },
	} {
		if _, err := c.buildReceipt(edit).Verify(c.Header, c.cohort); !errors.Is(err, snapshot.ErrInvalid) {
			t.Errorf("%s: Verify = %v, expected ErrInvalid", name, err)
		}
	}
	for _, kind := range []snapshot.Kind{snapshot.KindProvisional, snapshot.KindSeal} {
		receipt := c.buildReceipt(func(checkpoint *snapshot.Checkpoint) { checkpoint.Kind = kind })
		if _, err := receipt.Verify(c.Header, c.cohort); !errors.Is(err, snapshot.ErrProvisional) {
			t.Errorf("kind=%d: Verify = %v, expected ErrProvisional", kind, err)
		}
	}
}

func TestCertificateNeedsQuorumOfDistinctSignersAcrossFlags(t *testing.T) {
	c := newTestCohort()
	checkpoint := c.certifyState(snapshot.State{}).Checkpoint
	verify := func(flagged *snapshot.Certificate) error { return flagged.Verify(c.Header, c.cohort) }
	for _, test := range []struct {
		complete, incomplete []int
		isValid              bool
	}{{[]int{0, 1}, []int{2}, true}, {nil, []int{0, 1, 2}, true}, {[]int{0}, []int{1}, false}, {[]int{0, 1}, []int{1}, false}} {
		flagged := &snapshot.Certificate{Checkpoint: checkpoint, Incomplete: new(c.collectVotes(&checkpoint, true, test.incomplete...))}
		if test.complete != nil {
			flagged.Multisignature = c.collectVotes(&checkpoint, false, test.complete...)
		}
		if err := verify(flagged); (err == nil) != test.isValid || flagged.IsComplete() {
			t.Errorf("%+v: err=%v, isComplete=%t", test, err, flagged.IsComplete())
		}
		if test.isValid {
			checkEachElement(t, flagged, verify)
		}
		if verify(&snapshot.Certificate{Checkpoint: checkpoint, Multisignature: *flagged.Incomplete}) == nil {
			t.Errorf("%+v: incomplete votes verified as complete ones", test)
		}
	}
}

func TestVersion1CertificateKeepsItsEncodingAndMeaning(t *testing.T) {
	c := newTestCohort()
	for _, test := range []struct {
		isSealed, isRecovering bool
		gaps                   []snapshot.Gap
		expectedKind           snapshot.Kind
	}{
		{},
		{isRecovering: true},
		{isSealed: true, expectedKind: snapshot.KindLateSeal},
		{gaps: []snapshot.Gap{{FencedAt: checkpointTimestamp}}},
		{gaps: []snapshot.Gap{{FencedAt: checkpointTimestamp + 1}}, expectedKind: snapshot.KindProvisional},
	} {
		fields := []any{epoch.CohortID{Generation: 1}, checkpointTimestamp, merkle.Hash{1}, 6, test.isSealed, test.isRecovering, test.gaps}
		encoded := codec.Encode([]any{fields, c.signDigest(codec.ComputeDigest("cohortnet/checkpoint/1", c.Header.Network[:], fields), 0, 1, 2)})
		var decoded snapshot.Certificate
		err := errors.Join(codec.Decode(encoded, &decoded), decoded.Verify(c.Header, c.cohort))
		if err != nil || !bytes.Equal(codec.Encode(&decoded), encoded) || decoded.Checkpoint.Kind != test.expectedKind ||
			decoded.IsComplete() == (test.isRecovering || test.gaps != nil) {
			t.Errorf("%+v: err=%v, decoded=%+v", test, err, decoded.Checkpoint)
		}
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

func FuzzEntryList(f *testing.F) {
	_, entries := newTestCohort().buildState()
	encoded, _ := snapshot.EntryList(entries).MarshalBinary()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		var list snapshot.EntryList
		if list.UnmarshalBinary(data) != nil {
			return
		}
		if reencoded, _ := list.MarshalBinary(); !bytes.Equal(reencoded, data) {
			t.Errorf("list of %d entries has two encodings", len(list))
		}
	})
}
