package transport

import "net/netip"

const (
	// exchangeRetention is how long, at least, an unused exchange suppresses duplicates and keeps
	// its response, memory permitting. It exceeds the longest gap between the datagrams of a client that gets replies.
	exchangeRetention = 2 * maxRetransmissionTimeout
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

// expireUnused removes the exchanges that were not used since its last call.
func (t *exchangeTable) expireUnused() {
	t.validated.rotateGenerations()
	t.unvalidated.rotateGenerations()
}

func (t *exchangeTable) isEmpty() bool {
	return t.validated.countEntries()+t.unvalidated.countEntries() == 0
}
