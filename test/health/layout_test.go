package health

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/api"
)

func TestDiagnosticsCoverCohortsThatTheDirectoryAdded(t *testing.T) {
	topic, err := record.NewTopicID(topicName)
	requireNoError(t, err)
	for name, layout := range map[string]epoch.Layout{
		"narrow range": {CohortCount: 2, Ranges: []epoch.TopicRange{{Cohort: 0}, {Start: []byte{0x08}, Cohort: 1}, {Start: []byte{0x09}, Cohort: 0}}},
		"only leaves": {
			CohortCount: 2, Ranges: []epoch.TopicRange{{Cohort: 0}},
			Splits: []epoch.ShardID{epoch.GetRootShard(topic)}, ChildOwners: [][4]uint8{{0, 0, 1, 0}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := newNetwork(t)
				n.StartEpochWithLayout(headerLead, layout, []int{0, 1, 2, 3}, []int{4, 5, 6, 7})
				observed := n.Peers[providerIndex]
				for _, isStalled := range []bool{false, true} {
					if isStalled {
						n.StopPeer(4)
						n.StopPeer(5)
					}
					time.Sleep(headerLead + maxReportDelay)
					list, err := api.NewLocal(observed).ListCohorts(t.Context())
					requireNoError(t, err)
					isReady := observed.CheckHealth(t.Context()).Ready
					if isReady == isStalled || list.Cohorts[0].Status != api.StatusComplete || (list.Cohorts[1].Status == api.StatusComplete) == isStalled {
						t.Errorf("isStalled=%t: isReady=%t, cohorts=%+v", isStalled, isReady, list.Cohorts)
					}
				}
			})
		})
	}
}
