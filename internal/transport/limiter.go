package transport

import (
	"net/netip"
	"sync"
	"time"
)

// scope is a set of sources that share a quota.
type scope uint8

const (
	scopeSocket scope = iota // One IP address and port.
	scopeHost                // One IPv4 address or IPv6 /64. Each loopback socket counts as a host.
	scopeAll
	scopeCount
)

type quota struct{ perSecond, concurrent int32 }

// getRequestQuotas bounds handler invocations. A host's quota leaves room for
// hundreds of peers behind one address, and three quarters of the slots for other hosts.
func getRequestQuotas() [scopeCount]quota {
	return [scopeCount]quota{
		scopeSocket: {perSecond: 5_000, concurrent: 512},
		scopeHost:   {perSecond: 20_000, concurrent: 2_048},
		scopeAll:    {perSecond: 80_000, concurrent: 8_192},
	}
}

// getConnectionQuotas bounds inbound QUIC connections.
func getConnectionQuotas() [scopeCount]quota {
	return [scopeCount]quota{
		scopeSocket: {perSecond: 16, concurrent: 16},
		scopeHost:   {perSecond: 256, concurrent: 256},
		scopeAll:    {perSecond: 1_024, concurrent: 1_024},
	}
}

// source is a remote address. Validated and unvalidated sources have separate quotas
// in every scope, so that spoofed traffic cannot exhaust those of real addresses.
type source struct {
	address   netip.AddrPort
	validated bool
}

type quotaKey struct {
	address   [16]byte
	port      uint16
	scope     scope
	validated bool
}

func (s source) getQuotaKeys() [scopeCount]quotaKey {
	ip := s.address.Addr()
	host := quotaKey{address: ip.As16(), scope: scopeHost, validated: s.validated}
	if ip.IsLoopback() {
		host.port = s.address.Port()
	} else if ip.Is6() {
		clear(host.address[8:])
	}
	return [scopeCount]quotaKey{
		scopeSocket: {address: ip.As16(), port: s.address.Port(), scope: scopeSocket, validated: s.validated},
		scopeHost:   host,
		scopeAll:    {scope: scopeAll, validated: s.validated},
	}
}

// sourceLimiter enforces rate and concurrency quotas over fixed one-second windows.
// Only admitted work adds map entries, so the quotas of scopeAll also bound its memory.
type sourceLimiter struct {
	quotas [scopeCount]quota

	mutex        sync.Mutex
	window       time.Duration
	windowCounts map[quotaKey]int32
	activeCounts map[quotaKey]int32
}

// acquireSlot reports whether from is within its quotas. If so, the caller must call releaseSlot.
func (l *sourceLimiter) acquireSlot(from source, uptime time.Duration) bool {
	keys := from.getQuotaKeys()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if window := uptime.Truncate(time.Second); window > l.window || l.windowCounts == nil {
		l.window, l.windowCounts = window, map[quotaKey]int32{}
		if len(l.activeCounts) == 0 {
			l.activeCounts = map[quotaKey]int32{} // Releases the capacity left by a burst.
		}
	}
	for index, key := range keys {
		if l.windowCounts[key] >= l.quotas[index].perSecond || l.activeCounts[key] >= l.quotas[index].concurrent {
			return false
		}
	}
	for _, key := range keys {
		l.windowCounts[key]++
		l.activeCounts[key]++
	}
	return true
}

func (l *sourceLimiter) releaseSlot(from source) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range from.getQuotaKeys() {
		if count := l.activeCounts[key]; count > 1 {
			l.activeCounts[key] = count - 1
		} else {
			delete(l.activeCounts, key)
		}
	}
}

// isUnderLoad reports whether from has used half of any of its quotas.
func (l *sourceLimiter) isUnderLoad(from source) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, key := range from.getQuotaKeys() {
		if 2*l.windowCounts[key] >= l.quotas[index].perSecond || 2*l.activeCounts[key] >= l.quotas[index].concurrent {
			return true
		}
	}
	return false
}
