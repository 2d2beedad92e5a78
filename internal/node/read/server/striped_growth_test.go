package server

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/record"
)

// growStripedTopic reports 3,000 lookups/s for a minute, while each step is ready at once. It returns the counts after each growth.
func growStripedTopic(observed observation) (readyCounts []int) {
	const lookupsPerSecond = 3000
	table, startedAt, readyCount := newDemandTable(), time.Now(), observed.reserveCount
	table.recordReadyCount(record.TopicID{}, readyCount, startedAt)
	for now := startedAt; now.Sub(startedAt) < time.Minute; now = now.Add(time.Duration(observed.weight) * time.Second / lookupsPerSecond) {
		if _, step := table.recordRequest(record.TopicID{}, observed, now); step.targetCount > 0 {
			table.recordReadyCount(record.TopicID{}, step.targetCount, now)
			if step.targetCount > readyCount {
				readyCount, readyCounts = step.targetCount, append(readyCounts, step.targetCount)
			}
		}
	}
	return readyCounts
}

func TestStripedTopicGrowsItsReserveInStepsAndNotWhileLate(t *testing.T) {
	observed := observation{weight: 50, population: 250_000, cohortSize: 160, stripeDepth: 2, regionCount: 5, baseCount: 16, reserveCount: 128, poolSize: 2048}
	neededCount := observed.countReplicasWithReserve(3000, 1)
	counts := growStripedTopic(observed)
	for index := 1; index < len(counts); index++ {
		if counts[index] > max(neededCount, counts[index-1]*5/4) {
			t.Errorf("counts=%v, expected steps of at most a quarter beyond neededCount=%d", counts, neededCount)
		}
	}
	if len(counts) == 0 || counts[len(counts)-1] < neededCount*5/4 {
		t.Errorf("counts=%v, expected a reserve beyond neededCount=%d", counts, neededCount)
	}
	observed.isLate = true
	if counts := growStripedTopic(observed); len(counts) > 0 {
		t.Errorf("counts=%v, expected no growth by a late server with spare bandwidth", counts)
	}
	observed.isBusy = true
	if counts := growStripedTopic(observed); len(counts) == 0 || counts[len(counts)-1] < neededCount*3/4 || counts[len(counts)-1] > neededCount {
		t.Errorf("counts=%v, expected a late, busy server to reach about neededCount=%d", counts, neededCount)
	}
}

func TestLookupsOfStalledCohortsAddNoSharedServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		estimate, random := newSharedEstimate(), rand.New(rand.NewPCG(1, 1))
		initialCount := reportLookups(estimate, random, 400, 60_000, time.Minute)
		estimate.setStalledShare(0.9)
		stalledCount := reportLookups(estimate, random, 2000, 60_000, time.Minute)
		estimate.setStalledShare(0)
		if finalCount := reportLookups(estimate, random, 2000, 60_000, time.Minute); stalledCount != initialCount || finalCount < 3*initialCount {
			t.Errorf("serverCount=%d at first, %d in the stall and %d after it; expected growth only after it", initialCount, stalledCount, finalCount)
		}
	})
}
