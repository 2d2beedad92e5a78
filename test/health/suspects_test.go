package health

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/long"
)

func TestIdleNodesOfALargeNetworkReportOneCohortsOutage(t *testing.T) {
	long.Require(t)
	const cohortCount, failedIndex, observerCount = 16, 11, 8
	for name, test := range map[string]struct {
		stoppedPeers []int
		refusalDelay time.Duration
	}{"stalled": {[]int{4, 5}, epoch.MaxSnapshotAge * time.Millisecond}, "silent": {[]int{4, 5, 6, 7}, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := newNetwork(t)
				var cohorts [cohortCount][]int
				for index := range cohorts {
					cohorts[index] = []int{len(n.Peers)}
					n.AddPeer(node.ModeServe)
				}
				cohorts[failedIndex] = []int{4, 5, 6, 7}
				n.RosterSize = 200_000
				n.StartEpoch(headerLead, nil, cohorts[:]...)
				time.Sleep(2 * headerLead)

				stopsAt := time.Now().Add(maxReportDelay)
				deadline := stopsAt.Add(test.refusalDelay + maxReportDelay)
				var observers sync.WaitGroup
				for range observerCount {
					observed := n.AddPeer(node.ModeSeek)
					observers.Go(func() {
						problem := waitForProblem(t, observed, deadline)
						t.Logf("reported %v after the stop", time.Since(stopsAt))
						if !strings.Contains(problem, fmt.Sprint("cohort=", failedIndex)) || time.Now().Before(stopsAt) || time.Now().After(deadline) {
							t.Errorf("problem=%q, expected cohort=%d within %v of the first refusal", problem, failedIndex, maxReportDelay)
						}
					})
					time.Sleep(700 * time.Millisecond)
				}
				time.Sleep(time.Until(stopsAt))
				for _, index := range test.stoppedPeers {
					n.StopPeer(index)
				}
				observers.Wait()
			})
		})
	}
}

// waitForProblem returns "" if observed stays ready until deadline.
func waitForProblem(t *testing.T, observed *node.Peer, deadline time.Time) string {
	for ; time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if status := observed.CheckHealth(t.Context()); !status.Ready {
			return status.Problem
		}
	}
	return ""
}
