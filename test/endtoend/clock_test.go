package endtoend

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet"
)

const clockCohortSize = 4

// restartWithClockError restarts a peer whose wall clock is wrong by the returned number of nanoseconds.
func (n *virtualNetwork) restartWithClockError(index int, initialError time.Duration) *atomic.Int64 {
	var clockError atomic.Int64
	clockError.Store(int64(initialError))
	n.GetConfig(index).Now = func() time.Time { return time.Now().Add(time.Duration(clockError.Load())) }
	n.RestartPeer(index)
	return &clockError
}

func (n *virtualNetwork) stopFirstCohort() {
	for index := range clockCohortSize {
		n.StopPeer(index)
	}
}

// Without authorities, members that all have one wrong clock confirm it to each other.
func TestMembersWithFastClocksKeepTheirLogs(t *testing.T) {
	t.Parallel()
	for _, fastCount := range []int{2, clockCohortSize} {
		t.Run(fmt.Sprint(fastCount), func(t *testing.T) {
			runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(t *testing.T, n *virtualNetwork) {
				n.StartEpoch(headerLead, nil, listIndexes(clockCohortSize, 2*clockCohortSize))
				time.Sleep(headerLead - time.Second)
				n.stopFirstCohort()
				n.SetAuthoritiesDown(true)
				for index := range fastCount {
					n.restartWithClockError(index, 2*time.Hour)
				}
				time.Sleep(2 * time.Second)
				for index := range clockCohortSize {
					if _, err := os.Stat(n.getFirstLogPath(index)); err != nil {
						t.Error(err)
					}
					if index >= fastCount {
						n.RestartPeer(index)
					}
				}
				n.SetAuthoritiesDown(false)
				n.requireRecovery(recoveryTimeout)
			})
		})
	}
}

func TestMembersWithSlowClocksAndDamagedLogsCatchUp(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(t *testing.T, n *virtualNetwork) {
		n.stopFirstCohort()
		n.SetAuthoritiesDown(true)
		for index := range clockCohortSize - 1 {
			requireNoError(t, os.WriteFile(n.getFirstLogPath(index), []byte("not a log"), 0o600))
			n.restartWithClockError(index, -time.Hour)
		}
		time.Sleep(time.Second)
		n.SetAuthoritiesDown(false)
		for index := range clockCohortSize - 1 {
			testnet.WaitUntil(t, time.Minute, "the clock is corrected", func() bool { return n.Peers[index].Status().ClockOffset > 0 })
		}
		time.Sleep(2 * time.Second)
		for index := range clockCohortSize - 1 {
			if stats := n.Peers[index].Status().Cohorts; stats.CatchingUpSeatCount != 1 {
				t.Errorf("peer=%d does not catch up: %+v", index, stats)
			}
		}
	})
}

func TestListingsRecoverAfterMembersHadFastClocks(t *testing.T) {
	t.Parallel()
	for name, initialError := range map[string]time.Duration{"fast at boot": 10 * time.Minute, "stepped forward": -10 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(_ *testing.T, n *virtualNetwork) {
				for index := range 2 {
					clockError := n.restartWithClockError(index, initialError)
					n.observeListings(20 * time.Second)
					slotDuration := n.Genesis.Parameters.RoundInterval // The seat's next round must precede any measurement.
					time.Sleep(time.Duration(2*slotDuration-time.Now().UnixMilli()%slotDuration-1) * time.Millisecond)
					clockError.Store(0)
					n.observeListings(20 * time.Second)
				}
				n.requireRecovery(0)
			})
		})
	}
}

func TestWholeNetworkRestartsWithoutAuthorities(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(_ *testing.T, n *virtualNetwork) {
		n.stopFirstCohort()
		n.SetAuthoritiesDown(true)
		for index, clockError := range []time.Duration{2 * time.Hour, 0, 0, 0} {
			n.restartWithClockError(index, clockError)
		}
		n.observeListings(visibilityBound)
		n.StopPeer(1) // The quorum now needs the member with the wrong clock.
		n.requireRecovery(recoveryTimeout)
	})
}

