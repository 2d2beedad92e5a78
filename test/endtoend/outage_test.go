package endtoend

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/long"
)

const (
	outageCohortSize = 7
	recoveryTimeout  = 45 * time.Second
)

func newOutageParameters() epoch.Parameters {
	parameters := epoch.LocalParameters()
	parameters.DefaultLease = time.Minute.Milliseconds()
	parameters.MaxLease = 2 * time.Minute.Milliseconds()
	return parameters
}

// interruptQuorum stops the last stoppedCount members of the first cohort for longer than any lease.
func (n *virtualNetwork) interruptQuorum(stoppedCount int) {
	stopped := listIndexes(outageCohortSize-stoppedCount, outageCohortSize)
	for _, index := range stopped {
		n.StopPeer(index)
	}
	n.observeListings(5 * time.Minute)
	if stats := n.Peers[0].Status().Cohorts; stats.StalledSeatCount != 1 || stats.CertificateAge < 5*time.Minute {
		n.t.Errorf("status hides the outage: %+v", stats)
	}
	for _, index := range stopped {
		n.RestartPeer(index)
	}
}

func TestNoListingIsCompleteAfterAnOutageUntilProvidersHaveReturned(t *testing.T) {
	long.Require(t)
	t.Parallel()
	for name, stoppedCount := range map[string]int{"a quorum is lost": 3, "every member stops": outageCohortSize} {
		t.Run(name, func(t *testing.T) {
			runVirtualTest(t, newOutageParameters(), outageCohortSize, func(_ *testing.T, n *virtualNetwork) {
				n.interruptQuorum(stoppedCount)
				n.requireRecovery(recoveryTimeout)
			})
		})
	}
}

func TestAuthoritiesReturnMoreThanALeaseAfterTheHeaderExpired(t *testing.T) {
	long.Require(t)
	parameters := newOutageParameters()
	parameters.EpochDuration = time.Minute.Milliseconds()
	parameters.HeaderLifetime = 4 * time.Minute.Milliseconds()
	runVirtualTest(t, parameters, outageCohortSize, func(t *testing.T, n *virtualNetwork) {
		n.SetAuthoritiesDown(true)
		if failedAfter := n.observeListings(3 * time.Minute); failedAfter > 0 {
			t.Errorf("a listing failed after %v, although extensions keep the cohort running", failedAfter)
		}
		n.observeListings(4 * time.Minute)
		n.SetAuthoritiesDown(false)
		n.StartEpoch(headerLead, nil, listIndexes(outageCohortSize, 2*outageCohortSize))
		n.requireRecovery(headerLead + time.Minute + visibilityBound)
	})
}

func TestHandoversAfterAnOutageDoNotProlongTheRecovery(t *testing.T) {
	long.Require(t)
	runVirtualTest(t, newOutageParameters(), outageCohortSize, func(t *testing.T, n *virtualNetwork) {
		const handoverCount, handoverInterval = 10, 8 * time.Second
		n.interruptQuorum(3)
		restartedAt := time.Now()
		var splits []epoch.ShardID
		var recoveryTime time.Duration
		for index := range byte(handoverCount) {
			splits = append(splits, epoch.GetRootShard(record.TopicID{index}))
			n.StartEpoch(headerLead, splits, listIndexes(0, outageCohortSize))
			elapsed := time.Since(restartedAt)
			if failedAfter := n.observeListings(handoverInterval); failedAfter > 0 {
				recoveryTime = elapsed + failedAfter
			}
		}
		t.Logf("listings are complete after %v", recoveryTime)
		if recoveryTime > recoveryTimeout {
			t.Errorf("recovery exceeded timeout=%v", recoveryTimeout)
		}
	})
}

// Six of ten members are a fence but no quorum.
func TestFenceResumesWritesAfterACohortLosesItsQuorumForGood(t *testing.T) {
	const cohortSize, lostCount = 10, 4
	parameters := newOutageParameters()
	parameters.EpochDuration = time.Minute.Milliseconds()
	runVirtualTest(t, parameters, cohortSize, func(t *testing.T, n *virtualNetwork) {
		for index := range lostCount {
			n.StopPeer(index)
		}
		endsAt := time.UnixMilli(n.Peers[lostCount].Resolver().GetLatestHeader().Cohorts[0].Term.EndsAt)
		n.StartEpoch(time.Until(endsAt), nil, listIndexes(cohortSize, 2*cohortSize))
		n.observeListings(time.Until(endsAt) - headerLead)
		advertiseTopic(t, n.providers[0], time.Minute)
		delay := time.Since(endsAt)
		t.Logf("a write is saved %v after the end of the term", delay)
		if delay < epoch.FenceMargin*time.Millisecond || delay > recoveryTimeout {
			t.Errorf("expected a delay from the fence margin to timeout=%v", recoveryTimeout)
		}
		n.requireRecovery(time.Duration(parameters.MaxLease)*time.Millisecond + visibilityBound)
	})
}
