package portmap

import (
	"context"
	"fmt"
	"net"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// natPMPTimeout covers three transmissions. It is short because the library takes no context.
const natPMPTimeout = time.Second

type natPMPGateway struct {
	routerIP net.IP
	client   *natpmp.Client
}

func newNATPMPGateway(routerIP, localIP net.IP) *natPMPGateway {
	return &natPMPGateway{routerIP, natpmp.NewClientWithLocalAndTimeout(routerIP, localIP, natPMPTimeout)}
}

func (g *natPMPGateway) String() string { return "NAT-PMP at " + g.routerIP.String() }

func (g *natPMPGateway) AddMapping(_ context.Context, requested Mapping) (Mapping, error) {
	result, err := g.client.AddPortMappingWithDuration("udp", int(requested.InternalPort), int(requested.ExternalPort), requested.Lifetime)
	if err != nil {
		return Mapping{}, fmt.Errorf("%s: %w", g, err)
	}
	return Mapping{requested.InternalPort, result.MappedExternalPort, time.Duration(result.PortMappingLifetimeInSeconds) * time.Second}, nil
}

func (g *natPMPGateway) DeleteMapping(_ context.Context, granted Mapping) error {
	_, err := g.client.AddPortMapping("udp", int(granted.InternalPort), 0, 0)
	return err
}
