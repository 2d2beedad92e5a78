package node

import "net/netip"

// findReachability reports whether the authorities reach the peer at address. That is unknown until they have answered.
func (p *Peer) findReachability(address netip.AddrPort) (isReachable, isKnown bool) {
	status := p.admission.Status()
	return status.Reachable && status.ObservedAddress.Addr() == address.Addr(), status.ObservedAddress.IsValid()
}
