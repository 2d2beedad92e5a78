// Package follower keeps a verified copy of a whole topic current.
//
// Each round it obtains the root cohort's new certificate and one delta per changed shard, and accepts
// a delta only if it reproduces the certified root. Replicas serve such a copy to other peers, and pass
// each round on along a tree; see [Placement]. A seeker samples from one without any round trip.
package follower

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
)

const (
	// VersionRetention is the freshness window plus the longest lookup.
	VersionRetention = epoch.MaxSnapshotAge*time.Millisecond + fetch.MaxTimeout
	// updateTimeout bounds an incremental update. A first download may take fetch.MaxTimeout.
	updateTimeout = 3 * time.Second
	// timeoutPerRecord extends it for each record that the topic gains or loses: one takes that long at 2 Mbit/s.
	timeoutPerRecord = time.Millisecond
	// parentGraceTime covers the way of a snapshot from the members through the tree.
	parentGraceTime = 1200 * time.Millisecond
	// While the members are as late as its parents, a child compares them at most maxParentCheckRoundCount rounds apart.
	maxParentCheckRoundCount = 8
	// MinOfferLifetime is the time for which an offered version must stay complete, unless it is the latest.
	MinOfferLifetime = 2100 * time.Millisecond
	// Seekers can make a replica load requestedShardsPerSecond, and requestedShardBurst at once.
	requestedShardsPerSecond, requestedShardBurst = 4, 16
	// maxRequestedGrowth bounds the change in population of a version that a seeker requests. A larger one would time out.
	maxRequestedGrowth = 500
)

// Config configures a Follower.
type Config struct {
	Client *fetch.Client
	Topic  record.TopicID
	// VerifyRecords fills Version.Records. A replica leaves it off, because the certified root
	// already fixes the records and each seeker checks the signatures of those that it returns.
	VerifyRecords bool
	// Placement is set for a replica. A follower without one asks only members.
	Placement *Placement
}

// State is what a follower holds at one moment.
type State struct {
	// Latest is the best version, which may be stale or incomplete, or nil.
	Latest *Version
	// Err is the failure of the last update, or nil.
	Err error
	// DiscardCount grows when versions from the future are discarded. Latest can then return to an earlier timestamp, or to nil.
	DiscardCount int
	// Changed is closed when Latest may have changed.
	Changed <-chan struct{}
}

// Follower is safe for concurrent use.
type Follower struct {
	config         Config
	startedAt      time.Time
	ctx            context.Context
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup
	loading        *semaphore.Weighted     // held while a version is downloaded
	base           atomic.Pointer[Version] // the result of the latest download, even a failed one
	stallCount     int                     // consecutive updates that limitStall has ended; guarded by loading
	requestedLoad  *semaphore.Weighted     // held by LoadProof
	loadLimiter    *rate.Limiter
	schedule       pollSchedule
	requestedTrees *lru.Cache[merkle.Hash, *snapshot.ShardTree]
	placement      atomic.Pointer[Placement]
	downloads      downloadTable
	// hasParent is set while bundles arrive, and parent is asked first for the next. Only runUpdates uses them.
	hasParent bool
	parent    netip.AddrPort
	// isOrphan is set if the last update had possible parents, and found none.
	isOrphan atomic.Bool
	// refreshAt is zero while the latest version is complete. Only runUpdates uses it and refreshBackoff.
	refreshAt      time.Time
	refreshBackoff request.Backoff
	// replaceOutdatedBundle suspects no parent before parentCheckAt. Only runUpdates uses it and parentCheckBackoff.
	parentCheckAt      time.Time
	parentCheckBackoff request.Backoff

	mutex    sync.RWMutex
	versions []*Version // by ascending quality
	// shards holds the trees of versions and of unfinished updates, by their root.
	shards       map[merkle.Hash]timedShard
	announced    *announcement
	discardCount int
	lastErr      error
	changed      chan struct{}
}

type timedShard struct {
	snapshot.Shard
	usedAt time.Time
}

