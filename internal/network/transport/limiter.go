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

// contentionDivisor shrinks the socket and host quotas once half of a total quota is in use. Hundreds
// of peers can then share an address, while exhausting the total takes more than 60 hosts instead of 4.
const contentionDivisor = 32

type quota struct{ perSecond, concurrent int32 }

// getRequestQuotas bounds handler invocations. Datagrams and streams each have these quotas.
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

// getMemoryQuotas bounds the bytes of the stream requests that are being received or handled.
func getMemoryQuotas() [scopeCount]quota {
	return [scopeCount]quota{
		scopeSocket: {perSecond: 256 << 20, concurrent: 2 * MaxRequestSize},
		scopeHost:   {perSecond: 256 << 20, concurrent: 2 * MaxRequestSize},
		scopeAll:    {perSecond: 1 << 30, concurrent: 8 * MaxRequestSize},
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

// acquireUnits reports whether amount fits the quotas of from. If so, the caller must call releaseUnits.
func (l *sourceLimiter) acquireUnits(from source, amount int32, uptime time.Duration) bool {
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
		limit := l.getCurrentQuota(scope(index), keys[scopeAll])
		if l.windowCounts[key]+amount > limit.perSecond || l.activeCounts[key]+amount > limit.concurrent {
			return false
		}
	}
	for _, key := range keys {
		l.windowCounts[key] += amount
		l.activeCounts[key] += amount
	}
	return true
}

// getCurrentQuota requires l.mutex.
func (l *sourceLimiter) getCurrentQuota(of scope, totalKey quotaKey) quota {
	limit, total := l.quotas[of], l.quotas[scopeAll]
	if of != scopeAll && l.windowCounts[totalKey] >= total.perSecond/2 {
		limit.perSecond = max(1, limit.perSecond/contentionDivisor)
	}
	if of != scopeAll && l.activeCounts[totalKey] >= total.concurrent/2 {
		limit.concurrent = max(1, limit.concurrent/contentionDivisor)
	}
	return limit
}

func (l *sourceLimiter) releaseUnits(from source, amount int32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range from.getQuotaKeys() {
		if count := l.activeCounts[key]; count > amount {
			l.activeCounts[key] = count - amount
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
