// Package hostname reaches authorities that are named in the DNS.
//
// A named authority is still identified by the address that its name had when it was described. The DNS
// only adds addresses to try, so a name that fails or is slow costs nothing unless the authority has moved, and wrong
// records cost fallbackDelay at growing intervals. The DNS is not trusted: everything that an authority says is signed.
package hostname

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// LookupTimeout covers both attempts of a system resolver with two servers and the default timeout of 5 s.
	// If the first server is silent and one datagram of the second is lost, the answer arrives just after 15 s.
	LookupTimeout = 20 * time.Second
	// A name is resolved again after refreshInterval, or after retryInterval if an address failed.
	refreshInterval = 5 * time.Minute
	retryInterval   = 2 * time.Second
)

// Resolver is the part of net.Resolver that this package uses.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// name caches the addresses of one host. Its lookups outlast their callers, whose deadlines can be
// shorter than the DNS needs. It is safe for concurrent use.
type name struct {
	resolver      Resolver
	network, host string

	mutex      sync.Mutex
	addresses  []netip.Addr
	lookedUpAt time.Time
	isPending  bool
	done       chan struct{} // closed when the latest lookup ends
}

// startLookup starts a lookup unless one is pending or younger than maxAge. The result is closed when that lookup ends.
func (n *name) startLookup(maxAge time.Duration) <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.isPending && (n.done == nil || time.Since(n.lookedUpAt) >= maxAge) {
		n.isPending, n.done = true, make(chan struct{})
		go n.updateAddresses()
	}
	return n.done
}

// updateAddresses keeps the previous addresses if the lookup yields none.
func (n *name) updateAddresses() {
	ctx, cancel := context.WithTimeout(context.Background(), LookupTimeout)
	defer cancel()
	addresses, _ := lookUpAddresses(ctx, n.resolver, n.network, n.host) // A failure has no records.
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(addresses) > 0 {
		n.addresses = addresses
	}
	n.isPending, n.lookedUpAt = false, time.Now()
	close(n.done)
}

// listAddresses returns the latest addresses with port.
func (n *name) listAddresses(port uint16) (addresses []netip.AddrPort) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, address := range n.addresses {
		addresses = append(addresses, netip.AddrPortFrom(address, port))
	}
	return addresses
}

// lookUpAddresses returns the unicast addresses of host in ascending order. DNS filters answer with an unspecified one.
func lookUpAddresses(ctx context.Context, resolver Resolver, network, host string) (addresses []netip.Addr, _ error) {
	if host == "" {
		return nil, nil
	}
	records, err := resolver.LookupNetIP(ctx, network, host)
	for _, record := range records {
		if address := record.Unmap(); address.IsGlobalUnicast() || address.IsLoopback() {
			addresses = append(addresses, address)
		}
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return slices.Compact(addresses), err
}

func getNetwork(isIPv4 bool) string {
	if isIPv4 {
		return "ip4"
	}
	return "ip6"
}

// canReplace reports whether a record of a name can stand for its described address. Hosts files and DNS
// filters map public names to loopback addresses.
func canReplace(record, described netip.Addr) bool {
	return !record.IsLoopback() || described.IsLoopback()
}

// LookUpOtherVersion returns an address of host with the port of address and the other IP version.
// It returns the zero value if there is none, and isAnswered is false if that is because the DNS failed.
func LookUpOtherVersion(ctx context.Context, resolver Resolver, host string, address netip.AddrPort) (_ netip.AddrPort, isAnswered bool) {
	records, err := lookUpAddresses(ctx, resolver, getNetwork(!address.Addr().Is4()), host)
	for _, record := range records {
		if canReplace(record, address.Addr()) {
			return netip.AddrPortFrom(record, address.Port()), true
		}
	}
	failure, isDNSError := errors.AsType[*net.DNSError](err)
	return netip.AddrPort{}, !isDNSError || failure.IsNotFound
}
