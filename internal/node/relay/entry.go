package relay

import (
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
	nameCheckInterval  = time.Minute
	lookupTimeout      = 2 * time.Second
)

// EntryConfig tells a Bridge whether it is needed, and where it enters the network.
type EntryConfig struct {
	// HasRoute reports whether the peer's socket can send to an address.
	HasRoute           func(netip.AddrPort) bool
	GetAuthorities     func() epoch.AuthoritySet
	Names              hostname.Resolver
	BootstrapAddresses []netip.AddrPort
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

	mutex     sync.Mutex
	points    entryPoints
	expiresAt time.Time
}

func (c *entryCache) resolveEntryPoints() entryPoints {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().Before(c.expiresAt) {
		return c.points
	}
	interval := routeCheckInterval
	if authorities := c.config.GetAuthorities(); c.config.HasRoute(authorities[0].Address) {
		c.points = entryPoints{}
	} else if points := c.lookUpEntryPoints(authorities); len(points.relays) > 0 { // an outage of the DNS changes nothing
		c.points = points
		interval = nameCheckInterval
	}
	c.expiresAt = time.Now().Add(interval)
	return c.points
}

// lookUpEntryPoints has no caller's context, because all callers share its result.
func (c *entryCache) lookUpEntryPoints(authorities epoch.AuthoritySet) entryPoints {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses := make([]netip.AddrPort, len(authorities))
	var lookups sync.WaitGroup
	for index, authority := range authorities {
		lookups.Go(func() {
			addresses[index] = hostname.LookUpOtherVersion(ctx, c.config.Names, authority.Host, authority.Address)
		})
	}
	lookups.Wait()

	points := entryPoints{byAuthority: map[netip.AddrPort]netip.AddrPort{}}
	for index, address := range addresses {
		if address.IsValid() && c.config.HasRoute(address) {
			points.byAuthority[authorities[index].Address] = address
			points.relays = append(points.relays, address)
		}
	}
	for _, address := range c.config.BootstrapAddresses {
		if !hasSameVersion(address, authorities[0].Address) && c.config.HasRoute(address) {
			points.relays = append(points.relays, address)
		}
	}
	return points
}
