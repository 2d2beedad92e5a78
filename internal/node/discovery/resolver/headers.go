package resolver

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
)

const (
	// A serving peer retains serverHeaderCount headers for handovers, and a client clientHeaderCount.
	// Both also retain the headers that created the current cohorts.
	serverHeaderCount = 128
	clientHeaderCount = 3
	// Up to maxUsedHeaderCount further ones stay while requests need them.
	maxUsedHeaderCount = 32
	// handoverLag is how long reads stay with a cohort after it has sealed, in milliseconds. Its
	// successor needs up to 3 s for a first certificate, and its own last one is fresh for 6 s.
	handoverLag = epoch.MaxSnapshotAge / 2
)

// headerCache holds verified headers of one history. It can have gaps. It is safe for concurrent use.
type headerCache struct {
	genesis  *epoch.Genesis
	capacity int
	uses     headerUses

	mutex       sync.RWMutex
	headers     []*epoch.SignedHeader // by ascending generation; replaced, never modified
	announcedAt time.Time             // when the latest header was cached
	changed     chan struct{}
}

func (c *headerCache) getHeaders() []*epoch.SignedHeader {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.headers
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

// findNewest returns the newest header that matches, or nil.
func (c *headerCache) findNewest(matches func(*epoch.Header) bool) *epoch.SignedHeader {
	for _, signed := range slices.Backward(c.getHeaders()) {
		if matches(&signed.Header) {
			return signed
		}
	}
	return nil
}

func stripSignatures(signed *epoch.SignedHeader) *epoch.Header {
	if signed == nil {
		return nil
	}
	return &signed.Header
}

// GetSignedHeader returns the cached header of generation with its signatures, or nil.
func (c *headerCache) GetSignedHeader(generation uint64) *epoch.SignedHeader {
	return c.findNewest(func(h *epoch.Header) bool { return h.Generation == generation })
}

func (c *headerCache) getCachedHeader(generation uint64) *epoch.Header {
	return stripSignatures(c.GetSignedHeader(generation))
}

// GetLatestHeader returns the newest cached header, which may not be active yet, or nil.
func (c *headerCache) GetLatestHeader() *epoch.Header {
	return stripSignatures(c.findNewest(func(*epoch.Header) bool { return true }))
}

// GetLatestGeneration returns the generation of the newest cached header, or 0.
func (c *headerCache) GetLatestGeneration() uint64 {
	if latest := c.GetLatestHeader(); latest != nil {
		return latest.Generation
	}
	return 0
}

// GetActiveHeader returns the newest cached header that has been activated at now, or nil if there is
// none or it has expired. A successor that the peer has not heard of may be active instead.
func (c *headerCache) GetActiveHeader(now int64) *epoch.Header {
	header := stripSignatures(c.findNewest(func(h *epoch.Header) bool { return h.ActivatesAt <= now }))
	if header == nil || now >= header.ExpiresAt {
		return nil
	}
	return header
}

// FindReadHeader returns a cached header whose owner of shard serves its reads at now, as far as the
// cache shows. It returns nil only if the cache is empty.
func (c *headerCache) FindReadHeader(shard epoch.ShardID, now int64) *epoch.Header {
	for _, activatedBy := range [...]int64{now - handoverLag, now} {
		if signed := c.findNewest(func(h *epoch.Header) bool { return h.Cohorts[h.Layout.FindCohort(shard)].ActivatesAt <= activatedBy }); signed != nil {
			return &signed.Header
		}
	}
	return c.GetLatestHeader()
}

// FindListingHeader returns a cached header that lists the cohort with id, or nil. It prefers the
// newest one that is active at now.
func (c *headerCache) FindListingHeader(id epoch.CohortID, now int64) *epoch.SignedHeader {
	if active := c.findNewest(func(h *epoch.Header) bool { return h.HasCohort(id) && h.ActivatesAt <= now }); active != nil {
		return c.uses.recordUse(active)
	}
	return c.uses.recordUse(c.findNewest(func(h *epoch.Header) bool { return h.HasCohort(id) }))
}

// HasEnded reports whether a cached header shows that the successors of the cohort with id could
// issue receipts at timestamp. A certificate of that time can lack saved writes.
func (c *headerCache) HasEnded(id epoch.CohortID, timestamp int64) bool {
	slotDuration := c.genesis.Parameters.RoundInterval
	return c.findNewest(func(h *epoch.Header) bool {
		firstSlot := (h.ActivatesAt + slotDuration - 1) / slotDuration
		return h.Generation > id.Generation && !h.HasCohort(id) && timestamp > (firstSlot+epoch.HandoverSlotCount)*slotDuration
	}) != nil
}

// FindHeaderBefore returns the cached header that precedes generation, or nil. Before a barrier that is the newest earlier one.
func (c *headerCache) FindHeaderBefore(generation uint64) *epoch.Header {
	if !c.isBarrier(generation) {
		return c.getCachedHeader(generation - 1)
	}
	return stripSignatures(c.findNewest(func(h *epoch.Header) bool { return h.Generation < generation }))
}

func (c *headerCache) isBarrier(generation uint64) bool {
	header := c.getCachedHeader(generation)
	return header != nil && header.IsBarrier()
}

// ListHeaders returns the cached headers in ascending order of generation.
func (c *headerCache) ListHeaders() (headers []*epoch.Header) {
	for _, signed := range c.getHeaders() {
		headers = append(headers, &signed.Header)
	}
	return headers
}

// insertHeader retains a verified header unless listCompatible rejects it, and returns the cached copy.
func (c *headerCache) insertHeader(added *epoch.SignedHeader, now, activeAt int64) (*epoch.Header, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	headers, err := c.listCompatible(&added.Header, activeAt)
	if err != nil {
		return nil, err
	}
	index, isCached := slices.BinarySearchFunc(headers, added, compareGenerations)
	if isCached {
		return &headers[index].Header, nil
	}
	if index == len(headers) {
		c.announcedAt = time.Now()
	} else {
		c.uses.recordUse(added) // an older header arrives because a request needs it
	}
	c.headers = c.selectRetained(slices.Insert(headers, index, added), added, now)
	close(c.changed)
	c.changed = make(chan struct{})
	return &added.Header, nil
}

func compareGenerations(a, b *epoch.SignedHeader) int {
	return cmp.Compare(a.Header.Generation, b.Header.Generation)
}
