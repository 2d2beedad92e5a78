// Package follower keeps a verified copy of a whole topic current.
//
// Each round it fetches the root cohort's new certificate and one delta per changed shard, and
// accepts a delta only if it reproduces the certified root. Replicas serve such a copy to other
// peers. A seeker samples from one without any round trip.
package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// versionRetention is the freshness window plus the longest lookup.
	versionRetention = epoch.MaxSnapshotAge*time.Millisecond + fetch.MaxTimeout
	// updateTimeout bounds an incremental update. A first download may take fetch.MaxTimeout.
	updateTimeout = 3 * time.Second
	// timeoutPerRecord extends it for each record that the topic gains or loses: one takes that long at 2 Mbit/s.
	timeoutPerRecord = time.Millisecond
	// refreshTimeout bounds a request for a newer header, which delays the next update.
	refreshTimeout = 2 * time.Second
	// loadsPerSecond bounds the downloads that other peers can request.
	loadsPerSecond = 4
)

// Config configures a Follower.
type Config struct {
	Client *fetch.Client
	Topic  record.TopicID
	// VerifyRecords fills Version.Records. A replica leaves it off, because the certified root
	// already fixes the records and each seeker checks the signatures of those that it returns.
	VerifyRecords bool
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
	config      Config
	cancel      context.CancelFunc
	done        chan struct{}
	loading     *semaphore.Weighted // held while a version is downloaded
	base        *Version            // the result of the latest download, even a failed one; requires loading
	loadLimiter *rate.Limiter
	schedule    pollSchedule
	feeders     atomic.Pointer[[]netip.AddrPort]
	// refreshAt is zero while the latest version is complete. Only runUpdates uses it and refreshBackoff.
	refreshAt      time.Time
	refreshBackoff request.Backoff

	mutex        sync.RWMutex
	versions     []*Version // by ascending quality
	discardCount int
	lastErr      error
	changed      chan struct{}
}

// Start returns a follower that updates itself until Close.
func Start(config Config) *Follower {
	ctx, cancel := context.WithCancel(context.Background())
	f := &Follower{
		config: config, cancel: cancel, done: make(chan struct{}), changed: make(chan struct{}),
		loading: semaphore.NewWeighted(1), loadLimiter: rate.NewLimiter(loadsPerSecond, loadsPerSecond),
		refreshBackoff: request.Backoff{Initial: 2 * time.Second, Max: 20 * time.Second},
	}
	f.schedule.interval = time.Duration(config.Client.Config().Genesis.Parameters.RoundInterval) * time.Millisecond
	go f.runUpdates(ctx)
	return f
}

// Close stops the updates and waits for them. The versions stay readable and become stale.
func (f *Follower) Close() {
	f.cancel()
	<-f.done
}

// Done is closed once the follower has stopped.
func (f *Follower) Done() <-chan struct{} { return f.done }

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

// GetSettledVersion returns the best version that was loaded at least minAge ago and stays complete
// for another minAge, or else the best version. The result is nil before the first version.
func (f *Follower) GetSettledVersion(minAge time.Duration) *Version {
	horizon := f.config.Client.Now() + epoch.ClockAllowance + minAge.Milliseconds()
	if settled := f.findVersion(func(v *Version) bool { return time.Since(v.loadedAt) >= minAge && v.Pin.IsComplete(horizon) }); settled != nil {
		return settled
	}
	return f.GetState().Latest
}

