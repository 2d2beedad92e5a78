package seeker

import (
	"math"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/feed"
	"example.com/cohortnet/internal/protocol/sampling"
)

// watchView merges successive snapshots into a feed, so that no provider returns to an earlier state.
// A later snapshot can hold one: the seal of a cohort lacks what its successors have certified meanwhile,
// and a manifest can name an older checkpoint of a shard than the previous manifest did.
type watchView struct {
	feed      *feed.Feed[Provider]
	filter    sampling.Filter
	providers map[record.PublicKey]*watchedProvider
	// applied is the last snapshot, which yields complete results until freshUntil.
	applied    *Snapshot
	freshUntil int64
}

// watchedProvider is the latest known state of one provider.
type watchedProvider struct {
	record   record.Record
	isListed bool
	// certifiedIn is the checkpoint that last listed record or, unless isListed, first omitted it.
	certifiedIn checkpointOrder
	// seenIn is the last snapshot that held any live record of the provider.
	seenIn *Snapshot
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

func newWatchView(options WatchOptions) watchView {
	return watchView{feed: feed.New[Provider](options.ConfirmSnapshots), filter: options.Filter, providers: map[record.PublicKey]*watchedProvider{}}
}

// resetTimestamps makes the view stale until the next snapshot, which then counts as later than all applied ones.
func (v *watchView) resetTimestamps() {
	v.freshUntil = 0
	for _, watched := range v.providers {
		watched.certifiedIn = checkpointOrder{}
	}
}

// applySnapshot requires a snapshot without incomplete shards.
func (v *watchView) applySnapshot(local *Snapshot) {
	if local == v.applied {
		return
	}
	v.applied, v.freshUntil = local, math.MaxInt64
	for shard, records := range local.Records {
		entry := &local.Pin.Shards[shard]
		v.freshUntil = min(v.freshUntil, entry.Timestamp+epoch.MaxSnapshotAge)
		for _, verified := range records {
			// The removal of a lease that may have been renewed must follow EventStale.
			held := verified.Record()
			if listedUntil := held.ExpiresAt() - epoch.ClockAllowance - 1; listedUntil < v.freshUntil && v.filter.Accepts(held, entry.Timestamp+epoch.ComputeReadHorizon(held.Lease())) {
				v.freshUntil = listedUntil
			}
			v.applyRecord(Provider{verified, entry.Prefix}, getCheckpointOrder(entry))
		}
	}
	for key, watched := range v.providers {
		if watched.seenIn != local {
			v.applyAbsence(key, watched)
		}
	}
}

func (v *watchView) applyRecord(provider Provider, order checkpointOrder) {
	held, key := provider.Record.Record(), provider.Record.Provider()
	watched := v.providers[key]
	if watched == nil {
		watched = &watchedProvider{record: held}
		v.providers[key] = watched
	}
	watched.seenIn = v.applied
	if !order.isAfter(watched.certifiedIn) || watched.record.Supersedes(held) {
		return
	}
	if !watched.isListed || held.Supersedes(watched.record) {
		v.feed.SetListing(key, feed.Listing[Provider]{Provider: provider, Record: held, MatchesUntil: v.filter.ComputeMatchExpiry(held)})
	}
	watched.record, watched.isListed, watched.certifiedIn = held, true, order
}

func (v *watchView) applyAbsence(key record.PublicKey, watched *watchedProvider) {
	shards, position := v.applied.Pin.Shards, epoch.ComputePosition(v.applied.Pin.Topic, key)
	order := getCheckpointOrder(&shards[slices.IndexFunc(shards, func(entry snapshot.ManifestEntry) bool { return entry.Prefix.Contains(position) })])
	switch {
	case watched.isListed && order.isAfter(watched.certifiedIn):
		watched.isListed, watched.certifiedIn = false, order
		v.feed.SetListing(key, feed.Listing[Provider]{})
	case !watched.isListed && order.timestamp-watched.certifiedIn.timestamp > 2*epoch.MaxSnapshotAge:
		delete(v.providers, key) // No fresh checkpoint precedes watched.certifiedIn any more.
	}
}