func TestSlowClockIsMeasuredFromTheLatestCohort(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(t *testing.T, n *virtualNetwork) {
		startedAt := time.Now()
		for range 2 {
			n.StartEpoch(headerLead, nil, listIndexes(clockCohortSize, 2*clockCohortSize))
			n.observeListings(time.Minute)
		}
		n.stopFirstCohort()
		n.SetAuthoritiesDown(true)
		const index = 2*clockCohortSize - 1
		n.restartWithClockError(index, -time.Since(startedAt))
		if offset, err := n.Peers[index].CheckClock(t.Context()); err != nil || (offset-time.Since(startedAt)).Abs() > time.Second {
			t.Errorf("offset=%v, err=%v", offset, err)
		}
	})
}

// addSeekerWithOutdatedClock adds a seeker whose measured clock is wrong by clockError, as after a pause of its
// virtual machine, which no local clock shows.
func (n *virtualNetwork) addSeekerWithOutdatedClock(clockError time.Duration) *node.Peer {
	n.SetAuthorityClockError(clockError)
	defer n.SetAuthorityClockError(0)
	added := n.AddPeer(node.ModeSeek)
	_, err := added.CheckClock(n.t.Context())
	requireNoError(n.t, err)
	return added
}

func TestCertificateFromTheFutureStartsAMeasurement(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(t *testing.T, n *virtualNetwork) {
		const clockError = -8 * time.Second
		if _, err := n.addSeekerWithOutdatedClock(clockError).Seeker().List(t.Context(), topicID, seeker.ListOptions{}); err != nil {
			t.Error(err)
		}
		replica := n.addSeekerWithOutdatedClock(clockError)
		defer replica.Seeker().Follow(topicID).Close()
		if time.Sleep(3 * time.Second); time.Until(replica.Now()).Abs() > time.Second {
			t.Errorf("a local replica has clockError=%v", time.Until(replica.Now()))
		}
	})
}

func TestCertificateStartsAMeasurementAfterAShortPause(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(t *testing.T, n *virtualNetwork) {
		paused := n.addSeekerWithOutdatedClock(-1900 * time.Millisecond)
		time.Sleep(30 * time.Second)
		n.observer = paused
		n.observeListings(5 * time.Second)
		if clockError := time.Until(paused.Now()); clockError.Abs() > time.Second {
			t.Errorf("clockError=%v", clockError)
		}
	})
}

// The seeker's clock is exact, but it takes the time of the members.
func TestSlowMembersWithoutErrorBoundsDoNotDelayTheExpiryOfLeases(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(t *testing.T, n *virtualNetwork) {
		added := n.AddPeer(node.ModeSeek)
		index := slices.Index(n.Peers, added)
		_, err := added.Seeker().List(t.Context(), topicID, seeker.ListOptions{})
		requireNoError(t, err)
		n.stopFirstCohort()
		n.SetAuthoritiesDown(true)
		for member := range clockCohortSize {
			n.restartWithClockError(member, -1900*time.Millisecond)
		}
		time.Sleep(visibilityBound)
		n.RestartPeer(index)
		result, err := n.Peers[index].Seeker().List(t.Context(), topicID, seeker.ListOptions{})
		requireNoError(t, err)
		if lag := time.Since(time.UnixMilli(result.CheckedAt)); lag > 0 {
			t.Errorf("leases were checked for a time that is lag=%v in the past", lag)
		}
	})
}

// runFastMembers restarts the cohort fast by lead and without authorities. The result corrects the members' system clocks.
func (n *virtualNetwork) runFastMembers(lead time.Duration) (correctClocks func()) {
	n.stopFirstCohort()
	n.SetAuthoritiesDown(true)
	var clockErrors []*atomic.Int64
	for index := range clockCohortSize {
		clockErrors = append(clockErrors, n.restartWithClockError(index, lead))
	}
	time.Sleep(2 * visibilityBound)
	return func() {
		for _, clockError := range clockErrors {
			clockError.Store(0)
		}
	}
}

