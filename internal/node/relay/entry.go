package relay

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/hostname"
)

const (
	routeCheckInterval = 5 * time.Second
	// relayedRouteCheckInterval applies without a route, because a host can get its addresses seconds apart.
	relayedRouteCheckInterval = 250 * time.Millisecond
	// Names are resolved again after nameCheckInterval, or after routeCheckInterval while no entry point is known.
	nameCheckInterval = time.Minute
	lookupTimeout     = 2 * time.Second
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
// and empty if the peer needs no relay or has none.
type entryPoints struct {
	// byAuthority is keyed by epoch.Authority.Address.
	byAuthority map[netip.AddrPort]netip.AddrPort
	relays      []netip.AddrPort
}

// entryCache keeps the entry points current. It is safe for concurrent use.
type entryCache struct {
	config EntryConfig

	mutex  sync.Mutex
	points entryPoints
	// knownAddresses holds the last address that each authority's name had, as in entryPoints.byAuthority. It is immutable.
	knownAddresses        map[netip.AddrPort]netip.AddrPort
	expiresAt, namesDueAt time.Time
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
	isLookupDue := !time.Now().Before(c.namesDueAt)
	if isLookupDue {
		c.lookUpAuthorities(authorities)
		c.namesDueAt = time.Now().Add(nameCheckInterval)
	}
	c.points, c.expiresAt = c.listEntryPoints(authorities), time.Now().Add(relayedRouteCheckInterval)
	if isLookupDue && len(c.points.relays) == 0 {
		c.namesDueAt = time.Now().Add(routeCheckInterval)
	}
	return c.points
}

func (c *entryCache) getKnownAddresses() map[netip.AddrPort]netip.AddrPort {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.knownAddresses
}

// lookUpAuthorities keeps the known address of a name that fails. It has no caller's context, because all callers share its result.
func (c *entryCache) lookUpAuthorities(authorities epoch.AuthoritySet) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses := make([]netip.AddrPort, len(authorities))
	var lookups sync.WaitGroup
	for index, authority := range authorities {
		lookups.Go(func() {
			address, _ := hostname.LookUpOtherVersion(ctx, c.config.Names, authority.Host, authority.Address)
			addresses[index] = cmp.Or(address, c.knownAddresses[authority.Address])
		})
	}
	lookups.Wait()
	c.knownAddresses = map[netip.AddrPort]netip.AddrPort{}
	for index, address := range addresses {
		if address.IsValid() {
			c.knownAddresses[authorities[index].Address] = address
		}
	}
}

func (c *entryCache) listEntryPoints(authorities epoch.AuthoritySet) entryPoints {
	points := entryPoints{byAuthority: map[netip.AddrPort]netip.AddrPort{}}
	for _, authority := range authorities {
		if address := c.knownAddresses[authority.Address]; address.IsValid() && c.config.HasRoute(address) {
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