// Start returns a follower that updates itself until Close.
func Start(config Config) *Follower {
	ctx, cancel := context.WithCancel(context.Background())
	f := &Follower{
		config: config, startedAt: time.Now(), ctx: ctx, cancel: cancel, changed: make(chan struct{}), shards: map[merkle.Hash]timedShard{}, announced: newAnnouncement(nil, nil),
		loading: semaphore.NewWeighted(1), requestedLoad: semaphore.NewWeighted(1),
		refreshBackoff: request.Backoff{Initial: 2 * time.Second, Max: 20 * time.Second},
	}
	f.schedule.interval = time.Duration(config.Client.Config().Genesis.Parameters.RoundInterval) * time.Millisecond
	f.parentCheckBackoff = request.Backoff{Initial: 2 * f.schedule.interval, Max: maxParentCheckRoundCount * f.schedule.interval}
	f.loadLimiter = rate.NewLimiter(requestedShardsPerSecond, requestedShardBurst)
	f.requestedTrees, _ = lru.New[merkle.Hash, *snapshot.ShardTree](maxRequestedTreeCount) // fails only for a size below 1
	f.downloads.shards, f.downloads.progressAt = map[epoch.Prefix]shardDownload{}, f.startedAt
	f.placement.Store(config.Placement)
	f.goroutines.Go(func() { f.runUpdates(ctx) })
	return f
}

// Close stops the updates and waits for them. The versions stay readable and become stale.
func (f *Follower) Close() {
	f.cancel()
	f.goroutines.Wait()
}

// Done is closed by Close.
func (f *Follower) Done() <-chan struct{} { return f.ctx.Done() }

// SetPlacement replaces Config.Placement by one whose Stripe overlaps the current one. While the follower downloads
// the added shards of a wider stripe, it continues to add versions of the former one.
func (f *Follower) SetPlacement(placement *Placement) { f.placement.Store(placement) }

// GetIndex returns Placement.Index of a replica.
func (f *Follower) GetIndex() int { return f.placement.Load().Index }

// ListMissingParents returns the possible parents of a replica whose last update came from the members instead.
func (f *Follower) ListMissingParents() []netip.AddrPort {
	if !f.isOrphan.Load() {
		return nil
	}
	return f.placement.Load().ListParents(netip.AddrPort{})
}

// GetState returns the current state.
func (f *Follower) GetState() State {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	state := State{Err: f.lastErr, DiscardCount: f.discardCount, Changed: f.changed}
	if len(f.versions) > 0 {
		state.Latest = f.versions[len(f.versions)-1]
	}
	return state
}

// GetSettledVersion returns the best version that was loaded at least minAge ago. It ends its search at a version that does not stay
// complete for MinOfferLifetime, and returns the one before it, or else the best version. The result is nil before the first version.
func (f *Follower) GetSettledVersion(minAge time.Duration) (settled *Version) {
	horizon := f.config.Client.Now() + MinOfferLifetime.Milliseconds()
	f.findVersion(func(v *Version) bool {
		isLasting := v.Pin.IsComplete(horizon)
		if isLasting || settled == nil {
			settled = v
		}
		return !isLasting || time.Since(v.loadedAt) >= minAge
	})
	return settled
}

// GetShard returns the retained shard that has root.
func (f *Follower) GetShard(root merkle.Hash) (snapshot.Shard, bool) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	held, isHeld := f.shards[root]
	return held.Shard, isHeld
}

func (f *Follower) findVersion(matches func(*Version) bool) *Version {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	for _, version := range slices.Backward(f.versions) {
		if matches(version) {
			return version
		}
	}
	return nil
}