// withdrawProvider returns once the withdrawal of n.providers[index] is saved.
func (n *virtualNetwork) withdrawProvider(index int) {
	n.t.Helper()
	_, err := n.providers[index].Withdraw(testnet.NewContext(n.t), topicName)
	requireNoError(n.t, err)
}

// The first withdrawal puts a certificate from the future into the members' logs.
func TestSnapshotCoversEarlierWritesAfterTheMembersWereSetBack(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(t *testing.T, n *virtualNetwork) {
		correctClocks := n.runFastMembers(20 * time.Second)
		n.withdrawProvider(0)
		time.Sleep(time.Second)
		correctClocks()
		n.withdrawProvider(1)
		savedAt, completeCount := time.Now(), 0
		for ; time.Since(savedAt) < visibilityBound; time.Sleep(time.Second) {
			result, err := n.observer.Seeker().List(t.Context(), topicID, seeker.ListOptions{})
			if err != nil {
				continue
			}
			completeCount++
			if lead := time.UnixMilli(result.SnapshotTime).Sub(savedAt); lead > 0 && len(result.Providers) != len(n.providers)-2 {
				t.Fatalf("a snapshot from lead=%v after the withdrawal has providerCount=%d", lead, len(result.Providers))
			}
		}
		if completeCount == 0 {
			t.Error("no listing was complete")
		}
	})
}

// The replica is on a member, so it shares the clock error and loads snapshots from the future. No write occurs meanwhile.
func TestLocalReplicaAndWatchShowAWithdrawalAfterTheirClockWasSetBack(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(t *testing.T, n *virtualNetwork) {
		correctClocks := n.runFastMembers(2 * time.Minute)
		client := n.Peers[0].Seeker()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var synchronizedCount atomic.Int64 // the watch's population, or -1 while it is stale
		go func() {
			isSynchronized := false
			for event := range client.Watch(ctx, topicID, sampling.Filter{}) {
				isSynchronized = event.Kind == seeker.EventSynchronized || isSynchronized && event.Kind != seeker.EventStale
				if synchronizedCount.Store(-1); isSynchronized {
					synchronizedCount.Store(int64(event.Population))
				}
			}
		}()
		requireProviderCount := func(expectedCount int) {
			t.Helper()
			result, err := client.Sample(ctx, topicID, seeker.SampleOptions{Count: len(n.providers)})
			requireNoError(t, err)
			if len(result.Providers) != expectedCount || synchronizedCount.Load() != int64(expectedCount) {
				t.Fatalf("providerCount=%d, synchronizedCount=%d, expected %d", len(result.Providers), synchronizedCount.Load(), expectedCount)
			}
		}
		time.Sleep(visibilityBound)
		requireProviderCount(len(n.providers))
		correctClocks()
		n.withdrawProvider(0)
		time.Sleep(2 * visibilityBound)
		requireProviderCount(len(n.providers) - 1)
	})
}

// Members log no certificate without a batch. A server that kept one can present it as fresh for over 10 s after the write.
func TestKnownIssueWriteIsSavedBeforeTheTimeOfAnUnloggedSnapshot(t *testing.T) {
	var failure error
	runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(t *testing.T, n *virtualNetwork) {
		correctClocks := n.runFastMembers(20 * time.Second)
		earlier, err := n.Peers[0].Seeker().DescribeTopic(t.Context(), topicID)
		requireNoError(t, err)
		correctClocks()
		n.withdrawProvider(0)
		if lead := time.Until(time.UnixMilli(earlier.SnapshotTime)); lead > 0 {
			failure = fmt.Errorf("the withdrawal was saved lead=%v before the timestamp of an earlier snapshot", lead)
		}
	})
	knownissue.Report(t, "snapshot-from-the-future", failure)
}

