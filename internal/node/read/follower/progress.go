package follower

import (
	"context"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/fetch"
)

// A replica that has fallen behind must not wait for one unavailable shard while the bases of all others
// leave the servers' retention. See journal/regional-replicas-review.md.

// limitStall returns a context that ends once no shard of version at indexes has finished for computeStallTimeout. The caller
// calls reportProgress for each finished shard, and then release. It requires f.loading.
func (f *Follower) limitStall(ctx context.Context, version *Version, indexes []int) (_ context.Context, reportProgress, release func()) {
	if f.config.Placement == nil || len(version.Shards) == 1 {
		return ctx, func() {}, func() {}
	}
	timeout := f.computeStallTimeout(version, indexes)
	stallCtx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(timeout, cancel)
	return stallCtx, func() { timer.Reset(timeout) }, func() {
		if timer.Stop(); stallCtx.Err() != nil && ctx.Err() == nil {
			f.stallCount++
		} else if stallCtx.Err() == nil {
			f.stallCount = 0
		}
		cancel()
	}
}

// computeStallTimeout covers the largest transfer at 2 Mbit/s. Each consecutive stall adds updateTimeout, for a link that is slower.
func (f *Follower) computeStallTimeout(version *Version, indexes []int) time.Duration {
	recordCount := 0
	for _, i := range indexes {
		entry, base := &version.Pin.Shards[i], version.bases[i]
		growth := int(entry.Count) - int(base.Weight())
		if recordCount = max(recordCount, growth, -growth); !base.IsUsableFor(entry) {
			recordCount = max(recordCount, int(entry.Count))
		}
	}
	return min(time.Duration(1+f.stallCount)*updateTimeout+time.Duration(recordCount)*timeoutPerRecord, fetch.MaxTimeout)
}

// IsLagging reports whether the follower's best version is several slots older than a snapshot that it has failed to load.
func (f *Follower) IsLagging() bool {
	base, latest := f.getBasePin(), f.GetState().Latest
	return base != nil && latest != nil && base.Proof.Certificate.Checkpoint.Timestamp-latest.Pin.Proof.Certificate.Checkpoint.Timestamp > epoch.MaxSnapshotAge/2
}
