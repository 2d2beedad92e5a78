package provider

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

func TestResumedOperationWaitsForShardWithEverySavedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const startTimestamp, freshTimestamp = 1_000, 1_000 + epoch.ClockAllowance
		withGap := snapshot.ManifestEntry{Timestamp: freshTimestamp, Incomplete: true, HasGap: true}
		var resumed reconciliation
		for index, step := range []struct {
			delay      time.Duration
			shard      snapshot.ManifestEntry
			isAccepted bool
		}{
			{0, snapshot.ManifestEntry{Timestamp: freshTimestamp - 1}, false},
			{2 * gapTimeout, withGap, false},
			{0, snapshot.ManifestEntry{Timestamp: freshTimestamp, Incomplete: true}, true},
			{gapTimeout - time.Second, withGap, false},
			{time.Second, withGap, true},
		} {
			time.Sleep(step.delay)
			if err := resumed.observeShard(&step.shard, startTimestamp); (err == nil) != step.isAccepted {
				t.Errorf("step=%d: err=%v, expected isAccepted=%t", index, err, step.isAccepted)
			}
		}
	})
}
