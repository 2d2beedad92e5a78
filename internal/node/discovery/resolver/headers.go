package resolver

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

const (
	// A serving peer retains serverHeaderCount headers for handovers, and a client clientHeaderCount.
	// Unless it only looks up, it also retains the headers that created the current cohorts.
	serverHeaderCount = 128
	clientHeaderCount = 3
	// Up to maxUsedHeaderCount further ones stay while requests need them.
	maxUsedHeaderCount = 32
	// handoverLag is how long reads stay with a cohort after it has sealed, in milliseconds. Its
	// successor needs up to 3 s for a first certificate, and its own last one is fresh for 6 s.
	handoverLag = epoch.MaxSnapshotAge / 2
)

// headerCache holds verified headers of one history. It can have gaps. It is safe for concurrent use.
// Only with isLookupOnly does it hold views that are not whole; whole_headers.go has the methods that return whole ones.
type headerCache struct {
	genesis      *epoch.Genesis
	capacity     int
	isLookupOnly bool
	uses         headerUses

	mutex       sync.RWMutex
	views       []*epoch.HeaderView // by ascending generation; replaced, never modified
	announcedAt time.Time           // when the latest header was cached
	changed     chan struct{}
}

func (c *headerCache) getViews() []*epoch.HeaderView {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.views
}

func (c *headerCache) getAnnouncementTime() time.Time {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.announcedAt
}

// Changed returns a channel that is closed when the next header is cached. Call
// it before reading the cache, and again after each notification.
func (c *headerCache) Changed() <-chan struct{} {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.changed
}

// findNewest returns the newest view that matches, or nil.
func (c *headerCache) findNewest(matches func(*epoch.HeaderView) bool) *epoch.HeaderView {
	for _, view := range slices.Backward(c.getViews()) {
		if matches(view) {
			return view
		}
	}
	return nil
}

// GetView returns the cached view of generation, or nil.
func (c *headerCache) GetView(generation uint64) *epoch.HeaderView {
	return c.findNewest(func(v *epoch.HeaderView) bool { return v.Generation == generation })
}

// GetLatestView returns the view of the newest cached header, which may not be active yet, or nil.
func (c *headerCache) GetLatestView() *epoch.HeaderView {
	return c.findNewest(func(*epoch.HeaderView) bool { return true })
}

// GetLatestGeneration returns the generation of GetLatestView, or 0.
func (c *headerCache) GetLatestGeneration() uint64 {
	if latest := c.GetLatestView(); latest != nil {
		return latest.Generation
	}
	return 0
}

// GetActiveView returns the view of the newest cached header that has been activated at now, or nil if there is
// none or it has expired. A successor that the peer has not heard of may be active instead.
func (c *headerCache) GetActiveView(now int64) *epoch.HeaderView {
	view := c.findNewest(func(v *epoch.HeaderView) bool { return v.ActivatesAt <= now })
	if view == nil || now >= view.ExpiresAt {
		return nil
	}
	return view
}

// FindReadView returns a cached view whose root cohort of topic serves its reads at now, as far as the
// cache shows. It returns nil only if the cache is empty.
func (c *headerCache) FindReadView(topic record.TopicID, now int64) *epoch.HeaderView {
	return c.findServing(now, func(v *epoch.HeaderView) (int, bool) { return v.FindRootCohort(topic).Index, true })
}

// findServing is FindReadView for the cohort whose index findOwner returns. It skips the views for which that reports false.
func (c *headerCache) findServing(now int64, findOwner func(*epoch.HeaderView) (int, bool)) *epoch.HeaderView {
	for _, activatedBy := range [...]int64{now - handoverLag, now} {
		if view := c.findNewest(func(v *epoch.HeaderView) bool {
			index, isKnown := findOwner(v)
			return isKnown && v.GetSchedule(index).ActivatesAt <= activatedBy
		}); view != nil {
			return view
		}
	}
	return c.GetLatestView()
}

// FindListingView returns a cached view that knows the entry of the cohort with id, and that entry, or nil for both.
// It prefers the newest one that is active at now.
func (c *headerCache) FindListingView(id epoch.CohortID, now int64) (*epoch.HeaderView, *epoch.CohortInfo) {
	view := c.findListing(now, func(v *epoch.HeaderView) bool {
		_, isKnown := v.FindCohortInfo(id)
		return isKnown
	})
	if view == nil {
		return nil, nil
	}
	info, _ := view.FindCohortInfo(id)
	return view, info
}

// findListing returns the newest view that matches and is active at now, or else the newest that matches. It records the use.
func (c *headerCache) findListing(now int64, matches func(*epoch.HeaderView) bool) *epoch.HeaderView {
	if active := c.findNewest(func(v *epoch.HeaderView) bool { return v.ActivatesAt <= now && matches(v) }); active != nil {
		return c.uses.recordUse(active)
	}
	return c.uses.recordUse(c.findNewest(matches))
}

// HasEnded reports whether a cached header shows that the successors of the cohort with id could
// issue receipts at timestamp. A certificate of that time can lack saved writes.
func (c *headerCache) HasEnded(id epoch.CohortID, timestamp int64) bool {
	slotDuration := c.genesis.Parameters.RoundInterval
	return c.findNewest(func(v *epoch.HeaderView) bool {
		firstSlot := (v.ActivatesAt + slotDuration - 1) / slotDuration
		return v.Generation > id.Generation && !v.HasCohort(id) && timestamp > (firstSlot+epoch.HandoverSlotCount)*slotDuration
	}) != nil
}

func (c *headerCache) isBarrier(generation uint64) bool {
	view := c.GetView(generation)
	return view != nil && view.IsBarrier()
}

// insertView retains a verified view unless listCompatible rejects it, and returns the cached view of its generation.
func (c *headerCache) insertView(added *epoch.HeaderView, now, activeAt int64) (*epoch.HeaderView, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	views, err := c.listCompatible(added, activeAt)
	if err != nil {
		return nil, err
	}
	index, isCached := slices.BinarySearchFunc(views, added, func(a, b *epoch.HeaderView) int { return cmp.Compare(a.Generation, b.Generation) })
	switch {
	case isCached && views[index].GetWhole() != nil:
		return views[index], nil
	case isCached:
		added = added.MergeKnown(views[index])
		views[index] = added
	default:
		if index > 0 {
			added = added.MergeKnown(views[index-1])
		}
		if index == len(views) {
			c.announcedAt = time.Now()
		}
		views = slices.Insert(views, index, added)
	}
	if index < len(views)-1 {
		c.uses.recordUse(added) // an older header arrives because a request needs it
	}
	c.views = c.selectRetained(views, added, now)
	close(c.changed)
	c.changed = make(chan struct{})
	return added, nil
}
