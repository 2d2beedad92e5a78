package api

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

func TestLateHeaderIsNotReportedAsExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parameters := epoch.LocalParameters()
		parameters.CohortSize, parameters.CohortCount, parameters.MinRosterSize = 4, 1, 4
		network := virtualnet.New(t, parameters, 4)
		network.StartEpoch(time.Second, nil, []int{0, 1, 2, 3})
		peer := network.AddPeer(node.ModeSeek)
		if err := peer.WaitReady(t.Context()); err != nil {
			t.Fatal(err)
		}
		check := NewLocal(peer).checkBootstrap(context.DeadlineExceeded, make(directoryProbe, 1))
		if strings.Contains(check.Detail, "expired") || check.Fix == directoryFix {
			t.Errorf("check=%+v, expected no expiry of a valid header", check)
		}
	})
}
