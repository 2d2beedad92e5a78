package transport

import (
	"math"
	"net/netip"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// exchangeRetention is how long an unused exchange suppresses duplicates and keeps its response,
	// memory permitting. It exceeds the longest gap between the datagrams of a client that gets replies.
	exchangeRetention = 3 * maxRetransmissionTimeout
	// Memory limits in bytes. They are separate, so spoofed traffic cannot evict the exchanges of clients that had a token.
	validatedTableSize, unvalidatedTableSize = 32 << 20, 8 << 20
)

type exchangeKey struct {
	from   netip.AddrPort
	callID uint64
}

// exchangeTable holds recent exchanges within a memory limit. Times are endpoint uptimes. It is not safe for concurrent use.
type exchangeTable struct {
	exchanges *simplelru.LRU[exchangeKey, *exchange]
	freeSize  int
}

func newExchangeTable(maxSize int) *exchangeTable {
	t := &exchangeTable{freeSize: maxSize}
	t.exchanges = newCache(math.MaxInt, func(_ exchangeKey, x *exchange) { t.freeSize += x.storedSize })
	return t
}

// findExchange returns nil if there is none.
func (t *exchangeTable) findExchange(key exchangeKey, now time.Duration) *exchange {
	expireEntries(t.exchanges, now-exchangeRetention, func(x *exchange) time.Duration { return x.usedAt })
	x, found := t.exchanges.Get(key)
	if found {
		x.usedAt = now
	}
	return x
}

// storeExchange adds x or updates its size.
func (t *exchangeTable) storeExchange(x *exchange, now time.Duration) {
	key := exchangeKey{x.route.Remote, x.callID}
	if previous, found := t.exchanges.Peek(key); found {
		t.freeSize += previous.storedSize
	}
	x.usedAt, x.storedSize = now, x.getMemorySize()
	t.exchanges.Add(key, x)
	for t.freeSize -= x.storedSize; t.freeSize < 0; {
		t.exchanges.RemoveOldest()
	}
}