// LoadProof adds the shards that an untrusted proof certifies. A round can yield several
// certificates, so a seeker may have pinned one that the follower's own polls did not return.
// The members supply them, so only direct replicas do this, and at a bounded rate.
func (f *Follower) LoadProof(ctx context.Context, proof *snapshot.IndexProof) error {
	client, latest := f.config.Client, f.GetState().Latest
	isRecent := client.Now()-proof.Certificate.Checkpoint.Timestamp <= VersionRetention.Milliseconds()
	if latest == nil || !isRecent || time.Since(latest.loadedAt) > epoch.MaxSnapshotAge*time.Millisecond || !f.placement.Load().isDirect() || f.requestedLoad.Acquire(ctx, 1) != nil {
		return errNotLoaded
	}
	defer f.requestedLoad.Release(1)
	if f.countMissingShards(proof) == 0 && (proof.Summary.Tree == nil || f.FindShardTree(proof.Summary.Tree.Root()) != nil) {
		return nil
	}
	pin, err := client.VerifyCached(f.config.Topic, proof)
	if err != nil {
		return err
	}
	if growth := pin.CountRecords() - latest.Pin.CountRecords(); max(growth, -growth) > maxRequestedGrowth {
		return errNotLoaded
	}
	if pin, err = f.attachHashes(ctx, pin); err != nil {
		return err
	}
	if !f.loadLimiter.AllowN(time.Now(), min(f.countMissingShards(pin.Proof), requestedShardBurst)) {
		return errNotLoaded
	}
	version := newVersion(pin, latest)
	outdated, _ := f.planUpdate(version, fetch.Bundle{})
	return version.fetchShards(ctx, client, outdated, fetch.SourceMembers, nil, func(_, shard snapshot.Shard) {
		f.applyChange(func() { f.addShards(shard) })
	})
}

// countMissingShards returns the number of proof's shards that the follower lacks, or whose root proof omits, within its stripe.
func (f *Follower) countMissingShards(proof *snapshot.IndexProof) (count int) {
	for _, entry := range proof.ListEntries() {
		if _, isHeld := f.GetShard(entry.Root); !isHeld && entry.Root != (merkle.Hash{}) && f.placement.Load().getStripe().OverlapsShard(entry.Prefix) {
			count++
		}
	}
	return count
}

var errNotLoaded = fmt.Errorf("%w: the replica does not load other versions now", rpc.ErrUnavailable)

// applyChange runs change under f.mutex, and wakes those who wait for the follower.
func (f *Follower) applyChange(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
	close(f.changed)
	f.changed = make(chan struct{})
}

// addShards requires f.mutex.
func (f *Follower) addShards(shards ...snapshot.Shard) {
	now := time.Now()
	for _, shard := range shards {
		if shard.Len() > 0 {
			f.shards[shard.Root()] = timedShard{shard, now}
		}
	}
}

// announceSnapshot offers next to the children, unless they are offered a better snapshot. It requires f.mutex.
func (f *Follower) announceSnapshot(next *announcement) {
	if f.announced.pin == nil || f.config.Client.CompareProofs(next.pin.Proof, f.announced.pin.Proof, f.config.Client.Now()) > 0 {
		f.announced = next
	}
}

// addVersion requires f.mutex.
func (f *Follower) addVersion(version *Version) {
	now := f.config.Client.Now()
	version.loadedAt = time.Now()
	f.addShards(version.Shards...)
	f.versions = slices.DeleteFunc(f.versions, func(v *Version) bool { return version.loadedAt.Sub(v.loadedAt) > VersionRetention })
	f.versions = append(f.versions, version)
	slices.SortStableFunc(f.versions, func(a, b *Version) int { return f.config.Client.CompareProofs(a.Pin.Proof, b.Pin.Proof, now) })
}

// removeOldShards keeps the shards of the best version, however old. It requires f.mutex.
func (f *Follower) removeOldShards() {
	if len(f.versions) > 0 {
		f.addShards(f.versions[len(f.versions)-1].Shards...)
	}
	cutoff := time.Now().Add(-VersionRetention)
	maps.DeleteFunc(f.shards, func(_ merkle.Hash, held timedShard) bool { return held.usedAt.Before(cutoff) })
}
