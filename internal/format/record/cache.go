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

func (c *SignatureCache) containsRecord(r Record) bool {
	if c == nil {
		return false
	}
	digest := r.ComputeDigest()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current[digest] || c.previous[digest]
}

func (c *SignatureCache) addRecords(records []Record) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for _, r := range records {
		if now.Sub(c.rotatedAt) >= cacheRetention || len(c.current) == cacheGenerationLength {
			c.previous, c.current = c.current, make(map[[sha256.Size]byte]bool, min(len(records), cacheGenerationLength))
			c.rotatedAt = now
		}
		c.current[r.ComputeDigest()] = true
	}
}
