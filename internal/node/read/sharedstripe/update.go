package sharedstripe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/follower"
)

const (
	// rootCount replicas of a list poll the members, and verify every certificate. They are the parents of the other roots of follower.Placement.
	rootCount = 4
	// headerTimeout bounds a request for a newer header.
	headerTimeout = 2 * time.Second
)

var errNoUpdate = fmt.Errorf("%w: the bundle has no usable update", rpc.ErrUnavailable)

// listParents returns the possible parents in random order, starting with preferred if it is one. A root has none.
func (r *Replica) listParents(preferred netip.AddrPort) []netip.AddrPort {
	placement := r.placement.Load()
	if parents := placement.ListParents(preferred); len(parents) > 0 || placement.Index < rootCount {
		return parents
	}
	roots := resolver.SampleAddresses(placement.Replicas[:rootCount], rootCount)
	if index := slices.Index(roots, preferred); index > 0 {
		roots[0], roots[index] = preferred, roots[0]
	}
	return roots
}

// IsChild reports whether the tree entitles the peer at address to the replica's updates.
func (r *Replica) IsChild(address netip.AddrPort) bool { return r.placement.Load().IsChild(address) }

func (r *Replica) runUpdates(ctx context.Context) {
	for ctx.Err() == nil {
		header, err := r.cache.ResolveActiveHeader(ctx)
		if err != nil {
			r.client.Config().Logger.Debug("shared stripe update failed", "list", r.list, "error", err)
			_ = request.Sleep(ctx, request.AddJitter(follower.VersionRetention/8)) // The loop condition handles cancellation.
			continue
		}
		indexes := r.listCohorts(header)
		r.discardObsoleteVersions(indexes)
		if parents := r.listParents(r.parent); len(parents) == 0 {
			r.runRootRound(ctx, indexes)
		} else {
			r.runChildRound(ctx, parents, indexes)
		}
		r.startWorkers()
		r.recordCount.Store(r.store.countRecords(indexes))
		if !r.IsReady() && r.store.isLoaded(indexes) {
			r.isReady.Store(true)
		}
		if r.IsReady() {
			stalled := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return !r.isOverdue(index, epoch.MaxSnapshotAge*time.Millisecond) })
			r.stalledShare.Store(new(float64(len(stalled)) / float64(len(indexes))))
		}
	}
}

// discardObsoleteVersions removes the old versions of cohorts that are not among indexes, and those that a backward
// correction of the clock has left in the future. The latter would outrank every later certificate.
func (r *Replica) discardObsoleteVersions(indexes []int) {
	isFromFuture := func(v *version) bool { return v.getTimestamp() > r.client.Now()+2*epoch.ClockAllowance }
	for index := range r.store.histories {
		switch latest := r.store.getLatest(index); {
		case latest == nil:
		case !slices.Contains(indexes, index) && time.Since(latest.loadedAt) > versionRetention:
			r.store.removeVersions(index, func(*version) bool { return true })
		case isFromFuture(latest) && r.client.IsClockVerified():
			r.store.removeVersions(index, isFromFuture)
		}
	}
}

// runChildRound loads one bundle. It polls the members of each cohort that the parents leave without a fresh version.
func (r *Replica) runChildRound(ctx context.Context, parents []netip.AddrPort, indexes []int) {
	startedAt := time.Now()
	isTruncated, err := r.fetchBundle(ctx, parents, indexes)
	r.announceVersions()
	for continuedAt := time.Now(); err == nil && isTruncated && time.Since(continuedAt) < r.interval/2; r.announceVersions() {
		isTruncated, err = r.fetchBundle(ctx, r.listParents(r.parent), indexes)
	}
	// The usual age at the arrival of a bundle is below one round, and one missed round is harmless.
	maxAge := min(3*r.interval, epoch.MaxSnapshotAge*time.Millisecond-follower.MinOfferLifetime-r.interval)
	for _, index := range indexes {
		if r.isOverdue(index, maxAge) && (err != nil || r.IsReady() || time.Since(r.startedAt) > fetch.BundleHoldTime) {
			r.startFallbackPoll(index)
		}
	}
	if err != nil {
		_ = request.Sleep(ctx, request.AddJitter(r.interval/2)-time.Since(startedAt)) // The caller handles cancellation.
	}
}