// A write that was saved earlier would be missing from a snapshot that seekers accept at its timestamp.
func TestKnownIssueCohortWaitsForTheTimeOfALoggedSnapshot(t *testing.T) {
	var failure error
	runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(_ *testing.T, n *virtualNetwork) {
		correctClocks := n.runFastMembers(45 * time.Second)
		n.withdrawProvider(0)
		correctClocks()
		correctedAt := time.Now()
		n.withdrawProvider(1)
		if delay := time.Since(correctedAt); delay > 2*visibilityBound {
			failure = fmt.Errorf("the first write was saved delay=%v after the clocks were corrected", delay)
		}
	})
	knownissue.Report(t, "outage-after-fast-clocks", failure)
}

func TestStaleSnapshotsStartAMeasurement(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(_ *testing.T, n *virtualNetwork) {
		n.observer = n.addSeekerWithOutdatedClock(15 * time.Second)
		n.requireRecovery(recoveryTimeout)
	})
}

func TestExpiredSeatRetiresWithoutItsSealingHeader(t *testing.T) {
	long.Require(t)
	parameters := newOutageParameters()
	parameters.EpochDuration = time.Minute.Milliseconds()
	parameters.HeaderLifetime = 2 * time.Minute.Milliseconds()
	runVirtualTest(t, parameters, clockCohortSize, func(t *testing.T, n *virtualNetwork) {
		n.StopPeer(0)
		for range 8 {
			n.StartEpoch(headerLead, nil, listIndexes(clockCohortSize, 2*clockCohortSize))
			time.Sleep(time.Minute)
		}
		n.RestartPeer(0)
		time.Sleep(time.Minute)
		_, err := os.Stat(n.getFirstLogPath(0))
		if stats := n.Peers[0].Status().Cohorts; !os.IsNotExist(err) || stats.SeatCount+stats.SealedSeatCount > 0 {
			t.Errorf("log error=%v, status=%+v; expected no log and no seat", err, stats)
		}
	})
}

// setBackUnnoticed leaves the peer at index with a measured clock that is 40 s behind, as after a pause of its
// virtual machine. localError is its result of restartWithClockError, and a step of it starts the measurement.
func (n *virtualNetwork) setBackUnnoticed(index int, localError *atomic.Int64) {
	n.SetAuthorityClockError(-40 * time.Second)
	localError.Add(int64(-time.Second))
	_, err := n.Peers[index].CheckClock(n.t.Context())
	requireNoError(n.t, err)
}

func TestPausedProviderMeasuresItsClockWithoutAuthorities(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), clockCohortSize, func(t *testing.T, n *virtualNetwork) {
		index := slices.Index(n.Peers, n.providers[0])
		localError := n.restartWithClockError(index, 0)
		time.Sleep(visibilityBound)
		n.setBackUnnoticed(index, localError)
		n.SetAuthoritiesDown(true)
		time.Sleep(time.Duration(n.Genesis.Parameters.DefaultLease)*time.Millisecond + visibilityBound)
		if clockError := time.Until(n.Peers[index].Now()); clockError.Abs() > time.Second {
			t.Errorf("clockError=%v", clockError)
		}
	})
}

// No certificate can show them the time, because a quorum needs their votes.
func TestPausedMembersMeasureTheirClocksWithoutAuthorities(t *testing.T) {
	const cohortSize, pausedCount = 5, 2
	runVirtualTest(t, epoch.LocalParameters(), cohortSize, func(_ *testing.T, n *virtualNetwork) {
		var localErrors []*atomic.Int64
		for index := range pausedCount {
			localErrors = append(localErrors, n.restartWithClockError(index, 0))
			time.Sleep(visibilityBound)
		}
		for index, localError := range localErrors {
			n.setBackUnnoticed(index, localError)
		}
		n.SetAuthoritiesDown(true)
		n.requireRecovery(recoveryTimeout)
	})
}
