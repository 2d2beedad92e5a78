package seeker

import (
	"math"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/read/follower"
	"example.com/cohortnet/internal/protocol/feed"
	"example.com/cohortnet/internal/protocol/sampling"
)

// watchView merges successive snapshots for all watchers of a topic, so that no provider returns to an earlier state.
// A later snapshot can hold one: the seal of a cohort lacks what its successors have certified meanwhile,
// and a manifest can name an older checkpoint of a shard than the previous manifest did.
type watchView struct {
	mutex     sync.Mutex
	providers map[record.PublicKey]*watchedProvider
	freeSlots []int
	latest    *mergedSnapshot
	// snapshotCount numbers the applied snapshots. A pointer to each would keep it in memory.
	snapshotCount int
	// discardCount is the follower.State.DiscardCount that providers reflects.
	discardCount int
}

// mergedSnapshot is a watchView after one snapshot. It is immutable once it is shared.
type mergedSnapshot struct {
	source *Snapshot
	// listings is the parameter of feed.Feed.SetSharedView.
	listings []*feed.Listing[Provider]
	// freshUntil is the last time at which all shards are fresh, and earlyLeases holds the leases that end before it.
	freshUntil  int64
	earlyLeases []earlyLease
}

// earlyLease is a record that can have been renewed if it is still valid at horizon.
type earlyLease struct {
	record  record.Record
	horizon int64
}

// computeListedUntil returns the last time at which a feed lists held.
func computeListedUntil(held record.Record) int64 { return held.ExpiresAt() - epoch.ClockAllowance - 1 }

// computeFreshUntil returns the last time at which m yields complete results for filter.
// The removal of a lease that may have been renewed must follow EventStale.
func (m *mergedSnapshot) computeFreshUntil(filter *sampling.Filter) int64 {
	freshUntil := m.freshUntil
	for _, lease := range m.earlyLeases {
		if listedUntil := computeListedUntil(lease.record); listedUntil < freshUntil && filter.Accepts(lease.record, lease.horizon) {
			freshUntil = listedUntil
		}
	}
	return freshUntil
}

// watchedProvider is the latest known state of one provider.
type watchedProvider struct {
	record   record.Record
	isListed bool
	slot     int // in mergedSnapshot.listings
	// certifiedIn is the checkpoint that last listed record or, unless isListed, first omitted it.
	certifiedIn checkpointOrder
	// seenIn is the watchView.snapshotCount of the last snapshot that held any live record of the provider.
	seenIn int
}

// checkpointOrder identifies a shard's checkpoint among those that cover the same position.
type checkpointOrder struct {
	generation uint64
	timestamp  int64
}

func getCheckpointOrder(entry *snapshot.ManifestEntry) checkpointOrder {
	return checkpointOrder{entry.Cohort.Generation, entry.Timestamp}
}

// isAfter reports whether o holds every write that other does. A predecessor's seal is readable for less
// than epoch.MaxSnapshotAge after its successors' first checkpoint.
func (o checkpointOrder) isAfter(other checkpointOrder) bool {
	if o.generation != other.generation && o.timestamp-other.timestamp <= epoch.MaxSnapshotAge {
		return o.generation > other.generation && o.timestamp >= other.timestamp
	}
	return o.timestamp > other.timestamp
}

// mergeLatest applies the latest snapshot of replica, and returns the result, or nil unless that snapshot is complete at now.
// After a change of discardCount, the next snapshot counts as later than all applied ones.
func (v *watchView) mergeLatest(replica *follower.Follower, now int64) (_ *mergedSnapshot, discardCount int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	state := replica.GetState()
	if state.DiscardCount != v.discardCount {
		v.discardCount = state.DiscardCount
		for _, watched := range v.providers {
			watched.certifiedIn = checkpointOrder{}
		}
	}
	if state.Latest == nil || !state.Latest.Pin.IsComplete(now) {
		return nil, v.discardCount
	}
	if local := (*Snapshot)(state.Latest); local != v.latest.source {
		v.applySnapshot(local)
	}
	return v.latest, v.discardCount
}

func newWatchView() *watchView {
	return &watchView{providers: map[record.PublicKey]*watchedProvider{}, latest: &mergedSnapshot{}}
}

// applySnapshot requires a snapshot without incomplete shards.
func (v *watchView) applySnapshot(local *Snapshot) {
	merged := &mergedSnapshot{source: local, listings: slices.Clone(v.latest.listings), freshUntil: math.MaxInt64}
	v.latest = merged
	v.snapshotCount++
	for shard := range local.Records {
		merged.freshUntil = min(merged.freshUntil, local.Pin.Shards[shard].Timestamp+epoch.MaxSnapshotAge)
	}
	for shard, records := range local.Records {
		entry := &local.Pin.Shards[shard]
		for _, verified := range records {
			if held := verified.Record(); computeListedUntil(held) < merged.freshUntil {
				merged.earlyLeases = append(merged.earlyLeases, earlyLease{held, entry.Timestamp + epoch.ComputeReadHorizon(held.Lease())})
			}
			v.applyRecord(Provider{verified, entry.Prefix}, getCheckpointOrder(entry))
		}
	}
	for key, watched := range v.providers {
		if watched.seenIn != v.snapshotCount {
			v.applyAbsence(key, watched)
		}
	}
}

func (v *watchView) allocateSlot() (slot int) {
	if last := len(v.freeSlots) - 1; last >= 0 {
		slot, v.freeSlots = v.freeSlots[last], v.freeSlots[:last]
		return slot
	}
	v.latest.listings = append(v.latest.listings, nil)
	return len(v.latest.listings) - 1
}

func (v *watchView) applyRecord(provider Provider, order checkpointOrder) {
	held, key := provider.Record.Record(), provider.Record.Provider()
	watched := v.providers[key]
	if watched == nil {
		watched = &watchedProvider{record: held, slot: v.allocateSlot()}
		v.providers[key] = watched
	}
	watched.seenIn = v.snapshotCount
	if !order.isAfter(watched.certifiedIn) || watched.record.Supersedes(held) {
		return
	}
	if !watched.isListed || held.Supersedes(watched.record) {
		v.latest.listings[watched.slot] = &feed.Listing[Provider]{Provider: provider, Record: held, MatchesUntil: held.ExpiresAt()}
	}
	watched.record, watched.isListed, watched.certifiedIn = held, true, order
}

func (v *watchView) applyAbsence(key record.PublicKey, watched *watchedProvider) {
	shards, position := v.latest.source.Pin.Shards, epoch.ComputePosition(v.latest.source.Pin.Topic, key)
	order := getCheckpointOrder(&shards[slices.IndexFunc(shards, func(entry snapshot.ManifestEntry) bool { return entry.Prefix.Contains(position) })])
	switch {
	case watched.isListed && order.isAfter(watched.certifiedIn):
		watched.isListed, watched.certifiedIn = false, order
		v.latest.listings[watched.slot] = nil
	case !watched.isListed && order.timestamp-watched.certifiedIn.timestamp > 2*epoch.MaxSnapshotAge:
		delete(v.providers, key) // No fresh checkpoint precedes watched.certifiedIn any more.
		v.freeSlots = append(v.freeSlots, watched.slot)
	}
}
