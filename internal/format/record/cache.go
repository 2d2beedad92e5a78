package record

import (
	"crypto/sha256"
	"sync"
	"time"
)

const (
	// cacheGenerationLength bounds a SignatureCache to about 300 kB.
	cacheGenerationLength = 2048
	// cacheRetention exceeds the time after which a record with the default lease is renewed.
	cacheRetention = 3 * time.Minute
)

// SignatureCache remembers the digests of the records whose signatures its owner has recently
// checked. The zero value is empty, and a nil cache remembers nothing. It is safe for concurrent use.
type SignatureCache struct {
	mutex             sync.Mutex
	current, previous map[[sha256.Size]byte]bool
	rotatedAt         time.Time
}

// selectUnchecked returns the records that c lacks and, unless c is nil, their digests.
func (c *SignatureCache) selectUnchecked(records []Record) (unchecked []Record, digests [][sha256.Size]byte) {
	if c == nil {
		return records, nil
	}
	unchecked = make([]Record, 0, len(records))
	digests = make([][sha256.Size]byte, 0, len(records))
	for _, r := range records {
		if digest := r.ComputeDigest(); !c.containsDigest(digest) {
			unchecked = append(unchecked, r)
			digests = append(digests, digest)
		}
	}
	return unchecked, digests
}

func (c *SignatureCache) containsDigest(digest [sha256.Size]byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current[digest] || c.previous[digest]
}

func (c *SignatureCache) addDigests(digests [][sha256.Size]byte) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for _, digest := range digests {
		if now.Sub(c.rotatedAt) >= cacheRetention || len(c.current) == cacheGenerationLength {
			c.previous, c.current = c.current, make(map[[sha256.Size]byte]bool, min(len(digests), cacheGenerationLength))
			c.rotatedAt = now
		}
		c.current[digest] = true
	}
}
