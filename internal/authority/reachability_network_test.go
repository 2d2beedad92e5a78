package authority_test

import (
	"strings"
	"testing"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/epoch"
)

func TestOverviewMeasuresTheReachableShare(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, nil)
	n.configs[0].Sizing = &authority.Sizing{LiarShare: 0.2, ReachableShare: 0.9}
	n.startAuthorities(0)
	n.startPeers(3)
	n.startPeer(peerOptions{isBehindNAT: true})
	var reachability *authority.Reachability
	waitUntil(t, "three of four hosts were reachable", func() bool {
		overview, err := authority.LoadOverview(n.configs[0].Directory)
		requireSuccess(t, err)
		reachability = overview.Reachability
		return reachability != nil && reachability.MeasuredShare == 0.75
	})
	if reachability.AssumedShare != 0.9 || !strings.Contains(reachability.Warning, "only 75% of the hosts") {
		t.Errorf("reachability=%+v, expected the assumed share and a warning", reachability)
	}
}

// A departed key stays admitted for ticket_lifetime_ms, so under churn such keys are a large share of all.
func TestDepartedHostsDoNotLowerTheReachableShare(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, func(p *epoch.Parameters) { p.CheckInInterval = 2_000 })
	n.startAuthorities(0)
	peers := n.startPeers(3)
	waitForHosts := func(description string, hostCount int) {
		waitUntil(t, description, func() bool {
			overview, err := authority.LoadOverview(n.configs[0].Directory)
			requireSuccess(t, err)
			return overview.MemberCount == len(peers) && overview.ReachableHostCount == hostCount && overview.Reachability.MeasuredShare == 1
		})
	}
	waitForHosts("all hosts were reachable", 3)
	peers[0].stop()
	waitForHosts("all remaining hosts were reachable", 2)
}
