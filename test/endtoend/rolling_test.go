//go:build long

package endtoend

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/testnet"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

var rollingSeedCount = flag.Int("rolling-seeds", 2, "number of schedules in TestRollingRestartInterruptsNothing")

const (
	rollingPeerCount, rollingCohortSize, rollingBatchSize = 32, 19, 4
	// After rollingCrashDuration, every cohort has been drawn from the survivors.
	rollingEpochDuration, rollingCrashDuration = 2 * time.Minute, 3 * time.Minute
)

// rollingSchedule restarts the peers with notice, in batches by ascending index. The last crashedCount have been down before.
type rollingSchedule struct {
	crashedCount int
	// delay separates the recovery from the first batch, and pause the start of one batch from the shutdown of the next.
	delay, downtime, pause time.Duration
}

func drawRollingSchedule(seed int) rollingSchedule {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	return rollingSchedule{
		crashedCount: []int{12, 0, 8}[seed%3], delay: drawDuration(time.Minute), downtime: drawDuration(5 * time.Second), pause: drawDuration(3 * time.Second),
	}
}

// startRollingNetwork returns a network with a real ledger, whose first rollingPeerCount peers serve.
func startRollingNetwork(t *testing.T) *virtualNetwork {
	parameters := epoch.LocalParameters()
	parameters.CohortSize, parameters.CohortCount, parameters.MinRosterSize = rollingCohortSize, 1, rollingPeerCount
	parameters.EpochDuration = rollingEpochDuration.Milliseconds()
	n := &virtualNetwork{Network: virtualnet.NewWithLedger(t, parameters), t: t, logger: testnet.NewLogger(t, "observer")}
	for range rollingPeerCount {
		n.AddPeer(node.ModeServe)
	}
	time.Sleep(visibilityBound)
	n.observer = n.AddPeer(node.ModeSeek)
	n.addProviders()
	return n
}

// recoverFromCrash stops the last crashedCount serving peers, and returns once listings are complete after their return.
func (n *virtualNetwork) recoverFromCrash(crashedCount int) {
	crashed := listIndexes(rollingPeerCount-crashedCount, rollingPeerCount)
	for _, index := range crashed {
		n.StopPeer(index)
	}
	time.Sleep(rollingCrashDuration)
	for _, index := range crashed {
		n.RestartPeer(index)
	}
	for start := time.Now(); n.observeListings(visibilityBound) > 0; {
		if time.Since(start) > rollingEpochDuration {
			n.t.Fatalf("no recovery within %v of the return of crashedCount=%d peers", rollingEpochDuration, crashedCount)
		}
	}
}

func (n *virtualNetwork) restartInBatches(schedule rollingSchedule) {
	for start := 0; start < rollingPeerCount; start += rollingBatchSize {
		var batch sync.WaitGroup
		for _, index := range listIndexes(start, start+rollingBatchSize) {
			batch.Go(func() {
				n.shutDownPeer(index)
				time.Sleep(schedule.downtime)
				n.RestartPeer(index)
			})
		}
		batch.Wait()
		time.Sleep(schedule.pause)
	}
}

// The seed fixes the schedule, but not the keys or the draws.
func TestRollingRestartInterruptsNothing(t *testing.T) {
	for seed := range *rollingSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n, schedule := startRollingNetwork(t), drawRollingSchedule(seed)
				if schedule.crashedCount > 0 {
					n.recoverFromCrash(schedule.crashedCount)
				}
				time.Sleep(schedule.delay)
				isDone := make(chan struct{})
				go func() {
					defer close(isDone)
					n.restartInBatches(schedule)
					time.Sleep(2 * visibilityBound)
				}()
				for {
					select {
					case <-isDone:
						return
					default:
						n.requireCompleteListings(visibilityBound)
					}
				}
			})
		})
	}
}
