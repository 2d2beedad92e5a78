// Package limit defines the host to which a request is attributed, and limits on rate and concurrency per key.
package limit

import "net/netip"

// hostPrefixLength is the length of the IPv6 prefix that one subscriber controls.
const hostPrefixLength = 64

// Host identifies the senders that share limits. It is comparable.
type Host struct {
	prefix [16]byte
	port   uint16
}

// GetHost returns the IPv4 address or the IPv6 /64 of address. Loopback and private addresses are
// not routed from the Internet, and private networks run many peers per address, so each of
// their sockets is a host.
func GetHost(address netip.AddrPort) Host {
	ip := address.Addr().Unmap()
	host := Host{prefix: ip.As16()}
	if ip.IsLoopback() || ip.IsPrivate() {
		host.port = address.Port()
	} else if ip.Is6() {
		clear(host.prefix[hostPrefixLength/8:])
	}
	return host
}
