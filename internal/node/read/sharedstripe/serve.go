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
	"example.com/cohortnet/internal/node/read/follower"
)

const (
	// certificateLength is the approximate size of an encoded certificate, in bytes.
	certificateLength = 320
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

	mutex sync.Mutex
	// servedAt holds when each child has last received a bundle.
	servedAt map[netip.AddrPort]time.Time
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

// addChild returns the number of children that have received a bundle within window, including child.
func (a *announcer) addChild(child netip.AddrPort, window time.Duration) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	recent := map[netip.AddrPort]time.Time{child: time.Now()}
	for other, servedAt := range a.servedAt {
		if other != child && time.Since(servedAt) < window {
			recent[other] = servedAt
		}
	}
	a.servedAt = recent
	return len(recent)
}

// BuildBundle waits until ctx ends for later versions than the client's. It returns as many as fit one datagram message,
// but at least one, and their length in bytes. The client asks again for the others.
func (r *Replica) BuildBundle(ctx context.Context, client netip.AddrPort, request *message.StateBundleRequest) (bundle *message.StateBundle, length int) {
	bundle = &message.StateBundle{}
	for ctx.Err() == nil {
		current := r.announcer.current.Load()
		if bundle.Updates, length = r.buildUpdates(current, request.Known); len(bundle.Updates) > 0 {
			break
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
		}
	}
	bundle.Generation = r.cache.GetLatestGeneration()
	if r.IsChild(client) {
		bundle.IsFull = !follower.HasRoomForChildren(r.client, r.announcer.addChild(client, r.interval*3/4), length)
	}
	return bundle, length
}

func (r *Replica) buildUpdates(current *announcement, knownStates []message.KnownState) (updates []message.StateUpdate, totalLength int) {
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
		update, length := buildUpdate(newest.CertifiedState, states, &newest.header.Layout, known)
		if len(updates) > 0 && totalLength+length > follower.MaxBundleLength {
			break
		}
		updates, totalLength = append(updates, update), totalLength+length
	}
	return updates, totalLength
}

// BuildMemberUpdate answers a poll from states, which a member retains of one cohort under layout, oldest first. It prefers the latest
// state that is complete at now, because a lying coordinator can certify a needlessly incomplete one. length is in bytes.
func BuildMemberUpdate(states []snapshot.CertifiedState, layout *epoch.Layout, known message.KnownState, now int64) (update message.StateUpdate, length int) {
	if len(states) == 0 {
		return update, 0
	}
	best := states[len(states)-1]
	for _, state := range slices.Backward(states) {
		if isComplete(state.Certificate, now) {
			best = state
			break
		}
	}
	if best.Certificate.Checkpoint.Timestamp <= known.Timestamp {
		return update, 0
	}
	return buildUpdate(best, states, layout, known)
}

// buildUpdate returns the changes to target from known, if that is among states. Otherwise it takes the last earlier one of the same
// cohort, because the changes since then nearly always include the client's own. Without either, it returns the whole index.
func buildUpdate(target snapshot.CertifiedState, states []snapshot.CertifiedState, layout *epoch.Layout, known message.KnownState) (update message.StateUpdate, length int) {
	index := slices.IndexFunc(states, func(state snapshot.CertifiedState) bool { return getRootPrefix(state.State.Root()) == known.RootPrefix })
	if later := slices.IndexFunc(states, func(state snapshot.CertifiedState) bool {
		return state.Certificate.Checkpoint.Timestamp >= known.Timestamp
	}); index < 0 {
		index = later - 1
	}
	update = message.StateUpdate{Certificate: target.Certificate, IsWhole: index < 0 || known.NeedsIndex}
	if update.IsWhole {
		update.Changes, length = target.State.ComputeChanges(snapshot.State{}, layout, 0)
	} else {
		update.Changes, length = target.State.ComputeChanges(states[index].State, layout, follower.MaxBundleLength*3/4)
	}
	return update, certificateLength + length
}
