package portmap

import (
	"fmt"
	"net"
	"net/netip"

	"github.com/libp2p/go-netroute"
)

// ListGateways returns NAT-PMP and UPnP clients for the router on the route to the IPv4 address destination.
// They map a port of listenIP or, if that is unspecified, of the route's source. It fails unless that address is private.
// publicIP is this host's address beyond the router. It sends nothing.
func ListGateways(destination, listenIP, publicIP netip.Addr) ([]Gateway, error) {
	table, err := netroute.New()
	if err != nil {
		return nil, fmt.Errorf("read the routing table: %w", err)
	}
	device, routerIP, localIP, err := table.Route(destination.AsSlice())
	if err != nil {
		return nil, fmt.Errorf("find the route to destination=%s: %w", destination, err)
	}
	return newGateways(device, routerIP, localIP, listenIP, publicIP)
}

func newGateways(device *net.Interface, routerIP, localIP net.IP, listenIP, publicIP netip.Addr) ([]Gateway, error) {
	if !listenIP.IsUnspecified() {
		localIP = listenIP.AsSlice()
	}
	if routerIP.To4() == nil || !localIP.IsPrivate() {
		return nil, fmt.Errorf("the route has gateway=%s and source=%s, expected a router and a private source", routerIP, localIP)
	}
	upnp := &upnpGateway{routerIP: convertIP(routerIP), localIP: convertIP(localIP), publicIP: publicIP}
	upnp.link = findLink(device, upnp.routerIP)
	return []Gateway{newNATPMPGateway(routerIP, localIP), upnp}, nil
}

func convertIP(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip) // The routing table holds valid addresses.
	return address.Unmap()
}

// findLink returns the subnet of device that holds routerIP, or routerIP alone.
func findLink(device *net.Interface, routerIP netip.Addr) netip.Prefix {
	addresses, _ := device.Addrs() // A failure has no addresses.
	for _, address := range addresses {
		if subnet, err := netip.ParsePrefix(address.String()); err == nil && subnet.Contains(routerIP) {
			return subnet
		}
	}
	return netip.PrefixFrom(routerIP, routerIP.BitLen())
}
