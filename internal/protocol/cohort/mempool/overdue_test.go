package mempool

import (
	"math/rand/v2"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/long"
)

// newSuccessorModel returns a cohort that activates at startTime with a complete seal that holds inherited.
func newSuccessorModel(t *testing.T, inherited snapshot.Entry) *cohortModel {
	m := newCohortModel(t, []snapshot.Entry{inherited})
	seal := m.state
	for _, p := range m.members {
		p.config.StartedAt = startTime - discoveryPeriod
		p.config.ActivatesAt = startTime
		p.config.IsBatched = func(r record.Record) bool { return !isCovered(r, findEntry(seal, r)) }
	}
	return m
}

// One key alternates between escalating a lease and withdrawing it, so each checkpoint has a withdrawal
// and lacks a later lease. Only its first lease, which was waiting at the handover, may be overdue.
func TestRepeatedWithdrawalsDoNotProlongFlag(t *testing.T) {
	m := newSuccessorModel(t, newEntry(0, startTime-1_000, 0, 0))
	sendToAllMembers(m, startTime, 0, newEntry(0, startTime+maxClockDifference, 300_000, 0))
	for now := int64(startTime + 250); now <= startTime+120_000; now += 250 {
		sendToAllMembers(m, now, 0, newEntry(0, now, 300_000, 0))
		m.sendEntry(m.coordinators, now, newEntry(0, now+1, 0, 0), Submitted)
		m.runStep(now)
	}
	if m.maxCompleteAge > epoch.MaxSnapshotAge {
		t.Errorf("maxCompleteAge=%d ms, limit is %d", m.maxCompleteAge, epoch.MaxSnapshotAge)
	}
}

// writeStream is a periodic write of one attacking key.
type writeStream struct {
	period, age, lease int64
	isChange           bool
	source             Source
}

func drawWriteStream(random *rand.Rand, source Source) writeStream {
	chooseValue := func(values ...int64) int64 { return values[random.IntN(len(values))] }
	return writeStream{
		period: chooseValue(250, 1_500, 5_000), age: chooseValue(-2_000, -1, 0, 11_999, 12_000, 17_000, 25_000),
		lease: chooseValue(0, 30_000, 45_000, 300_000), isChange: random.IntN(2) == 0, source: source,
	}
}

func (s writeStream) sendWrite(m *cohortModel, now int64) {
	if (now-startTime)%s.period != 0 {
		return
	}
	capacity, pools := uint64(0), m.members
	if s.isChange {
		capacity = uint64(now)
	}
	if s.source == Submitted {
		pools = m.coordinators
	}
	m.sendEntry(pools, now, newEntry(0, now-s.age, s.lease, capacity), s.source)
}

func TestRandomWritesOfOneKeyDoNotForceFlag(t *testing.T) {
	long.Require(t)
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		streams := []writeStream{drawWriteStream(random, Escalated), drawWriteStream(random, Escalated), drawWriteStream(random, Submitted)}
		m := newSuccessorModel(t, newEntry(0, startTime-40_000, streams[random.IntN(len(streams))].lease, 0))
		for now := int64(startTime); now <= startTime+40_000; now += 250 {
			for _, stream := range streams {
				stream.sendWrite(m, now)
			}
			m.runStep(now)
		}
		if m.maxCompleteAge > epoch.MaxSnapshotAge {
			t.Errorf("seed=%d, streams=%+v: maxCompleteAge=%d ms, limit is %d", seed, streams, m.maxCompleteAge, epoch.MaxSnapshotAge)
		}
	}
}

// Each key escalates a first record of 30 s, and a lying coordinator then saves an earlier copy that has lapsed.
func TestLateSavesOfShortLeasesDoNotForceFlagDuringBacklogOfLongOnes(t *testing.T) {
	const backlogCount, saveDelay = 3_000, 12_500
	m := newCohortModel(t, nil)
	for now := int64(startTime + 250); now <= startTime+45_000; now += 250 {
		keyIndex := int(now-startTime) / 250
		sendToAllMembers(m, now, keyIndex, newEntry(keyIndex, now, 30_000, 0))
		if earlierIndex := keyIndex - saveDelay/250; earlierIndex > 0 {
			m.batched = append(m.batched, newEntry(earlierIndex, now-25_000, 30_000, 0))
		}
		for index := m.coordinators[0].Len(); index < backlogCount; index++ {
			m.sendEntry(m.coordinators, now, newEntry(keyIndex*2*backlogCount+index, now, 300_000, 0), Submitted)
		}
		m.runStep(now)
	}
	if m.maxCompleteAge > epoch.MaxSnapshotAge {
		t.Errorf("maxCompleteAge=%d ms, limit is %d", m.maxCompleteAge, epoch.MaxSnapshotAge)
	}
}
