package transport

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// newCache requires a positive capacity.
func newCache[Key comparable, Value any](capacity int, onEvict func(Key, Value)) *simplelru.LRU[Key, Value] {
	cache, _ := simplelru.NewLRU(capacity, onEvict)
	return cache
}

// expireEntries removes the entries of cache that were last used before deadline.
func expireEntries[Key comparable, Value any](cache *simplelru.LRU[Key, Value], deadline time.Duration, getUseTime func(Value) time.Duration) {
	for _, oldest, found := cache.GetOldest(); found && getUseTime(oldest) < deadline; _, oldest, found = cache.GetOldest() {
		cache.RemoveOldest()
	}
}
