package hostname

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
)

// Target orders the addresses of one host. They all have one IP version, so that all authorities see the
// same source address of a peer. It is safe for concurrent use.
type Target struct {
	name      name
	described netip.AddrPort

	mutex sync.Mutex
	// working answered last.
	working netip.AddrPort
}

// NewTarget returns the target that was described at address. If host is empty, it has no other.
func NewTarget(resolver Resolver, host string, address netip.AddrPort) *Target {
	return &Target{name: name{resolver: resolver, network: getNetwork(address.Addr().Is4()), host: host}, described: address, working: address}
}

// ResolveAddresses returns the addresses to try, in order. It waits for a recent lookup until ctx ends.
func (t *Target) ResolveAddresses(ctx context.Context) []netip.AddrPort {
	select {
	case <-t.name.startLookup(retryInterval):
	case <-ctx.Done():
	}
	return t.listAddresses()
}

// listAddresses starts with the name's records, and among them with the working one. Any other address follows
// even if it answered last: a host that has moved may have left it to somebody else, who answers too.
func (t *Target) listAddresses() (addresses []netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	candidates := t.name.listAddresses(t.described.Port())
	if slices.Contains(candidates, t.working) {
		addresses = append(addresses, t.working)
	}
	for _, candidate := range append(candidates, t.working, t.described) {
		if canReplace(candidate.Addr(), t.described.Addr()) && !slices.Contains(addresses, candidate) {
			addresses = append(addresses, candidate)
		}
	}
	return addresses
}

// ReportSuccess makes address the working one.
func (t *Target) ReportSuccess(address netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.working = address
}

// FindListenAddress returns an address of the target that this machine has, or else the described one. If that
// is public, a private one is the last choice, because a hosts file can map the name to an internal interface.
func (t *Target) FindListenAddress(ctx context.Context) netip.AddrPort {
	addresses := slices.DeleteFunc(t.ResolveAddresses(ctx), func(address netip.AddrPort) bool { return !isLocal(address.Addr()) })
	hasSameScope := func(address netip.AddrPort) bool { return address.Addr().IsPrivate() == t.described.Addr().IsPrivate() }
	return append(addresses, t.described)[max(slices.IndexFunc(addresses, hasSameScope), 0)]
}

func isLocal(address netip.Addr) bool {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	return err == nil && conn.Close() == nil
}
