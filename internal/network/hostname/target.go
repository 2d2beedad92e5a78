// Package hostname reaches authorities that are named in the DNS.
//
// A named authority is still identified by the address that its name had when it was described.
// That address is used until the name resolves, so a failing name costs nothing unless the authority
// has moved. The DNS is not trusted: everything that an authority says is signed.
package hostname

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	lookupTimeout = time.Second
	// A name is resolved again after refreshInterval, or after retryInterval if an address failed.
	refreshInterval = 5 * time.Minute
	retryInterval   = 2 * time.Second
)

// Resolver is the part of net.Resolver that a Target uses.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Target chooses among the addresses of one host. It is safe for concurrent use.
type Target struct {
	resolver Resolver
	host     string

	mutex      sync.Mutex
	address    netip.AddrPort
	candidates []netip.Addr
	lookedUpAt time.Time
	hasFailed  bool
}

// NewTarget returns a target that starts at address. If host is empty, it stays there.
func NewTarget(resolver Resolver, host string, address netip.AddrPort) *Target {
	return &Target{resolver: resolver, host: host, address: address}
}

// ResolveAddress returns the address to try next. It keeps the current one while the name has it or
// does not resolve. The IP version never changes, so that all authorities see one source address of a peer.
func (t *Target) ResolveAddress(ctx context.Context) netip.AddrPort {
	if t.startLookup() {
		ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
		network := "ip6"
		if t.getAddress().Addr().Is4() {
			network = "ip4"
		}
		if candidates, err := t.resolver.LookupNetIP(ctx, network, t.host); err == nil {
			t.setCandidates(candidates)
		}
	}
	return t.getAddress()
}

// ReportFailure moves on to the name's next address, unless the target has already left address.
func (t *Target) ReportFailure(address netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if address != t.address {
		return
	}
	t.hasFailed = true
	if index := slices.Index(t.candidates, address.Addr()); index >= 0 {
		t.address = netip.AddrPortFrom(t.candidates[(index+1)%len(t.candidates)], address.Port())
	}
}

func (t *Target) getAddress() netip.AddrPort {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.address
}

// startLookup assigns a due lookup to the caller. Concurrent callers do not wait for it.
func (t *Target) startLookup() (isDue bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	age := time.Since(t.lookedUpAt)
	if t.host == "" || age < retryInterval || age < refreshInterval && !t.hasFailed {
		return false
	}
	t.lookedUpAt = time.Now()
	t.hasFailed = false
	return true
}

func (t *Target) setCandidates(candidates []netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.candidates = nil
	for _, candidate := range candidates {
		t.candidates = append(t.candidates, candidate.Unmap())
	}
	slices.SortFunc(t.candidates, netip.Addr.Compare) // servers rotate their answers
	t.candidates = slices.Compact(t.candidates)
	if len(t.candidates) > 0 && !slices.Contains(t.candidates, t.address.Addr()) {
		t.address = netip.AddrPortFrom(t.candidates[0], t.address.Port())
	}
}
