package relay

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/request"
)

const (
	routeCheckInterval = 5 * time.Second
	// relayedRouteCheckInterval applies without a route, because a host can get its addresses seconds apart.
	relayedRouteCheckInterval = 250 * time.Millisecond
	// A name is resolved again after nameCheckInterval, or after routeCheckInterval while it has no known address.
	nameCheckInterval = time.Minute
	// Calls wait for the DNS for firstLookupWait if no address has ever been looked up or stored, and otherwise for lookupWait.
	firstLookupWait = 2 * time.Second
	lookupWait      = 100 * time.Millisecond
)

// EntryConfig tells a Bridge whether it is needed, and where it enters the network.
type EntryConfig struct {
	// HasRoute reports whether the peer's socket can send to an address.
	HasRoute       func(netip.AddrPort) bool
	GetAuthorities func() epoch.AuthoritySet
	Names          hostname.Resolver
	// Hostnames wraps the network of the Bridge, so that a call to an entry point tries each address of its name.
	Hostnames          *hostname.Table
	ListBootstrapPeers func() []netip.AddrPort
}

// HasRoute reports whether a socket that is bound to local can send to remote. It sends nothing.
func HasRoute(local netip.Addr, remote netip.AddrPort) bool {
	var source *net.UDPAddr
	if !local.IsUnspecified() {
		source = &net.UDPAddr{IP: local.AsSlice()}
	}
	conn, err := net.DialUDP("udp", source, net.UDPAddrFromAddrPort(remote))
	return err == nil && conn.Close() == nil
}

// entryPoints holds addresses of the IP version that the network does not use. It is immutable,
// and has no addresses if the peer needs no relay or has none.
type entryPoints struct {
	// byAuthority is keyed by epoch.Authority.Address.
	byAuthority map[netip.AddrPort]netip.AddrPort
	relays      []netip.AddrPort
	// runningLookups has the keys of byAuthority for which the DNS can still add an address.
	runningLookups map[netip.AddrPort]bool
}

// isAwaitingRelay reports whether there is no relay, and a running lookup can yield one.
func (p entryPoints) isAwaitingRelay() bool { return len(p.relays) == 0 && len(p.runningLookups) > 0 }

// isAwaitingAuthority reports whether the authority at address has no entry point, and a running lookup can yield one.
func (p entryPoints) isAwaitingAuthority(address netip.AddrPort) bool {
	return p.runningLookups[address] && !p.byAuthority[address].IsValid()
}

// entryCache keeps the entry points current. It is safe for concurrent use.
type entryCache struct {
	config EntryConfig

	mutex     sync.Mutex
	points    entryPoints
	expiresAt time.Time

	// namesMutex guards the fields below, which have the keys of entryPoints.byAuthority. Lookups outlast the holder of mutex.
	namesMutex sync.Mutex
	// knownAddresses holds the last address that each authority's name had.
	knownAddresses map[netip.AddrPort]netip.AddrPort
	lookupDueAt    map[netip.AddrPort]time.Time
	runningLookups map[netip.AddrPort]bool
}

// waitForEntryPoints waits until ctx ends for lookups that can yield the entry point that a call to destination needs:
// any one if the call isRelayable, and otherwise that of destination itself.
func (c *entryCache) waitForEntryPoints(ctx context.Context, destination netip.AddrPort, isRelayable bool) entryPoints {
	for {
		points := c.resolveEntryPoints()
		isAwaiting := points.isAwaitingRelay() || !isRelayable && points.isAwaitingAuthority(destination)
		if !isAwaiting || c.config.HasRoute(destination) || request.Sleep(ctx, relayedRouteCheckInterval) != nil {
			return points
		}
	}
}

func (c *entryCache) resolveEntryPoints() entryPoints {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().Before(c.expiresAt) {
		return c.points
	}
	authorities := c.config.GetAuthorities()
	if c.config.HasRoute(authorities[0].Address) {
		c.points, c.expiresAt = entryPoints{}, time.Now().Add(routeCheckInterval)
		return c.points
	}
	done, maxWait := c.startLookups(authorities)
	select {
	case <-done:
	case <-time.After(maxWait):
	}
	c.points, c.expiresAt = c.listEntryPoints(authorities), time.Now().Add(relayedRouteCheckInterval)
	return c.points
}

func (c *entryCache) getKnownAddresses() map[netip.AddrPort]netip.AddrPort {
	c.namesMutex.Lock()
	defer c.namesMutex.Unlock()
	return maps.Clone(c.knownAddresses)
}

// startLookups starts the lookups that are due, and forgets former authorities. done is closed when those lookups have ended.
func (c *entryCache) startLookups(authorities epoch.AuthoritySet) (_ <-chan struct{}, maxWait time.Duration) {
	c.namesMutex.Lock()
	defer c.namesMutex.Unlock()
	maxWait = lookupWait
	if len(c.knownAddresses) == 0 && len(c.lookupDueAt) == 0 {
		maxWait = firstLookupWait
	}
	known, dueAt := map[netip.AddrPort]netip.AddrPort{}, map[netip.AddrPort]time.Time{}
	var lookups sync.WaitGroup
	for _, authority := range authorities {
		if address := c.knownAddresses[authority.Address]; address.IsValid() {
			known[authority.Address] = address
		}
		if dueAt[authority.Address] = c.lookupDueAt[authority.Address]; !time.Now().Before(dueAt[authority.Address]) {
			dueAt[authority.Address] = time.Now().Add(nameCheckInterval)
			c.runningLookups[authority.Address] = true
			lookups.Go(func() { c.lookUpAuthority(authority) })
		}
	}
	c.knownAddresses, c.lookupDueAt = known, dueAt
	done := make(chan struct{})
	go func() {
		lookups.Wait()
		close(done)
	}()
	return done, maxWait
}

// lookUpAuthority keeps the known address of a name that fails. It has no caller's context, because all callers share its result.
func (c *entryCache) lookUpAuthority(authority epoch.Authority) {
	ctx, cancel := context.WithTimeout(context.Background(), hostname.LookupTimeout)
	defer cancel()
	address, _ := hostname.LookUpOtherVersion(ctx, c.config.Names, authority.Host, authority.Address)
	c.namesMutex.Lock()
	defer c.namesMutex.Unlock()
	delete(c.runningLookups, authority.Address)
	if address.IsValid() {
		c.knownAddresses[authority.Address] = address
	} else if !c.knownAddresses[authority.Address].IsValid() {
		c.lookupDueAt[authority.Address] = time.Now().Add(routeCheckInterval)
	}
}

func (c *entryCache) listEntryPoints(authorities epoch.AuthoritySet) entryPoints {
	c.namesMutex.Lock()
	known, points := maps.Clone(c.knownAddresses), entryPoints{byAuthority: map[netip.AddrPort]netip.AddrPort{}, runningLookups: maps.Clone(c.runningLookups)}
	c.namesMutex.Unlock()
	for _, authority := range authorities {
		if address := known[authority.Address]; address.IsValid() && c.config.HasRoute(address) {
			c.config.Hostnames.AddAuthorities(epoch.AuthoritySet{{Host: authority.Host, Address: address}})
			points.byAuthority[authority.Address] = address
			points.relays = append(points.relays, address)
		}
	}
	for _, address := range c.config.ListBootstrapPeers() {
		if !hasSameVersion(address, authorities[0].Address) && c.config.HasRoute(address) {
			points.relays = append(points.relays, address)
		}
	}
	return points
}
