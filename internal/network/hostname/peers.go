package hostname

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"
)

// peerRefreshInterval is the age from which a use of a peer's name resolves it again.
const peerRefreshInterval = 10 * time.Second

// PeerList holds the peers that an operator configured, by address or by name. It is safe for concurrent use.
type PeerList struct {
	addresses []netip.AddrPort
	names     []*name
	ports     []uint16 // by index in names
}

// ParseHostPort splits a nonempty host from a nonzero port.
func ParseHostPort(hostPort string) (host string, port uint16, _ error) {
	host, portText, splitErr := net.SplitHostPort(hostPort)
	number, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || host == "" || number == 0 {
		return "", 0, fmt.Errorf("%q: expected a host and a nonzero port", hostPort)
	}
	return host, uint16(number), nil
}

// NewPeerList returns the list of addresses and of hostPorts, which ParseHostPort must accept.
func NewPeerList(resolver Resolver, addresses []netip.AddrPort, hostPorts []string) (*PeerList, error) {
	l := &PeerList{addresses: slices.Clip(addresses)}
	for _, hostPort := range hostPorts {
		host, port, err := ParseHostPort(hostPort)
		if err != nil {
			return nil, err
		}
		l.names, l.ports = append(l.names, &name{resolver: resolver, network: "ip", host: host}), append(l.ports, port)
	}
	return l, nil
}

// ListAddresses returns the known addresses without blocking, and starts the lookups that are due.
func (l *PeerList) ListAddresses() []netip.AddrPort {
	addresses := l.addresses
	for index, n := range l.names {
		n.startLookup(peerRefreshInterval)
		for _, address := range n.listAddresses(l.ports[index]) {
			if !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}
