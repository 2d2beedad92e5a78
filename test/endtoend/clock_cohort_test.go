package endtoend

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

func TestSecondMeasurementAvoidsTheCohortThatFailed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		parameters := epoch.LocalParameters()
		parameters.CohortSize, parameters.CohortCount = clockCohortSize, 2
		n := &virtualNetwork{Network: virtualnet.New(t, parameters, 2*clockCohortSize), t: t}
		header := n.StartEpoch(headerLead, nil, listIndexes(0, clockCohortSize), listIndexes(clockCohortSize, 2*clockCohortSize))
		time.Sleep(headerLead + visibilityBound)
		var seekers []*node.Peer
		for range 12 {
			added := n.AddPeer(node.ModeSeek)
			requireNoError(t, added.Resolver().Refresh(t.Context()))
			_, err := added.Resolver().GetCohort(t.Context(), header, 0)
			requireNoError(t, err)
			seekers = append(seekers, added)
		}
		n.SetAuthoritiesDown(true)
		n.StopPeer(0)
		n.StopPeer(1)
		var checks sync.WaitGroup
		for index, added := range seekers {
			checks.Go(func() {
				_, _ = added.CheckClock(t.Context()) // It asks the cached cohort.
				if _, err := added.CheckClock(t.Context()); err != nil {
					t.Errorf("seeker=%d: %v", index, err)
				}
			})
		}
		checks.Wait()
	})
}
