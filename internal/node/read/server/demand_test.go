package server

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

func TestSurgeIsProvisionedQuicklyAndNoiseIsNot(t *testing.T) {
	const lookupsPerSecond = 3000
	table, random, start := newDemandTable(), rand.New(rand.NewPCG(1, 1)), time.Now()
	observed := observation{weight: 50, population: 500, memberCount: 160, poolSize: 4096}
	expected := observed.countReplicas(lookupsPerSecond)
	for elapsed := 0.0; elapsed < 60; elapsed += random.ExpFloat64() * float64(observed.weight) / lookupsPerSecond {
		now := start.Add(time.Duration(elapsed * float64(time.Second)))
		reportedCount, step := table.recordRequest(record.TopicID{}, observed, now)
		activatedCount := step.targetCount
		if activatedCount > 0 && elapsed >= 1 {
			table.recordReadyCount(record.TopicID{}, activatedCount, now)
		}
		minRate, _ := table.getDemand(record.TopicID{}, now).load.computeBounds()
		estimatedCount := observed.countReplicas(minRate)
		isSlow := elapsed > 2 && (estimatedCount < expected/2 || reportedCount < surgeReplicaCount) || elapsed > 3 && reportedCount < expected/2
		if elapsed < 1 && (reportedCount > 0 || activatedCount > surgeReplicaCount) || isSlow || activatedCount > expected*3/2 {
			t.Fatalf("elapsed=%.2f s: reportedCount=%d, activatedCount=%d, expected about %d", elapsed, reportedCount, activatedCount, expected)
		}
	}
}

func TestMemberOffersSnapshotThatReplicasHaveLoaded(t *testing.T) {
	table := newDemandTable()
	for _, step := range []struct{ now, latest, expected int64 }{
		{1000, 1000, 1000}, {2500, 2500, 1000}, {3600, 2500, 1000}, {3700, 2500, 2500},
		{20_000, 20_000, 20_000}, // the settled one is stale
	} {
		latest := &snapshot.IndexProof{Summary: snapshot.Summary{Shard: epoch.GetRootShard(record.TopicID{})}}
		latest.Certificate.Checkpoint.Timestamp = step.latest
		if actual := table.selectSettledProof(record.TopicID{}, latest, propagationDelay, time.UnixMilli(step.now), step.now); actual.Certificate.Checkpoint.Timestamp != step.expected {
			t.Errorf("step=%+v: timestamp=%d", step, actual.Certificate.Checkpoint.Timestamp)
		}
	}
}

// The clock is set back by 30 s after the first request, and reaches that snapshot's timestamp again before the second.
func TestMemberOffersNoSnapshotFromBeforeItsClockWasSetBack(t *testing.T) {
	table, startedAt := newDemandTable(), time.Now()
	for elapsed, timestamp := time.Duration(0), int64(100_000); elapsed <= 30*time.Second; elapsed, timestamp = elapsed+30*time.Second, timestamp+1500 {
		latest := &snapshot.IndexProof{Summary: snapshot.Summary{Shard: epoch.GetRootShard(record.TopicID{})}}
		latest.Certificate.Checkpoint.Timestamp = timestamp
		if actual := table.selectSettledProof(record.TopicID{}, latest, propagationDelay, startedAt.Add(elapsed), timestamp); actual != latest {
			t.Errorf("elapsed=%v: timestamp=%d, expected %d", elapsed, actual.Certificate.Checkpoint.Timestamp, timestamp)
		}
	}
}

