package sharedstripe

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/node/read/follower"
)

const (
	// certificateLength is the approximate size of an encoded certificate, in bytes.
	certificateLength = 280
	// maxPagesLength bounds the record deltas of one update, in bytes. Its client fetches the others by topic.
	maxPagesLength = follower.MaxBundleLength * 3 / 4
	// A child is entitled to maxBundlesPerRound bundles outside its share as a host.
	maxBundlesPerRound = 3
	maxChildCount      = 128
	// repairWait is how long a version that lacks records is withheld from the children, which would all have to fetch them.
	repairWait = time.Second
)

// announcement is the set of versions that a replica passes on to its children.
type announcement struct {
	// timestamps holds that of each cohort index's newest version.
	timestamps [epoch.MaxCohortCount]int64
	// replaced is closed by the next announcement.
	replaced chan struct{}
}

func newAnnouncement() *announcement { return &announcement{replaced: make(chan struct{})} }

// announcer holds the current announcement, and the children.
type announcer struct {
	current atomic.Pointer[announcement]
	// updates holds the last update that was built for each cohort index.
	updates     [epoch.MaxCohortCount]atomic.Pointer[builtUpdate]
	bundleQuota *limit.Keyed[netip.AddrPort]

	mutex sync.Mutex
	// sent lists the bundles of the last round to children, oldest first.
	sent []sentBundle
}

type sentBundle struct {
	child  netip.AddrPort
	length int
	sentAt time.Time
}

// announceVersions passes on the latest versions, except for those whose records are about to arrive.
func (r *Replica) announceVersions() {
	r.announcer.mutex.Lock()
	defer r.announcer.mutex.Unlock()
	previous, next, isRepaired := r.announcer.current.Load(), newAnnouncement(), r.store.listRepairedCohorts(repairWait)
	for index := range next.timestamps {
		if latest := r.store.getLatest(index); isRepaired[index] {
			next.timestamps[index] = previous.timestamps[index]
		} else if latest != nil {
			next.timestamps[index] = latest.getTimestamp()
		}
	}
	if next.timestamps != previous.timestamps {
		r.announcer.current.Store(next)
		close(previous.replaced)
	}
}

// addBundle records sent, and returns the number of children within window and the bytes that sent.child has received in it.
func (a *announcer) addBundle(sent sentBundle, window time.Duration) (childCount, length int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sent = append(slices.DeleteFunc(a.sent, func(earlier sentBundle) bool { return time.Since(earlier.sentAt) >= window }), sent)
	isChild := map[netip.AddrPort]bool{}
	for _, recent := range a.sent {
		if isChild[recent.child] = true; recent.child == sent.child {
			length += recent.length
		}
	}
	return len(isChild), length
}

// AllowBundle reports whether child is entitled to one more bundle outside its share as a host.
func (r *Replica) AllowBundle(child netip.AddrPort) bool {
	return r.announcer.bundleQuota.Allow(child, 1)
}

// BuildBundle waits until ctx ends for later versions than the client's. It returns as many as fit one datagram message,
// but at least one, and their length in bytes. The client asks again for the others.
func (r *Replica) BuildBundle(ctx context.Context, client netip.AddrPort, request *message.StateBundleRequest) (bundle *message.StateBundle, length int) {
	bundle = &message.StateBundle{}
	for ctx.Err() == nil {
		current := r.announcer.current.Load()
		if length = r.addUpdates(bundle, current, request.Known); len(bundle.Updates) > 0 {
			break
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
		}
	}
	bundle.Generation = r.cache.GetLatestGeneration()
	if r.IsChild(client) {
		childCount, roundLength := r.announcer.addBundle(sentBundle{client, length, time.Now()}, r.interval*3/4)
		bundle.IsFull = !follower.HasRoomForChildren(r.client, childCount, roundLength)
	}
	return bundle, length
}