// isOverdue reports whether cohortIndex lacks a complete version of at most maxAge.
func (r *Replica) isOverdue(cohortIndex int, maxAge time.Duration) bool {
	now := r.client.Now()
	return !slices.ContainsFunc(r.store.getHistory(cohortIndex), func(v *version) bool {
		return v.Certificate.IsComplete() && now-v.getTimestamp() <= maxAge.Milliseconds()
	})
}

// fetchBundle asks parents, in their order, for later versions of the cohorts with indexes.
func (r *Replica) fetchBundle(ctx context.Context, parents []netip.AddrPort, indexes []int) (isTruncated bool, err error) {
	query := &message.StateBundleRequest{List: r.list}
	for _, index := range indexes {
		query.Known = append(query.Known, r.store.describeState(index))
	}
	ctx, cancel := context.WithTimeout(ctx, fetch.BundleHoldTime)
	defer cancel()
	r.parent = netip.AddrPort{}
	err = fetch.QueryParents(ctx, r.client, rpc.FetchStateBundle, parents, query, func(parent netip.AddrPort, bundle *message.StateBundle) error {
		r.fetchHeaders(parent, bundle.Generation)
		isFaultless, err := r.acceptBundle(parent, bundle, indexes)
		if isTruncated = bundle.IsTruncated; err == nil && isFaultless && (!bundle.IsFull || isTruncated) {
			r.parent = parent
		}
		return err
	})
	return isTruncated, err
}

// fetchHeaders asks source for its headers in the background, if it claims a later generation than the latest cached one.
func (r *Replica) fetchHeaders(source netip.AddrPort, generation uint64) {
	if generation <= r.cache.GetLatestGeneration() || !r.isFetchingHeaders.CompareAndSwap(false, true) {
		return
	}
	r.goroutines.Go(func() {
		defer r.isFetchingHeaders.Store(false)
		ctx, cancel := context.WithTimeout(r.ctx, headerTimeout)
		defer cancel()
		r.cache.PollPeer(ctx, source)
	})
}

// acceptBundle adds the versions of bundle, and verifies a random one of them unless it has just done so. It fails unless it has added any.
// isFaultless is set if parent has omitted nothing that the replica needs.
func (r *Replica) acceptBundle(parent netip.AddrPort, bundle *message.StateBundle, indexes []int) (isFaultless bool, _ error) {
	isPending := map[int]bool{}
	for _, index := range indexes {
		isPending[index] = true
	}
	updates := bundle.Updates
	rand.Shuffle(len(updates), func(i, j int) { updates[i], updates[j] = updates[j], updates[i] })
	isFaultless, addedCount := true, 0
	var firstErr error
	for i := range updates {
		certificate := updates[i].Certificate
		if certificate == nil || !isPending[certificate.Checkpoint.Cohort.Index] {
			return false, request.MarkInvalid(errors.New("the bundle has an update that was not requested"))
		}
		index := certificate.Checkpoint.Cohort.Index
		isPending[index] = false
		if latest := r.store.getLatest(index); latest != nil && latest.getTimestamp() >= certificate.Checkpoint.Timestamp {
			continue
		}
		isSampled := time.Since(r.sampledAt) > r.interval*2/3
		omittedCount, err := r.acceptUpdate(parent, &updates[i], isSampled)
		if isSampled && err == nil {
			r.sampledAt = time.Now()
		}
		if errors.Is(err, errForged) {
			r.forgedAt.Store(new(time.Now()))
			r.discardForgeries(parent, nil)
			return false, err
		}
		if firstErr, isFaultless = cmp.Or(firstErr, err), isFaultless && err == nil && omittedCount == 0; err == nil {
			addedCount++
		}
	}
	if addedCount == 0 {
		return false, cmp.Or(firstErr, errNoUpdate)
	}
	return isFaultless, nil
}
