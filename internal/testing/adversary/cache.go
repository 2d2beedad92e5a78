package adversary

import "sync"

// maxCacheLength bounds each cache of a liar.
const maxCacheLength = 256

// cache holds values for a limited time. The zero value is empty and safe for concurrent use.
type cache[Key comparable, Value any] struct {
	mutex   sync.Mutex
	entries map[Key]cacheEntry[Value]
}

type cacheEntry[Value any] struct {
	value     Value
	expiresAt int64
}

// load returns the unexpired value of key.
func (c *cache[Key, Value]) load(now int64, key Key) (value Value, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[key]; now < entry.expiresAt {
		return entry.value, true
	}
	return value, false
}

// loadOrStore returns the unexpired value of key. Otherwise it returns value, and keeps it for
// lifetime milliseconds unless the cache is full.
func (c *cache[Key, Value]) loadOrStore(now int64, key Key, value Value, lifetime int64) (actual Value, loaded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[key]; now < entry.expiresAt {
		return entry.value, true
	}
	if c.entries == nil {
		c.entries = map[Key]cacheEntry[Value]{}
	}
	for other, entry := range c.entries {
		if entry.expiresAt <= now {
			delete(c.entries, other)
		}
	}
	if len(c.entries) < maxCacheLength {
		c.entries[key] = cacheEntry[Value]{value, now + lifetime}
	}
	return value, false
}