// addUpdates adds to bundle those of current that follow knownStates, and returns their length in bytes.
func (r *Replica) addUpdates(bundle *message.StateBundle, current *announcement, knownStates []message.KnownState) (totalLength int) {
	var isAnswered [epoch.MaxCohortCount]bool
	for _, known := range knownStates {
		timestamp := current.timestamps[known.Index]
		if isAnswered[known.Index] || timestamp <= known.Timestamp {
			continue
		}
		isAnswered[known.Index] = true
		var states []snapshot.CertifiedState
		var newest *version
		for _, v := range r.store.getHistory(int(known.Index)) {
			if v.getTimestamp() <= timestamp {
				states, newest = append(states, v.CertifiedState), v
			}
		}
		if newest == nil || newest.getTimestamp() <= known.Timestamp {
			continue
		}
		update := r.announcer.getUpdate(newest, selectBase(states, known))
		if bundle.IsTruncated = len(bundle.Updates) > 0 && totalLength+update.length > follower.MaxBundleLength; bundle.IsTruncated {
			break
		}
		bundle.Updates, totalLength = append(bundle.Updates, update.StateUpdate), totalLength+update.length
	}
	return totalLength
}

// BuildMemberUpdates answers a poll from states, which a member retains of one cohort under layout, oldest first. It prefers the latest
// state that is complete at now, because a lying coordinator can certify a needlessly incomplete one. length is in bytes.
func BuildMemberUpdates(states []snapshot.CertifiedState, layout *epoch.Layout, known message.KnownState, now int64) (_ []message.StateUpdate, length int) {
	if len(states) == 0 {
		return nil, 0
	}
	best := states[len(states)-1]
	for _, state := range slices.Backward(states) {
		if isComplete(state.Certificate, now) {
			best = state
			break
		}
	}
	if best.Certificate.Checkpoint.Timestamp <= known.Timestamp {
		return nil, 0
	}
	update := buildUpdate(best, selectBase(states, known), layout)
	return []message.StateUpdate{update.StateUpdate}, update.length
}

// selectBase returns the element of states that known names. Otherwise it takes the last earlier one, because the changes
// since then nearly always include the client's own. It returns nil if the client needs the whole index.
func selectBase(states []snapshot.CertifiedState, known message.KnownState) *snapshot.State {
	index := slices.IndexFunc(states, func(state snapshot.CertifiedState) bool { return getRootPrefix(state.State.Root()) == known.RootPrefix })
	if index < 0 {
		index = slices.IndexFunc(states, func(state snapshot.CertifiedState) bool {
			return state.Certificate.Checkpoint.Timestamp >= known.Timestamp
		}) - 1
	}
	if index < 0 || known.NeedsIndex {
		return nil
	}
	return &states[index].State
}

// builtUpdate is an update with its length in bytes, and the states between which it leads.
type builtUpdate struct {
	message.StateUpdate
	length int
	base   snapshot.State
	target snapshot.CertifiedState
}

// buildUpdate returns the changes from base to target, or the whole index without records if base is nil.
func buildUpdate(target snapshot.CertifiedState, base *snapshot.State, layout *epoch.Layout) *builtUpdate {
	update := &builtUpdate{StateUpdate: message.StateUpdate{Certificate: target.Certificate.OmitRest(), IsWhole: base == nil}, target: target}
	pagesLength := 0
	if base != nil {
		update.base, pagesLength = *base, maxPagesLength
	}
	update.Changes, update.length = target.State.ComputeChanges(update.base, layout, pagesLength)
	update.length += certificateLength
	return update
}

// getUpdate is buildUpdate for a version. All children usually have the same base, so it keeps the last result of each cohort.
func (a *announcer) getUpdate(target *version, base *snapshot.State) *builtUpdate {
	cached := &a.updates[target.getCohortID().Index]
	update := cached.Load()
	if update == nil || base == nil || update.IsWhole || update.base != *base || update.target != target.CertifiedState {
		update = buildUpdate(target.CertifiedState, base, &target.header.Layout)
		cached.Store(update)
	}
	return update
}
