package server

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
)

func TestRefusedLookupsStartNoReplicasUnlessSeekersFetchRecords(t *testing.T) {
	const baseCount = 16
	for _, fetchesRecords := range []bool{false, true} {
		table, startedAt, maxTargetCount := newDemandTable(), time.Now(), 0
		observed := observation{weight: 50, population: 500, memberCount: 160, baseCount: baseCount, poolSize: 4096, isRefused: true}
		for now := startedAt; now.Sub(startedAt) < 30*time.Second; now = now.Add(20 * time.Millisecond) {
			if fetchesRecords {
				table.recordFetch(record.TopicID{}, now)
			}
			_, step := table.recordRequest(record.TopicID{}, observed, now)
			maxTargetCount = max(maxTargetCount, step.targetCount)
		}
		if maxTargetCount > baseCount != fetchesRecords {
			t.Errorf("fetchesRecords=%t: maxTargetCount=%d, baseCount=%d", fetchesRecords, maxTargetCount, baseCount)
		}
	}
}
