package sharedstripe

import (
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

const (
	// A request for records of a cohort that has had no complete version for minStallDuration belongs to a partial sample.
	minStallDuration = 2 * epoch.MaxSnapshotAge * time.Millisecond
	// Such a request shows for partialSampleLifetime that the lookups of stalled cohorts need servers.
	partialSampleLifetime = 5 * time.Second
)

// GetStalledShare returns the share of the stripe's cohorts of which the replica has no complete version. It returns 0
// before the replica is ready, and while that serves partial samples.
func (r *Replica) GetStalledShare() float64 {
	share, sampledAt := r.stalledShare.Load(), r.partialSampleAt.Load()
	if share == nil || sampledAt != nil && time.Since(*sampledAt) < partialSampleLifetime {
		return 0
	}
	return *share
}

// RecordSample notes a seeker's request for records of topic.
func (r *Replica) RecordSample(topic record.TopicID) {
	if share := r.stalledShare.Load(); share == nil || *share == 0 {
		return
	}
	id := epoch.GetRootShard(topic)
	if header := r.cache.GetActiveHeader(r.client.Now()); header != nil && header.Layout.IsLeaf(id) && r.isOverdue(header.Layout.FindCohort(id), minStallDuration) {
		r.partialSampleAt.Store(new(time.Now()))
	}
}
