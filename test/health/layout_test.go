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

func TestUnreachableCohortDoesNotAgeTheOthers(t *testing.T) {
	// An idle cohort certifies every 2 s, its lookup is repeated every second, and a failed lookup takes 4 s.
	const maxHealthyAge, minDuration = 3500 * time.Millisecond, 4 * time.Second
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		layout := epoch.Layout{CohortCount: 2, Ranges: []epoch.TopicRange{{Cohort: 0}, {Start: []byte{0x08}, Cohort: 1}}}
		n.StartEpochWithLayout(headerLead, layout, []int{0, 1, 2, 3}, []int{4, 5, 6, 7})
		time.Sleep(headerLead + maxReportDelay)
		for index := 4; index < 8; index++ {
			n.StopPeer(index)
		}
		time.Sleep(maxReportDelay)
		startedAt := time.Now()
		list, err := api.NewLocal(n.Peers[providerIndex]).ListCohorts(t.Context())
		requireNoError(t, err)
		duration, age := time.Since(startedAt), time.Duration(list.Cohorts[0].AgeMilliseconds)*time.Millisecond
		if duration < minDuration || age > maxHealthyAge || list.Cohorts[0].Status != api.StatusComplete {
			t.Errorf("duration=%s, cohorts=%+v, expected at least %s, and a complete first cohort of at most %s", duration, list.Cohorts, minDuration, maxHealthyAge)
		}
	})
}
