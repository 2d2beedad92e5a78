package hostname

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// Target orders the addresses of one host. They all have one IP version, so that all authorities see the
// same source address of a peer. It is safe for concurrent use.
type Target struct {
	name      name
	described netip.AddrPort

	mutex sync.Mutex
	// working answered last.
	working netip.AddrPort
	// silentRecords were tried first, but another address answered. That one is preferred for retryDelay, until retryAt.
	silentRecords []netip.AddrPort
	retryDelay    time.Duration
	retryAt       time.Time
}

// NewTarget returns the target that was described at address. If host is empty, it has no other.
func NewTarget(resolver Resolver, host string, address netip.AddrPort) *Target {
	return &Target{name: name{resolver: resolver, network: getNetwork(address.Addr().Is4()), host: host}, described: address, working: address}
}

// listRecords returns the name's addresses that can stand for the described one.
func (t *Target) listRecords() []netip.AddrPort {
	return slices.DeleteFunc(t.name.listAddresses(t.described.Port()), func(record netip.AddrPort) bool { return !canReplace(record.Addr(), t.described.Addr()) })
}

// listUntriedAddresses returns the name's records, the working address and the described one, without those in tried.
func (t *Target) listUntriedAddresses(tried []netip.AddrPort) (addresses []netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, candidate := range append(t.listRecords(), t.working, t.described) {
		if !slices.Contains(tried, candidate) && !slices.Contains(addresses, candidate) {
			addresses = append(addresses, candidate)
		}
	}
	return addresses
}

// listPreferredAddresses returns the addresses that a call tries first. A working address that is no record is preferred
// only until the records' next retry: a host that has moved may have left it to somebody else, who answers too.
func (t *Target) listPreferredAddresses() []netip.AddrPort {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if records := t.listRecords(); len(records) > 0 && !slices.Contains(records, t.working) && !t.isAwaitingRetry(records) {
		return records
	}
	return []netip.AddrPort{t.working}
}

// isAwaitingRetry requires t.mutex.
func (t *Target) isAwaitingRetry(records []netip.AddrPort) bool {
	return slices.Equal(records, t.silentRecords) && time.Now().Before(t.retryAt)
}

// reportSuccess makes address the working one, after a call that began with preferred. One slow response of a
// working record does not defer the records.
func (t *Target) reportSuccess(address netip.AddrPort, preferred []netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch records := t.listRecords(); {
	case slices.Contains(records, address):
		t.silentRecords, t.retryDelay = nil, 0
	case slices.Equal(records, preferred) && !slices.Contains(records, t.working) && !t.isAwaitingRetry(records):
		t.retryDelay = min(max(2*t.retryDelay, retryInterval), refreshInterval)
		t.silentRecords, t.retryAt = records, time.Now().Add(t.retryDelay)
	}
	t.working = address
}

// FindListenAddress returns an address of the target that this machine has, or else the described one. If that
// is public, a private one is the last choice, because a hosts file can map the name to an internal interface.
func (t *Target) FindListenAddress(ctx context.Context) netip.AddrPort {
	select {
	case <-t.name.startLookup(retryInterval):
	case <-ctx.Done():
	}
	addresses := slices.DeleteFunc(t.listUntriedAddresses(nil), func(address netip.AddrPort) bool { return !isLocal(address.Addr()) })
	hasSameScope := func(address netip.AddrPort) bool { return address.Addr().IsPrivate() == t.described.Addr().IsPrivate() }
	return append(addresses, t.described)[max(slices.IndexFunc(addresses, hasSameScope), 0)]
}

func isLocal(address netip.Addr) bool {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	return err == nil && conn.Close() == nil
}
