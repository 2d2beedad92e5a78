package health

import (
	"context"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/seeker"
)

// topicLookup holds the return values of DescribeTopic.
type topicLookup struct {
	result *seeker.Result
	err    error
	// prefixesByCohort comes from the layout, because a manifest names no cohort for an unreported shard.
	prefixesByCohort map[int][]epoch.Prefix
}

// probeLayout returns a probe by cohort index. A fault of a split topic counts against the cohort of its shard or,
// without a fresh manifest, against the root cohort and the cohorts that no other topic shows.
func probeLayout(ctx context.Context, prober TopicDescriber, layout *epoch.Layout) []CohortProbe {
	probeTopics, splitTopics := ListProbeTopics(layout), layout.ListSplitTopics()
	lookups := describeTopics(ctx, prober, layout, slices.Concat(probeTopics, splitTopics))
	probes := make([]CohortProbe, len(probeTopics))
	for index, topic := range probeTopics {
		probes[index] = newCohortProbe(index, lookups[topic].selectCohort(index), lookups[topic].err)
	}
	for _, topic := range splitTopics {
		lookup, rootIndex := lookups[topic], layout.FindCohort(epoch.GetRootShard(topic))
		for index := range probes {
			if probes[index].Status == string(seeker.StatusComplete) && (index == rootIndex || lookup.hasFreshCertificate()) {
				probe := newCohortProbe(index, lookup.selectCohort(index), lookup.err)
				probes[index].Status, probes[index].Reason = probe.Status, probe.Reason
			}
		}
	}
	return probes
}

// describeTopics looks up each distinct element of topics once, all concurrently.
func describeTopics(ctx context.Context, prober TopicDescriber, layout *epoch.Layout, topics []record.TopicID) map[record.TopicID]*topicLookup {
	lookups := make(map[record.TopicID]*topicLookup, len(topics))
	var running sync.WaitGroup
	for _, topic := range topics {
		if lookups[topic] == nil {
			lookup := &topicLookup{prefixesByCohort: make(map[int][]epoch.Prefix)}
			for _, leaf := range layout.ListLeaves(topic) {
				index := layout.FindCohort(leaf)
				lookup.prefixesByCohort[index] = append(lookup.prefixesByCohort[index], leaf.Prefix)
			}
			lookups[topic] = lookup
			running.Go(func() { lookup.result, lookup.err = prober.DescribeTopic(ctx, topic) })
		}
	}
	running.Wait()
	return lookups
}

func (l *topicLookup) hasFreshCertificate() bool {
	return l.err == nil && l.result.CheckedAt-epoch.ClockAllowance-l.result.Pin.Proof.Certificate.Checkpoint.Timestamp <= epoch.MaxSnapshotAge
}

// selectCohort returns the result as if it had only the shards of the cohort at index. It returns the whole result
// unless its certificate is fresh, because an old manifest says nothing about the shards' cohorts.
func (l *topicLookup) selectCohort(index int) *seeker.Result {
	if !l.hasFreshCertificate() {
		return l.result
	}
	selected := &seeker.Result{Status: seeker.StatusComplete, Pin: l.result.Pin, SnapshotTime: l.result.Pin.Proof.Certificate.Checkpoint.Timestamp}
	for _, shard := range l.result.Shards {
		if slices.ContainsFunc(l.prefixesByCohort[index], shard.Prefix.Overlaps) {
			selected.SnapshotTime = min(selected.SnapshotTime, shard.Timestamp)
		}
	}
	for _, fault := range l.result.Faults {
		if slices.ContainsFunc(l.prefixesByCohort[index], fault.Prefix.Overlaps) {
			selected.Status, selected.Faults = seeker.StatusPartial, append(selected.Faults, fault)
		}
	}
	return selected
}
