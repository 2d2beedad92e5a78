package resolver

import (
	"example.com/cohortnet/internal/format/epoch"
)

// The methods of this file return whole headers. With Config.IsLookupOnly they return nil for a header of which
// the cache has only proofs. Code that such a peer runs uses views, or GetHeader, which downloads the rest.

func getHeader(view *epoch.HeaderView) *epoch.Header {
	if signed := view.GetWhole(); signed != nil {
		return &signed.Header
	}
	return nil
}

func isWhole(view *epoch.HeaderView) bool { return view.GetWhole() != nil }

// GetSignedHeader returns the cached header of generation with its signatures, or nil.
func (c *headerCache) GetSignedHeader(generation uint64) *epoch.SignedHeader {
	return c.GetView(generation).GetWhole()
}

func (c *headerCache) getCachedHeader(generation uint64) *epoch.Header {
	return getHeader(c.GetView(generation))
}

// GetLatestHeader returns the header of GetLatestView, or nil.
func (c *headerCache) GetLatestHeader() *epoch.Header { return getHeader(c.GetLatestView()) }

// GetActiveHeader returns the header of GetActiveView, or nil.
func (c *headerCache) GetActiveHeader(now int64) *epoch.Header {
	return getHeader(c.GetActiveView(now))
}

// FindReadHeader is FindReadView for the owner of any shard.
func (c *headerCache) FindReadHeader(shard epoch.ShardID, now int64) *epoch.Header {
	return getHeader(c.findServing(now, func(v *epoch.HeaderView) (int, bool) {
		if !isWhole(v) {
			return 0, false
		}
		return getHeader(v).Layout.FindCohort(shard), true
	}))
}

// FindListingHeader returns a cached header that lists the cohort with id, or nil. It prefers the
// newest one that is active at now.
func (c *headerCache) FindListingHeader(id epoch.CohortID, now int64) *epoch.SignedHeader {
	return c.findListing(now, func(v *epoch.HeaderView) bool { return isWhole(v) && v.HasCohort(id) }).GetWhole()
}

// FindHeaderBefore returns the cached header that precedes generation, or nil. Before a barrier that is the newest earlier one.
func (c *headerCache) FindHeaderBefore(generation uint64) *epoch.Header {
	if !c.isBarrier(generation) {
		return c.getCachedHeader(generation - 1)
	}
	return getHeader(c.findNewest(func(v *epoch.HeaderView) bool { return v.Generation < generation }))
}

// ListHeaders returns the cached headers in ascending order of generation.
func (c *headerCache) ListHeaders() (headers []*epoch.Header) {
	for _, view := range c.getViews() {
		if isWhole(view) {
			headers = append(headers, getHeader(view))
		}
	}
	return headers
}
