package resolver

import (
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
)

const (
	// headerUseLifetime exceeds the duration of a request that relies on a cached header.
	headerUseLifetime = 30 * time.Second
	// gapMargin exceeds, in milliseconds, the margins by which a gap outlasts the leases that it can hide.
	gapMargin = 15_000
)

// headerUses holds the time at which each generation was last needed. The zero value is ready for concurrent use.
type headerUses struct {
	mutex  sync.Mutex
	usedAt map[uint64]time.Time
}

// recordUse returns view, which can be nil.
func (u *headerUses) recordUse(view *epoch.HeaderView) *epoch.HeaderView {
	if view == nil {
		return nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.usedAt == nil {
		u.usedAt = map[uint64]time.Time{}
	}
	u.usedAt[view.Generation] = time.Now()
	return view
}

// collectRecent returns the generations that were needed within headerUseLifetime, and forgets the others.
func (u *headerUses) collectRecent() map[uint64]bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	maps.DeleteFunc(u.usedAt, func(_ uint64, usedAt time.Time) bool { return time.Since(usedAt) > headerUseLifetime })
	isRecent := map[uint64]bool{}
	// A liar can replay any number of old headers. The newest are the likeliest to be needed.
	generations := slices.Sorted(maps.Keys(u.usedAt))
	for _, generation := range generations[max(len(generations)-maxUsedHeaderCount, 0):] {
		isRecent[generation] = true
	}
	return isRecent
}

// selectRetained omits from headers those beyond the capacity, and those that no handover can refer to any more.
// It keeps added, the headers in use, those that created the current cohorts, and those from the
// predecessor of the one that is active at now.
func (c *headerCache) selectRetained(headers []*epoch.HeaderView, added *epoch.HeaderView, now int64) (retained []*epoch.HeaderView) {
	isNeeded := c.uses.collectRecent()
	for _, recent := range headers[max(len(headers)-clientHeaderCount, 0):] {
		for schedule := range recent.IterateSchedules() {
			isNeeded[schedule.Generation] = isNeeded[schedule.Generation] || !c.isLookupOnly
		}
	}
	startedCount := 0
	for _, view := range slices.Backward(headers[max(len(headers)-serverHeaderCount, 0):]) {
		if view.ActivatesAt <= now {
			startedCount++
		}
		isNeeded[view.Generation] = isNeeded[view.Generation] || startedCount <= 2
	}
	// Each current cohort may still have to import the gaps that were open when it started.
	latest := headers[len(headers)-1]
	gapsClosedUntil := latest.ActivatesAt
	for schedule := range latest.IterateSchedules() {
		gapsClosedUntil = min(gapsClosedUntil, schedule.ActivatesAt)
	}
	gapsClosedUntil -= c.genesis.Parameters.MaxLease + gapMargin
	for index, view := range headers {
		if view == added || isNeeded[view.Generation] || len(headers)-index <= c.capacity && !isObsolete(headers[index:], gapsClosedUntil) {
			retained = append(retained, view)
		}
	}
	return retained
}

// isObsolete reports whether no handover can refer to the first of headers. However long the directory
// was stopped, the predecessors of the cohorts that followed the outage remain, with their witnesses.
func isObsolete(headers []*epoch.HeaderView, gapsClosedUntil int64) bool {
	first := headers[0]
	return first.ExpiresAt < gapsClosedUntil && slices.ContainsFunc(headers[1:], func(later *epoch.HeaderView) bool {
		return later.ActivatesAt < gapsClosedUntil && later.IsIndependentOf(first.Generation)
	})
}
