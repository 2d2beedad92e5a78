package follower

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/read/fetch"
)

func (f *Follower) runUpdates(ctx context.Context) {
	client := f.config.Client
	for ctx.Err() == nil {
		f.discardFutureVersions()
		startedAt := time.Now()
		parents := f.placement.Load().ListParents(f.parent)
		err := f.runUpdate(ctx, parents)
		f.isOrphan.Store(len(parents) > 0 && !f.hasParent)
		f.mutex.Lock()
		f.lastErr = err
		f.removeOldShards()
		f.mutex.Unlock()
		f.refreshHeaderIfStalled(ctx, err)
		if err != nil {
			client.Config().Logger.Debug("topic update failed", "topic", f.config.Topic, "error", err)
		}
		var delay time.Duration
		if len(parents) == 0 {
			delay = f.schedule.computePollDelay(client.Now())
		} else if !f.hasParent {
			delay = request.AddJitter(f.schedule.interval) - time.Since(startedAt)
		}
		_ = request.Sleep(ctx, delay) // The loop condition handles cancellation.
	}
}

// runUpdate loads the next snapshot. A late round must not send the whole tree to the members, so a child
// uses a member's snapshot only if its parents still lack it after parentGraceTime, or have failed before.
func (f *Follower) runUpdate(ctx context.Context, parents []netip.AddrPort) error {
	hadParent := f.hasParent
	if bundle := f.fetchBundle(ctx, parents, fetch.BundleHoldTime); f.hasParent {
		return f.loadVersion(ctx, f.replaceOutdatedBundle(ctx, bundle))
	}
	pin, err := f.pollMember(ctx, f.getCurrentPin())
	if pin == nil {
		f.hasParent = hadParent && request.Sleep(ctx, f.schedule.interval/4) == nil
		return err
	}
	if hadParent {
		if bundle := f.fetchBundle(ctx, parents, parentGraceTime); f.hasParent {
			return f.loadVersion(ctx, bundle)
		}
	}
	return f.loadVersion(ctx, fetch.Bundle{Pin: pin})
}

// replaceOutdatedBundle returns bundle unless it is about to turn stale. A parent may then be passing on old snapshots,
// so the follower asks the others next. In case they all do, it takes a much newer snapshot from a member.
// If there is none, the cohorts are late. All replicas notice that at once, so they repeat those steps with backoff.
func (f *Follower) replaceOutdatedBundle(ctx context.Context, bundle fetch.Bundle) fetch.Bundle {
	const minLeadInRounds = 2
	if bundle.Pin.IsComplete(f.config.Client.Now() + updateTimeout.Milliseconds()) {
		f.parentCheckBackoff.Reset()
		f.parentCheckAt = time.Time{}
		return bundle
	}
	if time.Now().Before(f.parentCheckAt) {
		return bundle
	}
	f.parent, f.parentCheckAt = netip.AddrPort{}, time.Now().Add(f.parentCheckBackoff.NextDelay())
	minTimestamp := bundle.Pin.Proof.Certificate.Checkpoint.Timestamp + minLeadInRounds*f.schedule.interval.Milliseconds()
	if f.config.Client.Now() < minTimestamp {
		return bundle
	}
	if pin, _ := f.pollMember(ctx, bundle.Pin); pin != nil && pin.Proof.Certificate.Checkpoint.Timestamp >= minTimestamp { // Without one, bundle remains.
		f.parentCheckBackoff.Reset()
		f.parentCheckAt = time.Time{}
		return fetch.Bundle{Pin: pin}
	}
	return bundle
}

