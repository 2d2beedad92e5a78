package seeker_test

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestFindRecordReportsGap(t *testing.T) {
	runOnEachRoute(t, 30, func(t *testing.T, network *readnet.Network) {
		withdrawal := network.Register(30, 0, record.Content{})
		for _, hasGap := range []bool{true, false} {
			network.SetCondition(readnet.Condition{IsRecovering: hasGap})
			time.Sleep(visibilityBound)
			held, shard, err := network.NewSeeker().FindRecord(t.Context(), network.Topic, withdrawal.Provider())
			if err != nil || held == nil || !held.IsWithdrawal() || shard.HasGap != hasGap {
				t.Errorf("held=%v, shard=%+v, err=%v; expected the withdrawal and hasGap=%t", held, shard, err, hasGap)
			}
		}
	})
}
