package portmap

import (
	"fmt"
	"net/netip"

	"github.com/libp2p/go-netroute"
)

// ListGateways returns NAT-PMP and UPnP clients for the router on the route to the IPv4 address destination.
// It fails unless this host has a private address on that route. It sends nothing.
func ListGateways(destination netip.Addr) ([]Gateway, error) {
	table, err := netroute.New()
	if err != nil {
		return nil, fmt.Errorf("read the routing table: %w", err)
	}
	_, routerIP, localIP, err := table.Route(destination.AsSlice())
	if err != nil {
		return nil, fmt.Errorf("find the route to destination=%s: %w", destination, err)
	}
	if routerIP.To4() == nil || !localIP.IsPrivate() {
		return nil, fmt.Errorf("the route to destination=%s has gateway=%s and source=%s, expected a router and a private source", destination, routerIP, localIP)
	}
	return []Gateway{newNATPMPGateway(routerIP, localIP), &upnpGateway{routerIP: routerIP, localIP: localIP}}, nil
}
