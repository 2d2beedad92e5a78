package snapshot_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

// testCohort is cohort 0 of two. It owns an unsplit topic, and the manifest and two leaves of a split one.
type testCohort struct {
	snapshot.Scope
	directory                *fixture.Directory
	peers                    []fixture.Peer
	cohort                   *epoch.Cohort
	splitTopic, unsplitTopic record.TopicID
}

func newTestCohort() *testCohort {
	c := &testCohort{directory: fixture.NewDirectory(), peers: fixture.NewPeers(4), splitTopic: record.TopicID{1}, unsplitTopic: record.TopicID{2}}
	c.Parameters = new(epoch.DefaultParameters())
	c.Parameters.MaxLease = 60_000
	c.Header = c.directory.AddGeneration(1_000, 1_000_000, []epoch.ShardID{epoch.GetRootShard(c.splitTopic)}, c.peers, c.peers)
	c.cohort = c.directory.FindCohort(epoch.CohortID{Generation: 1})
	return c
}

// drawEntries returns records and withdrawals of 20 providers, some with equal issue times.
func (c *testCohort) drawEntries(random *rand.Rand, count int) (entries []snapshot.Entry) {
	for range count {
		topic := []record.TopicID{c.splitTopic, c.unsplitTopic}[random.IntN(2)]
		entries = append(entries, c.directory.NewEntry(random.IntN(20), topic, 10_000*random.Int64N(6), 30_000*random.Int64N(3)))
	}
	return entries
}

// drawState returns a state at a timestamp after every issue time, and the entries merged into it.
func (c *testCohort) drawState(random *rand.Rand) (state snapshot.State, entries []snapshot.Entry, timestamp int64) {
	entries, timestamp = c.drawEntries(random, random.IntN(60)), 50_000+10_000*random.Int64N(8)-random.Int64N(2)
	return state.Merge(c.Scope, entries, timestamp).Advance(c.Parameters, timestamp), entries, timestamp
}

// buildReferenceState maps the encoding of each record that a state must hold to whether it is live.
func (c *testCohort) buildReferenceState(entries []snapshot.Entry, timestamp int64) map[string]bool {
	isLive := map[string]bool{}
	for _, entry := range entries {
		r := entry.Record
		isSuperseded := slices.ContainsFunc(entries, func(other snapshot.Entry) bool {
			return other.Record.Provider() == r.Provider() && other.Record.Topic() == r.Topic() && other.Record.Supersedes(r)
		})
		if _, isOwned := c.FindShard(entry); isOwned && !isSuperseded && timestamp < r.IssuedAt()+c.Parameters.MaxLease+10_000 {
			isLive[string(r.Bytes())] = r.IssuedAt() < r.ExpiresAt() && timestamp < r.ExpiresAt()
		}
	}
	return isLive
}

func TestStateMatchesReferenceInAnyMergeOrder(t *testing.T) {
	c, random := newTestCohort(), rand.New(rand.NewPCG(1, 1))
	for trial := range 100 {
		state, entries, timestamp := c.drawState(random)
		actual, liveCount := map[string]bool{}, uint32(0)
		for summary := range state.Summaries() {
			for leaf := range state.GetShard(summary.Shard).All() {
				actual[string(leaf.Value.Record.Bytes())], liveCount = leaf.Weight == 1, liveCount+leaf.Weight
			}
		}
		if !maps.Equal(actual, c.buildReferenceState(entries, timestamp)) || state.RecordCount() != liveCount {
			t.Fatalf("trial=%d: state differs from the reference", trial)
		}
		random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		var incremental snapshot.State
		for batch := range slices.Chunk(slices.Repeat(entries, 2), 7) {
			incremental = incremental.Merge(c.Scope, batch, random.Int64N(150_000))
		}
		if incremental.Advance(c.Parameters, timestamp).Root() != state.Root() {
			t.Fatalf("trial=%d: root depends on the order or the times of the merges", trial)
		}
	}
}

func TestReplayNeverRevivesWithdrawnRecord(t *testing.T) {
	c := newTestCohort()
	replayed, withdrawal := c.directory.NewEntry(0, c.unsplitTopic, 999, c.Parameters.MaxLease), c.directory.NewEntry(0, c.unsplitTopic, 1_000, 0)
	state := snapshot.State{}.Merge(c.Scope, []snapshot.Entry{withdrawal}, 1_000)
	for timestamp := int64(1_000); timestamp < 100_000; timestamp += 250 {
		if state = state.Merge(c.Scope, []snapshot.Entry{replayed}, timestamp).Advance(c.Parameters, timestamp); state.RecordCount() != 0 {
			t.Fatalf("withdrawn record is live at timestamp=%d", timestamp)
		}
	}
	if state.Root() != (merkle.Hash{}) {
		t.Error("the state is not empty after the retention period")
	}
}

// A lying coordinator can propose the entries of a banned key, and a predecessor's state can hold them.
func TestMergeIgnoresBannedProvider(t *testing.T) {
	c := newTestCohort()
	banned, other := c.directory.NewEntry(0, c.unsplitTopic, 10_000, 30_000), c.directory.NewEntry(1, c.unsplitTopic, 10_000, 30_000)
	c.Header.SetBannedKeys([]record.PublicKey{banned.Record.Provider()})
	state := snapshot.State{}.Merge(c.Scope, []snapshot.Entry{banned, other}, 10_000)
	if state.Covers(&c.Header.Layout, banned) || !state.Covers(&c.Header.Layout, other) {
		t.Error("expected the state to hold only the provider that is not banned")
	}
}

func TestFindExpiringYieldsEveryLeaseThatExpiresInThePeriod(t *testing.T) {
	c, random := newTestCohort(), rand.New(rand.NewPCG(3, 3))
	drawTime := func() int64 { return 10_000*random.Int64N(14) - random.Int64N(2) }
	for range 20 {
		state, _, timestamp := c.drawState(random)
		for range 50 {
			since, until := drawTime(), drawTime()
			found := slices.Collect(state.FindExpiring(since, until))
			for entry := range state.Entries() {
				if r := entry.Record; r.IsLive(since) && !r.IsLive(until) && !slices.ContainsFunc(found, entry.Equals) {
					t.Fatalf("since=%d, until=%d: a lease with expiresAt=%d is missing", since, until, r.ExpiresAt())
				}
			}
		}
		for range state.FindExpiring(timestamp, timestamp) {
			t.Fatalf("an empty period at the state's timestamp=%d visits entries", timestamp)
		}
	}
}