func TestBusyMembersActivateReplicasAndLargeTopicsWaitForTheDownload(t *testing.T) {
	observed := observation{population: 30_000, memberCount: 160, poolSize: 1024, bitsPerSecond: 4_000_000}
	idleCount := observed.countReplicas(300)
	if observed.isBusy = true; idleCount != 0 || observed.countReplicas(300) < 50 {
		t.Errorf("replicaCount=%d when idle and %d when busy, expected 0 and at least 50", idleCount, observed.countReplicas(300))
	}
	table, start := newDemandTable(), time.Now()
	observed.weight = 15
	const downloadTime, requestInterval, maxRoundCount = 20 * time.Second, 50 * time.Millisecond, 22
	var latest growthStep
	roundCount := 0
	for elapsed := time.Duration(0); elapsed < downloadTime; elapsed += requestInterval {
		reportedCount, step := table.recordRequest(record.TopicID{}, observed, start.Add(elapsed))
		if reportedCount > 0 {
			t.Fatalf("elapsed=%s: reportedCount=%d, expected 0 until replicas run", elapsed, reportedCount)
		}
		if step.targetCount > 0 {
			latest, roundCount = step, roundCount+1
		}
	}
	if roundCount < maxRoundCount/2 || roundCount > maxRoundCount {
		t.Errorf("roundCount=%d, expected %d to %d", roundCount, maxRoundCount/2, maxRoundCount)
	}
	table.recordReadyCount(record.TopicID{}, latest.targetCount, start.Add(downloadTime))
	if reportedCount, _ := table.recordRequest(record.TopicID{}, observed, start.Add(downloadTime)); reportedCount != latest.targetCount {
		t.Errorf("reportedCount=%d, expected %d", reportedCount, latest.targetCount)
	}
}

func TestMinorityOfRunningRecipientsMakesNoPrefixReady(t *testing.T) {
	for replies, expected := range map[string]int{"": 0, "1": 1, "10": 0, "0000": 0, "1100100": 0, "1110": 3, "11011101000": 8, "11100001111": 11} {
		var isRunning []bool
		for _, reply := range replies {
			isRunning = append(isRunning, reply == '1')
		}
		if actual := findReadyPrefix(isRunning); actual != expected {
			t.Errorf("replies=%q: length=%d, expected %d", replies, actual, expected)
		}
	}
}

func TestFloodOfFalseClaimsNeitherStopsActivationsNorOutnumbersRunningReplicas(t *testing.T) {
	const runningCount = 600
	table, start, roundCount := newDemandTable(), time.Now(), 0
	observed := observation{weight: math.MaxUint16, claimedCount: math.MaxUint16, baseCount: 512, population: 30_000, poolSize: 16_000}
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += 10 * time.Millisecond {
		reportedCount, step := table.recordRequest(record.TopicID{}, observed, start.Add(elapsed))
		if reportedCount > 2*runningCount || step.targetCount > maxGrowthFactor*runningCount {
			t.Fatalf("elapsed=%s: reportedCount=%d, step=%+v with runningCount=%d", elapsed, reportedCount, step, runningCount)
		}
		if step.targetCount > 0 {
			roundCount++
			table.recordReadyCount(record.TopicID{}, runningCount, start.Add(elapsed))
		}
	}
	if roundCount == 0 {
		t.Error("roundCount=0, expected activations")
	}
}

// A manifest arrives seconds after its timestamp, so its age does not show how long the replicas have had to load it.
func TestMemberCountsTheSettlingTimeFromTheArrivalOfASnapshot(t *testing.T) {
	table := newDemandTable()
	for _, step := range []struct{ now, latest, expected int64 }{{4000, 1000, 1000}, {5400, 1000, 1000}, {5500, 2500, 1000}, {6500, 2500, 1000}, {6700, 2500, 2500}} {
		latest := &snapshot.IndexProof{Summary: snapshot.Summary{Shard: epoch.GetRootShard(record.TopicID{})}}
		latest.Certificate.Checkpoint.Timestamp = step.latest
		if actual := table.selectSettledProof(record.TopicID{}, latest, propagationDelay, time.UnixMilli(step.now), step.now); actual.Certificate.Checkpoint.Timestamp != step.expected {
			t.Errorf("step=%+v: timestamp=%d", step, actual.Certificate.Checkpoint.Timestamp)
		}
	}
}