// fetchBundle sets f.hasParent to whether its result is valid.
func (f *Follower) fetchBundle(ctx context.Context, parents []netip.AddrPort, timeout time.Duration) (bundle fetch.Bundle) {
	if f.hasParent = false; len(parents) == 0 {
		return bundle
	}
	var baseRoots []merkle.Hash
	base := cmp.Or(f.base.Load(), &Version{})
	bases := slices.Clone(base.bases)
	f.downloads.completeBases(base.Pin, bases)
	for i := range bases {
		baseRoots = append(baseRoots, bases[i].Root())
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	bundle, err := f.config.Client.FetchBundle(ctx, parents, f.config.Topic, f.getBasePin(), baseRoots)
	if f.parent, f.hasParent = bundle.Parent, err == nil; err != nil || bundle.IsParentFull {
		f.parent = netip.AddrPort{}
	}
	return bundle
}

// getBasePin returns the snapshot of the latest update, even a failed one. It is nil if there is none, or if that is in the future.
func (f *Follower) getBasePin() *fetch.Pin {
	if base := f.base.Load(); base != nil && !base.Pin.IsFromFuture(f.config.Client.Now()) {
		return base.Pin
	}
	return nil
}

// getCurrentPin returns the best snapshot that the follower holds or, as a new replica, downloads. It can be nil.
func (f *Follower) getCurrentPin() *fetch.Pin {
	if f.downloads.isRunning() {
		return f.getBasePin()
	}
	return cmp.Or(f.GetState().Latest, &Version{}).Pin
}

func (f *Follower) pollMember(ctx context.Context, current *fetch.Pin) (*fetch.Pin, error) {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	return f.config.Client.PollSnapshot(ctx, f.config.Topic, current)
}

// computeLoadTimeout returns the time after which the download of pin is abandoned for a later snapshot.
// A lying coordinator can certify one that few members hold.
func (f *Follower) computeLoadTimeout(pin *fetch.Pin) time.Duration {
	latest := f.GetState().Latest
	if latest == nil || !latest.Pin.IsComplete(f.config.Client.Now()) {
		return fetch.MaxTimeout
	}
	growth := pin.CountRecords() - latest.Pin.CountRecords()
	return min(updateTimeout+time.Duration(max(growth, -growth))*timeoutPerRecord, fetch.MaxTimeout)
}

// selectDeltaParents returns the parents to ask for the deltas that bundle lacks. Parents cannot pass a large
// change on to all of their children in time, so the members help as many replicas as they can.
func (f *Follower) selectDeltaParents(bundle fetch.Bundle, minChangeCount int) []netip.AddrPort {
	placement := f.placement.Load()
	if !bundle.Parent.IsValid() || bundle.IsTruncated && placement.sharesMembers(bundle.Pin, minChangeCount) {
		return nil
	}
	if bundle.IsParentFull && len(bundle.Pages) == 0 {
		return slices.DeleteFunc(placement.ListParents(netip.AddrPort{}), func(parent netip.AddrPort) bool { return parent == bundle.Parent })
	}
	return placement.ListParents(bundle.Parent)
}

// loadVersion adds the version of bundle. A new replica leaves the shards that it
// lacks to runDownloads, and updates only the others.
func (f *Follower) loadVersion(ctx context.Context, bundle fetch.Bundle) error {
	if err := f.loading.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.loading.Release(1)
	pin, pinnedAt, base := bundle.Pin, f.config.Client.Now(), f.base.Load()
	version := newVersion(pin, base)
	version.isReplica = f.config.Placement != nil
	next := newAnnouncement(pin, slices.Clone(version.bases))
	outdated, missing := f.planUpdate(version, bundle)
	var err error
	if len(outdated)+len(missing) > 0 {
		err = f.fetchDeltas(ctx, version, outdated, bundle, next)
	}
	if len(outdated) > 0 && bundle.Parent.IsValid() && len(missing) == 0 && (!bundle.IsTruncated || err != nil || next.fitsBundle(version.Shards)) {
		f.parent = netip.AddrPort{} // A parent that lacks the base has to guess, so it is not proven faulty.
	}
	if basePin := f.getBasePin(); basePin == nil || f.config.Client.CompareProofs(pin.Proof, basePin.Proof, pinnedAt) >= 0 {
		f.base.Store(version)
	}
	f.downloads.setMissing(pin, missing)
	f.startDownloads()
	if err == nil && f.config.VerifyRecords {
		err = version.VerifyRecords(f.GetState().Latest)
	}
	if err != nil {
		return err
	}
	f.schedule.recordCertificate(pin.Proof.Certificate.Checkpoint.Timestamp, pinnedAt)
	if len(missing) == 0 || f.GetState().Latest != nil && version.stripe != f.placement.Load().getStripe() {
		f.applyChange(func() {
			f.addVersion(version)
			f.announceSnapshot(next)
		})
	}
	return nil
}

// planUpdate adds the shards of bundle and the finished downloads to version. It returns the indexes of the
// stripe's shards that need a delta, and of those that need a download.
func (f *Follower) planUpdate(version *Version, bundle fetch.Bundle) (outdated, missing []int) {
	f.downloads.completeBases(version.Pin, version.bases)
	version.stripe = f.placement.Load().getStripe()
	for i, base := range version.bases {
		if !version.stripe.OverlapsShard(version.Pin.Shards[i].Prefix) {
			version.bases[i] = fetch.Base{}
			continue
		}
		root := version.Pin.Shards[i].Root
		shard, isHeld := f.GetShard(root)
		if !isHeld && i < len(bundle.Pages) && bundle.Pages[i] != nil && !bundle.Pages[i].IsOversized() {
			shard, _ = base.ApplyDelta(&f.config.Client.Config().Genesis.Parameters, base.JoinPages(bundle.Pages[i:i+1])) // A failure yields another root.
		}
		if shard.Len() > 0 && shard.Root() == root {
			version.bases[i].Shard = shard
		}
	}
	latest := f.GetState().Latest
	for _, i := range version.listOutdated() {
		switch prefix := version.Pin.Shards[i].Prefix; {
		case !version.stripe.OverlapsShard(prefix):
		case f.config.Placement != nil && version.bases[i].Len() == 0 && (latest == nil || !latest.stripe.OverlapsShard(prefix)):
			missing = append(missing, i)
		default:
			outdated = append(outdated, i)
		}
	}
	if len(missing) > 0 && latest != nil { // The stripe has widened.
		version.stripe = latest.stripe
	}
	return outdated, missing
}

// fetchDeltas completes the shards of version at indexes, and serves each as soon as it has it. Once the deltas
// exceed a bundle it announces next, so that all levels of the tree fetch the rest at the same time.
func (f *Follower) fetchDeltas(ctx context.Context, version *Version, indexes []int, bundle fetch.Bundle, next *announcement) error {
	ctx, cancel := context.WithTimeout(ctx, f.computeLoadTimeout(version.Pin))
	defer cancel()
	ctx, reportProgress, release := f.limitStall(ctx, version, indexes)
	defer release()
	f.applyChange(func() {
		for _, base := range next.bases { // After a split or a merge, the children start from these, and no version has them.
			f.addShards(base.Shard)
		}
		if f.addShards(version.Shards...); bundle.IsTruncated && len(version.Shards) > 1 {
			f.announceSnapshot(next)
		}
	})
	totalLength := 0
	return version.fetchShards(ctx, f.config.Client, indexes, fetch.SourceMembers, f.selectDeltaParents(bundle, version.countMinChanges(indexes)), func(base, shard snapshot.Shard) {
		if reportProgress(); f.config.Placement == nil {
			return
		}
		length := next.getPage(base, shard).ComputeLength()
		f.applyChange(func() {
			f.addShards(shard)
			if totalLength += length; totalLength > MaxBundleLength {
				f.announceSnapshot(next)
			}
		})
	})
}
