package portmap

import (
	"context"
	"fmt"
	"net"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// natPMPTimeout covers five of the nine transmissions of RFC 6886. A silent router delays UPnP by that long.
const natPMPTimeout = 8 * time.Second

type natPMPGateway struct {
	routerIP, localIP net.IP
	client            *natpmp.Client
}

func newNATPMPGateway(routerIP, localIP net.IP) *natPMPGateway {
	return &natPMPGateway{routerIP, localIP, natpmp.NewClientWithLocalAndTimeout(routerIP, localIP, natPMPTimeout)}
}

func (g *natPMPGateway) String() string {
	return fmt.Sprintf("NAT-PMP at %s for %s", g.routerIP, g.localIP)
}

// AddMapping abandons the exchange when ctx ends, because the library takes no context.
func (g *natPMPGateway) AddMapping(ctx context.Context, requested Mapping) (Mapping, error) {
	var result *natpmp.AddPortMappingResult
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = g.client.AddPortMappingWithDuration("udp", int(requested.InternalPort), int(requested.ExternalPort), requested.Lifetime)
		done <- err
	}()
	select {
	case <-ctx.Done():
		return Mapping{}, fmt.Errorf("%s: %w", g, ctx.Err())
	case err := <-done:
		if err != nil {
			return Mapping{}, fmt.Errorf("%s: %w", g, err)
		}
		return Mapping{requested.InternalPort, result.MappedExternalPort, time.Duration(result.PortMappingLifetimeInSeconds) * time.Second}, nil
	}
}

func (g *natPMPGateway) DeleteMapping(ctx context.Context, granted Mapping) error {
	_, err := g.AddMapping(ctx, Mapping{InternalPort: granted.InternalPort})
	return err
}
