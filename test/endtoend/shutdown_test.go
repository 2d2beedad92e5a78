package endtoend

import (
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
)

// A cohort of shutdownCohortSize tolerates two absent members. The scripted authorities know of none.
const shutdownCohortSize = 7

// shutDownPeer stops Peers[index] with notice, and returns how long that took.
func (n *virtualNetwork) shutDownPeer(index int) time.Duration {
	start := time.Now()
	if err := n.Peers[index].Shutdown(n.t.Context()); err != nil {
		n.t.Error(err)
	}
	return time.Since(start)
}

// requireCompleteListings fails unless every listing of the next duration is complete.
func (n *virtualNetwork) requireCompleteListings(duration time.Duration) {
	n.t.Helper()
	if recoveryTime := n.observeListings(duration); recoveryTime > 0 {
		n.t.Errorf("recoveryTime=%v, expected only complete listings", recoveryTime)
	}
}

func TestShutdownWaitsForAQuorumWithoutTheMember(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), shutdownCohortSize, func(t *testing.T, n *virtualNetwork) {
		const silentIndex, firstIndex, secondIndex = 0, 1, 2
		n.StopPeer(silentIndex)
		if duration := n.shutDownPeer(firstIndex); duration > 8*time.Second {
			t.Errorf("duration=%v, expected one trial in a cohort with a spare member", duration)
		}
		var shutdown sync.WaitGroup
		defer shutdown.Wait()
		shutdown.Go(func() { n.shutDownPeer(secondIndex) })
		n.requireCompleteListings(10 * time.Second)
		n.RestartPeer(firstIndex)
		n.requireCompleteListings(30 * time.Second)
	})
}

func TestIdleMemberDoesNotFlagAfterAShutdown(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), shutdownCohortSize, func(_ *testing.T, n *virtualNetwork) {
		time.Sleep(time.Minute) // The watermark of the last batch is then too old.
		n.StopPeer(0)
		n.shutDownPeer(1)
		n.RestartPeer(1)
		n.StopPeer(2)
		time.Sleep(visibilityBound) // The restarted member has caught up, and completes the quorum.
		n.requireCompleteListings(visibilityBound)
	})
}

func TestShutdownOfTheWholeNetworkDoesNotWait(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), shutdownCohortSize, func(t *testing.T, n *virtualNetwork) {
		var shutdowns sync.WaitGroup
		for index := range 2 * shutdownCohortSize {
			shutdowns.Go(func() {
				if duration := n.shutDownPeer(index); duration > 6*time.Second {
					t.Errorf("peer=%d: duration=%v, expected at most two surveys", index, duration)
				}
			})
		}
		shutdowns.Wait()
	})
}

// Two members keep running, so the others must not take their own shutdowns for that of the network.
func TestShutdownOfMostMembersKeepsTheQuorum(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), shutdownCohortSize, func(_ *testing.T, n *virtualNetwork) {
		var shutdowns sync.WaitGroup
		defer shutdowns.Wait()
		for index := range shutdownCohortSize - 2 {
			shutdowns.Go(func() { n.shutDownPeer(index) })
		}
		n.requireCompleteListings(25 * time.Second)
	})
}

// A cohort that is only announced certifies no trial slot, which must not count as a lack of spare members.
func TestShutdownBeforeARotationEndsWithTheFirstTrialOfTheSuccessor(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), shutdownCohortSize, func(t *testing.T, n *virtualNetwork) {
		n.StartEpoch(outageHeaderLead, nil, listIndexes(0, shutdownCohortSize))
		time.Sleep(2 * time.Second)
		var shutdowns sync.WaitGroup
		for index := range 2 {
			shutdowns.Go(func() {
				if duration := n.shutDownPeer(index); duration > outageHeaderLead+7*time.Second {
					t.Errorf("peer=%d: duration=%v, expected the lead, the handover and one trial", index, duration)
				}
			})
		}
		shutdowns.Wait()
		n.requireCompleteListings(visibilityBound)
	})
}
