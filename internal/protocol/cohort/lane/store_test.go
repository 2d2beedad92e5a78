package lane_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/handover"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/testing/fixture"
)

const laneCount = 3

// model appends random batches to a store, and keeps all of them for a reference computation.
type model struct {
	*fixture.Directory
	random  *rand.Rand
	scope   snapshot.Scope
	store   *lane.Store
	batches [laneCount][]*lane.Batch
	now     int64
}

func newModel() *model {
	m := &model{Directory: fixture.NewDirectory(), random: rand.New(rand.NewPCG(1, 1)), now: 100_000}
	m.Parameters = epoch.Parameters{MaxLease: 8_000}
	m.scope = snapshot.Scope{Parameters: &m.Parameters, Header: m.AddGeneration(0, 1<<40, nil, fixture.NewPeers(laneCount))}
	m.store = m.newStore()
	return m
}

func (m *model) newStore() *lane.Store {
	return lane.NewStore(m.scope, handover.NewAncestry(m.scope, nil))
}

// newBatch repeats records with other grants, and includes expired, obsolete and postdated ones.
func (m *model) newBatch(laneIndex int) *lane.Batch {
	entries := make([]snapshot.Entry, 4)
	for i := range entries {
		entries[i] = m.NewEntry(m.random.IntN(6), record.TopicID{byte(m.random.IntN(2))}, (m.now/4_000+1-m.random.Int64N(7))*4_000, 4_000*m.random.Int64N(3))
		entries[i].Grant.UnitCount = uint8(m.random.IntN(3))
	}
	return lane.NewBatch(laneIndex, m.store.Held()[laneIndex]+1, entries, message.Handover{})
}

func (m *model) certifyHead(batch snapshot.BatchID) (*lane.Version, *snapshot.Certificate) {
	version := m.store.ComputeVersion(m.store.Held(), m.now)
	return version, &snapshot.Certificate{Checkpoint: m.store.BuildCheckpoint(version, snapshot.KindState, batch)}
}

// runStep votes for a batch, certifies that vote or a rival of it, or compacts the store.
func (m *model) runStep() {
	m.now += 500
	laneIndex := m.random.IntN(laneCount)
	batch := m.store.GetPendingBatch(laneIndex)
	switch choice := m.random.IntN(20); {
	case choice == 0:
		m.store.Compact(m.certifyHead(snapshot.BatchID{}))
		return
	case choice < 5:
		batch = m.newBatch(laneIndex)
	case batch == nil:
		batch = m.newBatch(laneIndex)
		m.store.RecordVote(message.SignedBatchID{ID: batch.ID}, batch)
		return
	case choice < 8:
		m.store.AdoptVote(message.SignedBatchID{ID: m.newBatch(laneIndex).ID})
		return
	}
	_, certificate := m.certifyHead(batch.ID)
	m.store.Add(batch, certificate)
	m.batches[laneIndex] = append(m.batches[laneIndex], batch)
}

func TestVersionDependsOnlyOnVectorAndTimestamp(t *testing.T) {
	m := newModel()
	for range 600 {
		m.runStep()
		base := m.store.Base()
		vector, timestamp := base.Vector, base.Timestamp+m.random.Int64N(m.now-base.Timestamp+1)
		var entries []snapshot.Entry
		for laneIndex, batches := range m.batches {
			vector[laneIndex] += m.random.Uint32N(uint32(len(batches)) - vector[laneIndex] + 1)
			for _, batch := range batches[:vector[laneIndex]] {
				entries = append(entries, batch.Content.Entries...)
			}
		}
		m.random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		expected := lane.Version{State: snapshot.State{}.Merge(m.scope, entries, timestamp).Advance(&m.Parameters, timestamp)}
		actual := m.store.BuildCheckpoint(m.store.ComputeVersion(vector, timestamp), snapshot.KindState, snapshot.BatchID{})
		if actual.Root != expected.State.Root() || actual.Inventory != expected.BuildImage().Digest() {
			t.Fatalf("vector=%v, timestamp=%d: incremental state differs from the reference", vector, timestamp)
		}
	}
}

func TestReplayRestoresStoreFromLogAndFromEveryTornWrite(t *testing.T) {
	m := newModel()
	var journal lane.Journal
	var log [][]byte
	for step := range 200 {
		for range 1 + m.random.IntN(3) {
			m.runStep()
		}
		entries, isRewrite := journal.Flush(m.store, lane.SealState{IsSealed: step > 150}, lane.Watermark{})
		if m.random.IntN(10) == 0 {
			journal.Invalidate()
			continue
		}
		if isRewrite {
			log = nil
		}
		for _, entry := range entries {
			if _, err := lane.Replay(m.newStore(), log); err != nil {
				t.Fatal(err)
			}
			log = append(log, entry)
		}
		restored := m.newStore()
		replayed, err := lane.Replay(restored, log)
		if err != nil || replayed.IsSealed != (step > 150) || restored.Held() != m.store.Held() || !slices.Equal(restored.ListVotes(), m.store.ListVotes()) {
			t.Fatalf("step=%d: err=%v, isSealed=%t, held=%v, expected %v", step, err, replayed.IsSealed, restored.Held(), m.store.Held())
		}
		if _, expected := m.certifyHead(snapshot.BatchID{}); restored.ComputeVersion(restored.Held(), m.now).BuildImage().Digest() != expected.Checkpoint.Inventory {
			t.Fatalf("step=%d: replayed state differs", step)
		}
	}
}

func TestConflictingAdoptedVotesAllowNeitherUntilOneIsCertified(t *testing.T) {
	m := newModel()
	first, second := m.newBatch(0).ID, m.newBatch(0).ID
	requireVotes := func(expectedFirst, expectedSecond bool) {
		t.Helper()
		if m.store.MayVote(first) != expectedFirst || m.store.MayVote(second) != expectedSecond {
			t.Errorf("MayVote is %t and %t, expected %t and %t", m.store.MayVote(first), m.store.MayVote(second), expectedFirst, expectedSecond)
		}
	}
	requireVotes(true, true)
	m.store.AdoptVote(message.SignedBatchID{ID: first})
	requireVotes(true, false)
	m.store.AdoptVote(message.SignedBatchID{ID: second})
	requireVotes(false, false)
	_, certificate := m.certifyHead(second)
	m.store.Observe(certificate)
	requireVotes(false, true)
}

func TestTimelineIsFixedOnceClockHasPassed(t *testing.T) {
	var lock lane.Timeline
	lock.Raise(1_000, snapshot.Vector{1})
	lock.Raise(1_500, snapshot.Vector{0, 1})
	if actual := lock.GetAt(1_500); actual != (snapshot.Vector{1}) || lock.GetLatest() != (snapshot.Vector{1, 1}) {
		t.Errorf("value at 1500 is %v, latest is %v", actual, lock.GetLatest())
	}
	lock.Settle(1_200) // the clock is set back
	if actual := lock.GetAt(1_300); actual != lock.GetLatest() {
		t.Errorf("value at 1300 is %v, expected %v", actual, lock.GetLatest())
	}
}
