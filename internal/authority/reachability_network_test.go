package authority_test

import (
	"strings"
	"testing"

	"example.com/cohortnet/internal/authority"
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
