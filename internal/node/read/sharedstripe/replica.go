// Package sharedstripe keeps a copy of all unsplit topics in one shared stripe current.
//
// A [Replica] follows the index of every cohort that roots topics of its stripe, and accepts changes only if they
// reproduce the root in the cohort's certificate. The first replicas of a list poll the members, and pass each
// round on along a tree. The others verify only a sample of the signatures, because each seeker verifies
// the certificate that it uses. See spec/shared-stripes.md.
package sharedstripe

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/follower"
)

const (
	// settlingDelay is how long a replica holds a version before it offers it. By then the other replicas hold it too.
	settlingDelay = 600 * time.Millisecond
	// maxStartStall without a finished download ends the start of a replica that cannot obtain some cohort or topic.
	maxStartStall = 20 * time.Second
)

// Stats counts the work of a Replica since its start.
type Stats struct {
	// VerifiedCount counts the certificates whose signatures were checked, and PollCount the calls to members.
	VerifiedCount, PollCount uint64
	// FetchCount counts the transfers of one topic's records outside an update, and DownloadCount those that start from nothing.
	FetchCount, DownloadCount uint64
}

// Replica is safe for concurrent use.
type Replica struct {
	client    *fetch.Client
	cache     *resolver.Resolver
	list      epoch.ListID
	placement atomic.Pointer[follower.Placement]
	interval  time.Duration
	startedAt time.Time

	store     store
	announcer announcer
	// pollers is indexed by cohort.
	pollers [epoch.MaxCohortCount]poller
	// parent is asked first for the next bundle. sampledAt is when a random certificate of one was verified. Only runUpdates uses them.
	parent    netip.AddrPort
	sampledAt time.Time
	// isQuiet is set while the region has few lookups. All of its replicas then verify each offer, instead of the roots each poll.
	isQuiet atomic.Bool
	// forgedAt is when the replica last found a forgery from a parent or among its versions, or nil.
	forgedAt atomic.Pointer[time.Time]
	// isReady is set once, when the replica has loaded the stripe.
	isReady atomic.Bool
	// isFetchingHeaders is set while fetchHeaders runs.
	isFetchingHeaders atomic.Bool

	// recordCount is the population of the unsplit topics after the last round.
	recordCount atomic.Int64
	// stalledShare is the share of the cohorts without a complete version after the last round, or nil.
	stalledShare atomic.Pointer[float64]
	// partialSampleAt is when a seeker last asked for records of a stalled cohort, or nil.
	partialSampleAt atomic.Pointer[time.Time]

	verifiedCount, pollCount, fetchCount, downloadCount atomic.Uint64

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Start returns a replica of the shared stripe of list that updates itself until Close. isQuiet is set if its region has few lookups.
func Start(client *fetch.Client, list epoch.ListID, placement *follower.Placement, isQuiet bool) *Replica {
	r := &Replica{client: client, cache: client.Config().Resolver, list: list, startedAt: time.Now()}
	r.interval = time.Duration(client.Config().Genesis.Parameters.RoundInterval) * time.Millisecond
	r.store.parameters, r.store.missing = &client.Config().Genesis.Parameters, map[record.TopicID]*missingTopic{}
	r.store.downloadedAt = r.startedAt
	r.announcer.current.Store(newAnnouncement())
	r.announcer.bundleQuota = limit.NewKeyed[netip.AddrPort](maxBundlesPerRound/r.interval.Seconds(), maxBundlesPerRound, maxChildCount)
	r.SetPlacement(placement, isQuiet)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.goroutines.Go(func() { r.runUpdates(r.ctx) })
	r.goroutines.Go(func() { r.runPrefetch(r.ctx) })
	return r
}

// Close stops the updates and waits for them. The versions stay readable and become stale.
func (r *Replica) Close() {
	r.cancel()
	r.goroutines.Wait()
}

// SetPlacement replaces the arguments of Start.
func (r *Replica) SetPlacement(placement *follower.Placement, isQuiet bool) {
	r.placement.Store(placement)
	r.isQuiet.Store(isQuiet)
}

// IsReady reports whether the replica has finished its first download.
func (r *Replica) IsReady() bool { return r.isReady.Load() }

// CountRecords returns the population of the stripe's unsplit topics, including those that are still to be downloaded.
func (r *Replica) CountRecords() int { return int(r.recordCount.Load()) }

// Stats returns the current counters.
func (r *Replica) Stats() Stats {
	return Stats{r.verifiedCount.Load(), r.pollCount.Load(), r.fetchCount.Load(), r.downloadCount.Load()}
}

// listCohorts returns the indexes of the cohorts of header that root topics of the stripe.
func (r *Replica) listCohorts(header *epoch.Header) (indexes []int) {
	firstByte := int(r.list.Stripe.Index) << (8 - r.list.Stripe.Depth)
	indexes = append(indexes, resolver.FindRootCohort(header, record.TopicID{byte(firstByte)}))
	for _, topicRange := range header.Layout.ListRanges() {
		if r.list.Stripe.Contains(merkle.Key(topicRange.GetFirstTopic())) {
			indexes = append(indexes, int(topicRange.Cohort))
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// listVersions returns the versions that hold topic, newest first. They belong to two cohort indexes while its range moves.
func (r *Replica) listVersions(topic record.TopicID) (versions []*version) {
	id, now := epoch.GetRootShard(topic), r.client.Now()
	previousIndex := -1
	for _, activeAt := range [...]int64{now, now - versionRetention.Milliseconds()} {
		header := r.cache.FindReadHeader(id, activeAt)
		if active := r.cache.GetActiveHeader(activeAt); active != nil && activeAt == now {
			header = active
		}
		if header == nil || header.Layout.FindCohort(id) == previousIndex {
			continue
		}
		previousIndex = header.Layout.FindCohort(id)
		for _, v := range slices.Backward(r.store.getHistory(previousIndex)) {
			if v.header.Layout.IsLeaf(id) && v.header.Layout.FindCohort(id) == previousIndex && v.State.HasRecords(id) {
				versions = append(versions, v)
			}
		}
	}
	return versions
}

// GetIndexProof returns the best proof of an unsplit topic whose records the replica holds, or of its absence.
// It prefers one that the other replicas have had time to load. The result can be stale, or nil.
func (r *Replica) GetIndexProof(topic record.TopicID) *snapshot.IndexProof {
	// A failed audit removes the forgeries of one source, and an earlier version is usually still complete.
	for range maxAuditCount {
		offered := r.selectOffer(topic)
		if offered == nil {
			break
		}
		if r.auditOffer(offered) {
			return offered.State.Prove(offered.Certificate, epoch.GetRootShard(topic))
		}
	}
	return nil
}

// selectOffer returns the version for GetIndexProof, or nil.
func (r *Replica) selectOffer(topic record.TopicID) *version {
	versions, now := r.listVersions(topic), r.client.Now()
	if len(versions) == 0 {
		return nil
	}
	index := slices.IndexFunc(versions, func(v *version) bool {
		return time.Since(v.loadedAt) >= settlingDelay && v.isComplete(now+follower.MinOfferLifetime.Milliseconds())
	})
	if index < 0 {
		index = max(slices.IndexFunc(versions, func(v *version) bool { return v.isComplete(now) }), 0)
	}
	return versions[index]
}

// GetShard returns the retained records of an unsplit topic that have root.
func (r *Replica) GetShard(topic record.TopicID, root merkle.Hash) (snapshot.Shard, bool) {
	for _, v := range r.listVersions(topic) {
		if shard := v.State.GetShard(epoch.GetRootShard(topic)); shard.Root() == root {
			return shard, true
		}
	}
	return snapshot.Shard{}, false
}