// GetShard returns the retained shard that has root.
func (f *Follower) GetShard(root merkle.Hash) (snapshot.Shard, bool) {
	index := -1
	version := f.findVersion(func(v *Version) bool {
		index = slices.IndexFunc(v.Pin.Shards, func(entry snapshot.ManifestEntry) bool { return entry.Root == root })
		return index >= 0
	})
	if version == nil {
		return snapshot.Shard{}, false
	}
	return version.Shards[index], true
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

// LoadProof adds the version that an untrusted proof certifies. A round can yield several
// certificates, so a seeker may have pinned one that the follower's own polls did not return.
// It costs a certificate check, so the caller limits its rate.
func (f *Follower) LoadProof(ctx context.Context, proof *snapshot.IndexProof) error {
	latest := f.GetState().Latest
	if age := f.config.Client.Now() - proof.Certificate.Checkpoint.Timestamp; latest == nil || age > versionRetention.Milliseconds() {
		return fmt.Errorf("%w: replica is starting, or snapshot age=%d ms is too high", rpc.ErrUnavailable, age)
	}
	if f.holdsProof(proof) {
		return nil
	}
	if !latest.Pin.IsComplete(f.config.Client.Now()) {
		return fmt.Errorf("%w: replica is catching up after an outage", rpc.ErrOverloaded)
	}
	pin, err := f.config.Client.VerifyCached(f.config.Topic, proof)
	if err != nil {
		return err
	}
	if !f.loadLimiter.Allow() {
		return fmt.Errorf("%w: more than %d requested versions per second", rpc.ErrOverloaded, loadsPerSecond)
	}
	return f.loadOnce(ctx, fetch.Bundle{Pin: pin})
}

func (f *Follower) holdsProof(proof *snapshot.IndexProof) bool {
	digest := proof.Certificate.ComputeDigest()
	return f.findVersion(func(v *Version) bool { return v.certificateDigest == digest }) != nil
}

func (f *Follower) runUpdates(ctx context.Context) {
	defer close(f.done)
	for {
		f.discardFutureVersions()
		err := f.runUpdate(ctx)
		f.mutex.Lock()
		f.lastErr = err
		f.mutex.Unlock()
		f.refreshHeaderIfStalled(ctx, err)
		if request.Sleep(ctx, f.schedule.computePollDelay(f.config.Client.Now())) != nil {
			return
		}
		if err != nil {
			f.config.Client.Config().Logger.Debug("topic update failed", "topic", f.config.Topic, "error", err)
		}
	}
}

// discardFutureVersions removes the versions that a backward correction of the clock has left in the future.
// They would outrank every later snapshot until their timestamp.
func (f *Follower) discardFutureVersions() {
	now := f.config.Client.Now()
	isFromFuture := func(v *Version) bool { return v.Pin.IsFromFuture(now) }
	if f.findVersion(isFromFuture) == nil || !f.config.Client.IsClockVerified() {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.versions = slices.DeleteFunc(f.versions, isFromFuture)
	f.discardCount++
	f.notifyChange()
}

// refreshHeaderIfStalled asks for a newer header while updates yield no complete version. Members
// normally supply it, but all of those in the cached one can have left.
func (f *Follower) refreshHeaderIfStalled(ctx context.Context, updateErr error) {
	client := f.config.Client
	if latest := f.GetState().Latest; latest != nil && latest.Pin.IsComplete(client.Now()) {
		f.refreshBackoff.Reset()
		f.refreshAt = time.Time{}
		return
	}
	if rpc.IsOverload(updateErr) || time.Now().Before(f.refreshAt) {
		return
	}
	if !f.refreshAt.IsZero() {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		_ = client.Config().Resolver.Refresh(ctx) // The next update reports its own failure.
	}
	f.refreshAt = time.Now().Add(f.refreshBackoff.NextDelay())
}

// runUpdate asks the feeders, and then a member unless they have supplied a version with time to spare.
// Late rounds therefore cost the members one poll per follower, and a lagging feeder holds nobody back.
func (f *Follower) runUpdate(ctx context.Context) error {
	client := f.config.Client
	if f.loadFromFeeder(ctx) == nil && f.GetState().Latest.Pin.IsComplete(client.Now()+updateTimeout.Milliseconds()) {
		return nil
	}
	pollCtx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	pin, err := client.PollSnapshot(pollCtx, f.config.Topic, cmp.Or(f.GetState().Latest, &Version{}).Pin)
	if err != nil || pin == nil {
		return err
	}
	return f.loadOnce(ctx, fetch.Bundle{Pin: pin})
}

var errNoFeeder = errors.New("no feeder, or no version to update")

func (f *Follower) loadFromFeeder(ctx context.Context) error {
	feeders, latest := f.feeders.Load(), f.GetState().Latest
	if feeders == nil || len(*feeders) == 0 || latest == nil {
		return errNoFeeder
	}
	bundle, err := f.config.Client.FetchBundle(ctx, *feeders, latest.Pin, latest.Shards)
	if err != nil {
		return err
	}
	return f.loadOnce(ctx, bundle)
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

// SetFeeders names other followers of the topic, which the follower then asks before the members.
func (f *Follower) SetFeeders(feeders []netip.AddrPort) { f.feeders.Store(&feeders) }

// WaitForVersion returns the best version once it is newer than timestamp, or nil if ctx ends first.
func (f *Follower) WaitForVersion(ctx context.Context, timestamp int64) *Version {
	for {
		state := f.GetState()
		if state.Latest != nil && state.Latest.Pin.Proof.Certificate.Checkpoint.Timestamp > timestamp {
			return state.Latest
		}
		select {
		case <-state.Changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// loadOnce adds the version of bundle, unless it is held already.
func (f *Follower) loadOnce(ctx context.Context, bundle fetch.Bundle) error {
	pin := bundle.Pin
	if err := f.loading.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.loading.Release(1)
	if f.holdsProof(pin.Proof) {
		return nil
	}
	pinnedAt := f.config.Client.Now()
	ctx, cancel := context.WithTimeout(ctx, f.computeLoadTimeout(pin))
	defer cancel()
	version, err := loadShards(ctx, f.config.Client, bundle, f.base, fetch.SourceMembers)
	f.base = version
	if err == nil && f.config.VerifyRecords {
		err = version.VerifyRecords(f.GetState().Latest)
	}
	if err == nil {
		version.certificateDigest = pin.Proof.Certificate.ComputeDigest()
		f.addVersion(version)
		f.schedule.recordCertificate(pin.Proof.Certificate.Checkpoint.Timestamp, pinnedAt)
	}
	return err
}

func (f *Follower) addVersion(version *Version) {
	now := f.config.Client.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.versions = slices.DeleteFunc(f.versions, func(v *Version) bool { return time.Since(v.loadedAt) > versionRetention })
	f.versions = append(f.versions, version)
	slices.SortStableFunc(f.versions, func(a, b *Version) int { return f.config.Client.CompareProofs(a.Pin.Proof, b.Pin.Proof, now) })
	f.notifyChange()
}

// notifyChange requires f.mutex.
func (f *Follower) notifyChange() {
	close(f.changed)
	f.changed = make(chan struct{})
}
