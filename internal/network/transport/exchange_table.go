package transport

import (
	"net/netip"
	"time"
)

const (
	// exchangeRetention is how long, at least, an unused exchange suppresses duplicates and keeps
	// its response, memory permitting. It exceeds the longest gap between the datagrams of a client that gets replies.
	exchangeRetention = 2 * maxRetransmissionTimeout
	// idleTableTimeout without a request releases the memory of all exchanges. Requests expire them without a timer.
	idleTableTimeout = 5 * exchangeRetention
	// Memory limits of one cache generation in bytes.
	validatedGenerationSize   = 16 << 20
	unvalidatedGenerationSize = 4 << 20
)

type exchangeKey struct {
	from   netip.AddrPort
	callID uint64
}

// exchangeTable holds a server's recent exchanges. It is not safe for concurrent use.
type exchangeTable struct {
	// Spoofed traffic cannot evict the exchanges of clients that had a token.
	validated, unvalidated rotatingCache[exchangeKey, *exchange]
	// rotatedAt is the uptime at which the current generations began.
	rotatedAt time.Duration
}

func newExchangeTable() (table exchangeTable) {
	table.validated.costLimit = validatedGenerationSize
	table.unvalidated.costLimit = unvalidatedGenerationSize
	return table
}

func (t *exchangeTable) findExchange(from netip.AddrPort, callID uint64) (*exchange, bool) {
	if x, found := t.validated.getValue(exchangeKey{from, callID}); found {
		return x, true
	}
	return t.unvalidated.getValue(exchangeKey{from, callID})
}

// storeExchange adds x or updates its size.
func (t *exchangeTable) storeExchange(x *exchange) {
	cache := &t.unvalidated
	if x.hadToken {
		cache = &t.validated
	}
	cache.setValue(exchangeKey{x.route.Remote, x.callID}, x, x.getMemorySize())
}

// expireUnused must precede each use of the table. It removes exchanges that have been unused for at least
// exchangeRetention, and reports whether it has started a new generation.
func (t *exchangeTable) expireUnused(now time.Duration) (hasRotated bool) {
	const generationCount = 2
	rotationCount := min(int((now-t.rotatedAt)/exchangeRetention), generationCount)
	for range rotationCount {
		t.validated.rotateGenerations()
		t.unvalidated.rotateGenerations()
		t.rotatedAt = now
	}
	return rotationCount > 0
}

func (t *exchangeTable) isEmpty() bool {
	return t.validated.countEntries()+t.unvalidated.countEntries() == 0
}
