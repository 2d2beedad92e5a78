package node

import (
	"net"
	"net/netip"
	"slices"
)

// translationCheck is the result of isUntranslated for one address.
type translationCheck struct {
	address        netip.AddrPort
	isUntranslated bool
}

// findReachability reports whether other hosts can reach address, the peer's external one: no NAT translates it, the operator
// has configured it, or an authority's probe has arrived there. That is unknown until the authorities have observed an address.
func (p *Peer) findReachability(address netip.AddrPort) (isReachable, isKnown bool) {
	status := p.admission.Status()
	check := p.translationCheck.Load()
	if check == nil || check.address != address {
		check = &translationCheck{address, isUntranslated(address, p.Address())}
		p.translationCheck.Store(check)
	}
	isForwarded := status.ObservedAddress.Addr() == address.Addr().Unmap() && (status.Reachable || p.config.PublicAddress.IsValid())
	return check.isUntranslated || isForwarded, status.ObservedAddress.IsValid()
}

// isUntranslated reports whether external is an IPv4 address of the socket that listens on listenAddress.
// An IPv6 address is no evidence, because home routers filter inbound IPv6 traffic without translating it.
func isUntranslated(external, listenAddress netip.AddrPort) bool {
	if !external.Addr().Is4() || external.Port() != listenAddress.Port() {
		return false
	}
	if !listenAddress.Addr().IsUnspecified() {
		return external.Addr() == listenAddress.Addr()
	}
	interfaceAddresses, _ := net.InterfaceAddrs() // without them, the address counts as translated
	return slices.ContainsFunc(interfaceAddresses, func(interfaceAddress net.Addr) bool {
		prefix, err := netip.ParsePrefix(interfaceAddress.String())
		return err == nil && prefix.Addr() == external.Addr()
	})
}
