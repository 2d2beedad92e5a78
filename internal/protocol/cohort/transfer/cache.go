package transfer

import (
	"slices"
	"sort"

	"example.com/cohortnet/internal/format/snapshot"
)

// Cache holds the most recently received entries of one cohort, which later downloads need not
// transfer again. The zero value is empty.
type Cache struct {
	leaves []*leaf // in location order
}

// NewCache returns a cache with the entries of state.
func NewCache(state snapshot.State) *Cache {
	var listing Listing
	listing.moveTo(state)
	return &Cache{extractLeaves(listing.leaves)}
}

func (c *Cache) findRange(info *pageInfo) (start, end int) {
	start = sort.Search(len(c.leaves), func(i int) bool { return locateLeaf(c.leaves[i]).compare(info.First) >= 0 })
	end = sort.Search(len(c.leaves), func(i int) bool { return locateLeaf(c.leaves[i]).compare(info.Last) > 0 })
	return start, max(start, end)
}

// getRange returns a copy of up to maxFingerprintCount leaves in the range of info.
func (c *Cache) getRange(info *pageInfo) page {
	start, end := c.findRange(info)
	return slices.Clone(c.leaves[start:min(end, start+maxFingerprintCount)])
}

func (c *Cache) replaceRange(info *pageInfo, p page) {
	start, end := c.findRange(info)
	c.leaves = slices.Replace(c.leaves, start, end, p...)
}
