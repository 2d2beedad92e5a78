package kademlia

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"github.com/multiformats/go-multiaddr"
)

const (
	// A run's port is drawn from below the ephemeral range, so that concurrent runs rarely share it.
	firstPort = 2000
	portCount = 7000
	// firstAddress is 127.200.0.1.
	firstAddress = 127<<24 | 200<<16 | 1
)

// addressPlan gives every host of a run its own loopback IP address, which requires Linux.
type addressPlan struct{ Port uint16 }

func (p addressPlan) getAddress(hostIndex int) netip.AddrPort {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], firstAddress+uint32(hostIndex))
	return netip.AddrPortFrom(netip.AddrFrom4(ip), p.Port)
}

func (p addressPlan) getMultiaddr(hostIndex int, transport string) multiaddr.Multiaddr {
	format := "/ip4/%s/udp/%d/quic-v1"
	if transport == TransportTCP {
		format = "/ip4/%s/tcp/%d"
	}
	return multiaddr.StringCast(fmt.Sprintf(format, p.getAddress(hostIndex).Addr(), p.Port))
}

func getHostIndex(address netip.AddrPort) int {
	ip := address.Addr().As4()
	return int(binary.BigEndian.Uint32(ip[:]) - firstAddress)
}
