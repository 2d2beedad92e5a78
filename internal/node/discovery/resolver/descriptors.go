package resolver

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// A server sends each descriptor about 4 times per second after a burst of 8, which exceeds the
// largest valid descriptor. Beyond that, clients are referred to the cohort's own members, so an
// authority's load is independent of the network's size.
const (
	uploadBytesPerSecond = 128 << 10
	uploadBurstBytes     = 256 << 10
)

type descriptor struct {
	cohort        *epoch.Cohort
	encoded       []byte
	uploadLimiter *rate.Limiter
	// usedAt is the time, in Unix milliseconds, at which this peer last needed the descriptor.
	usedAt atomic.Int64
}

// descriptorCache holds verified descriptors by digest. The zero value is ready for concurrent use.
type descriptorCache struct {
	mutex   sync.RWMutex
	entries map[merkle.Hash]*descriptor
}

func (c *descriptorCache) getDescriptor(digest merkle.Hash) *descriptor {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.entries[digest]
}

// insertDescriptor returns the cached descriptor with the digest of cohort, which it adds if there is none.
func (c *descriptorCache) insertDescriptor(cohort *epoch.Cohort, encoded []byte, usedAt int64) *descriptor {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		c.entries = map[merkle.Hash]*descriptor{}
	}
	if c.entries[cohort.Digest] == nil {
		c.entries[cohort.Digest] = &descriptor{cohort: cohort, encoded: encoded, uploadLimiter: rate.NewLimiter(uploadBytesPerSecond, uploadBurstBytes)}
	}
	c.entries[cohort.Digest].usedAt.Store(usedAt)
	return c.entries[cohort.Digest]
}

func (c *descriptorCache) deleteDescriptors(isObsolete func(*descriptor) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.entries, func(_ merkle.Hash, d *descriptor) bool { return isObsolete(d) })
}

func (c *descriptorCache) listDescriptors() []*descriptor {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Collect(maps.Values(c.entries))
}
