package health

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/read/seeker"
)

func TestCohortIsStalledOnlyAfterConsecutiveFailures(t *testing.T) {
	var state CohortState
	origin := time.UnixMilli(1_000_000)
	for _, step := range []struct {
		second, expectedAgeSeconds int64
		status                     string
		isStalled                  bool
	}{
		{0, 0, "complete", false}, {5, 5, "refused", false}, {15, 15, "refused", false}, {20, 0, "complete", false},
		{25, 5, "partial", false}, {39, 19, "refused", false}, {40, 20, "partial", true}, {45, 0, "complete", false},
	} {
		now, probe := origin.Add(time.Duration(step.second)*time.Second), CohortProbe{Status: step.status}
		if step.status == "complete" {
			probe.CertifiedAt = now.UnixMilli()
		}
		state.addProbe(0, probe, now, now)
		if state.IsStalled != step.isStalled || state.AgeMilliseconds != 1000*step.expectedAgeSeconds || (DescribeStalls([]CohortState{state}) != "") != step.isStalled {
			t.Errorf("step=%+v: state=%+v", step, state)
		}
	}
}

// stallingNetwork describes the topics of layout while cohorts, reports or manifests are missing.
type stallingNetwork struct {
	layout epoch.Layout
	// The manifest holds no report of unreportedCohorts.
	stalledCohorts, unreportedCohorts []int
	isManifestStale, isManifestAbsent bool
}

func (n *stallingNetwork) DescribeTopic(_ context.Context, topic record.TopicID) (*seeker.Result, error) {
	root, now := epoch.GetRootShard(topic), time.Now().UnixMilli()
	isSplit := n.layout.IsSplit(root)
	if isSplit && n.isManifestAbsent {
		return nil, seeker.ErrRefused
	}
	result := &seeker.Result{Status: seeker.StatusComplete, Pin: &seeker.Pin{Proof: &snapshot.IndexProof{}}, SnapshotTime: now, CheckedAt: now + epoch.ClockAllowance}
	checkpoint, staleTime := &result.Pin.Proof.Certificate.Checkpoint, now-time.Minute.Milliseconds()
	checkpoint.Timestamp = now
	if isSplit && n.isManifestStale || slices.Contains(n.stalledCohorts, n.layout.FindCohort(root)) {
		checkpoint.Timestamp = staleTime
	}
	for _, leaf := range n.layout.ListLeaves(topic) {
		shard := seeker.Shard{Prefix: leaf.Prefix, Cohort: n.layout.FindCohort(leaf), Timestamp: now}
		if checkpoint.Timestamp == staleTime || slices.Contains(n.stalledCohorts, shard.Cohort) {
			shard.Timestamp, result.SnapshotTime = staleTime, staleTime
		} else if isSplit && slices.Contains(n.unreportedCohorts, shard.Cohort) {
			shard = seeker.Shard{Prefix: leaf.Prefix}
		}
		if shard.Timestamp != now {
			result.Status = seeker.StatusPartial
			result.Faults = append(result.Faults, seeker.Fault{Prefix: leaf.Prefix, Reason: seeker.ReasonStale, Detail: "stale"})
		}
		result.Shards = append(result.Shards, shard)
	}
	return result, nil
}

func TestStallOfASplitTopicIsAttributedToItsCohort(t *testing.T) {
	// Cohort 0 roots the split topic, and cohorts 1 to 4 hold its leaves.
	withRanges := epoch.Layout{CohortCount: 5, Splits: []epoch.ShardID{epoch.GetRootShard(record.TopicID{1})}}
	withoutRanges := withRanges
	withoutRanges.Ranges = []epoch.TopicRange{{}}
	for name, test := range map[string]struct {
		network  stallingNetwork
		expected []int
	}{
		"nothing fails":                 {stallingNetwork{layout: withoutRanges}, nil},
		"a cohort with only a leaf":     {stallingNetwork{layout: withoutRanges, stalledCohorts: []int{3}}, []int{3}},
		"the only source of the others": {stallingNetwork{layout: withoutRanges, stalledCohorts: []int{0}}, []int{0, 1, 2, 3, 4}},
		"the root":                      {stallingNetwork{layout: withRanges, stalledCohorts: []int{0}}, []int{0}},
		"a stale manifest":              {stallingNetwork{layout: withRanges, isManifestStale: true}, []int{0}},
		"no manifest":                   {stallingNetwork{layout: withRanges, isManifestAbsent: true}, []int{0}},
		"a missing report":              {stallingNetwork{layout: withRanges, unreportedCohorts: []int{2}}, []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if stalled := listStalledCohorts(t, &test.network); !slices.Equal(stalled, test.expected) {
					t.Errorf("stalled=%v, expected %v", stalled, test.expected)
				}
			})
		})
	}
}

func listStalledCohorts(t *testing.T, network *stallingNetwork) (stalled []int) {
	var monitor CohortMonitor
	for range 2 {
		time.Sleep(StallTimeout)
		monitor.ProbeCohorts(t.Context(), network, &network.layout, time.Now)
	}
	for _, state := range monitor.ListCohorts() {
		if state.IsStalled {
			stalled = append(stalled, state.Index)
		} else if state.AgeMilliseconds != 0 {
			t.Errorf("state=%+v has the age of another cohort's certificate", state)
		}
	}
	return stalled
}
