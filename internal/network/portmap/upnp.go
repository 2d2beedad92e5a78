package portmap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
)

const (
	// searchTarget is also answered by version 2 devices.
	searchTarget      = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"
	searchTimeout     = 2 * time.Second
	searchPacketCount = 3

	// errorCodePermanentOnly is the answer of a router that grants no leases.
	errorCodePermanentOnly = 725
	maxAttemptCount        = 4
	// After a conflict, ports are drawn from the dynamic range.
	firstDynamicPort, dynamicPortCount = 49152, 16384
)

// connectionService is common to the WANIPConnection and WANPPPConnection services.
type connectionService interface {
	AddPortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string, internalPort uint16,
		internalClient string, isEnabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string) error
	GetStatusInfoCtx(ctx context.Context) (status, lastError string, uptimeSeconds uint32, err error)
}

type upnpGateway struct {
	routerIP, localIP net.IP
	service           connectionService // nil until the first AddMapping
}

func (g *upnpGateway) String() string { return "UPnP at " + g.routerIP.String() }

func (g *upnpGateway) AddMapping(ctx context.Context, mapping Mapping) (_ Mapping, err error) {
	if g.service == nil {
		if g.service, err = g.discoverService(ctx); err != nil {
			return Mapping{}, fmt.Errorf("%s: %w", g, err)
		}
	}
	leaseSeconds := uint32(mapping.Lifetime.Seconds())
	for range maxAttemptCount {
		err = g.service.AddPortMappingCtx(ctx, "", mapping.ExternalPort, "UDP", mapping.InternalPort, g.localIP.String(), true, "cohortnet", leaseSeconds)
		if err == nil {
			return mapping, nil
		}
		fault, isFault := errors.AsType[*soap.SOAPFaultError](err)
		if !isFault {
			break
		}
		if fault.Detail.UPnPError.Errorcode == errorCodePermanentOnly {
			leaseSeconds = 0
		} else { // routers report a taken or forbidden port with various codes
			mapping.ExternalPort = firstDynamicPort + rand.N[uint16](dynamicPortCount)
		}
	}
	return Mapping{}, fmt.Errorf("%s: %w", g, err)
}

func (g *upnpGateway) DeleteMapping(ctx context.Context, granted Mapping) error {
	return g.service.DeletePortMappingCtx(ctx, "", granted.ExternalPort, "UDP")
}

// discoverService searches only on the router's link, and ignores all other devices.
func (g *upnpGateway) discoverService(ctx context.Context) (connectionService, error) {
	locations, err := g.searchDevices(ctx)
	if err != nil {
		return nil, err
	}
	for _, location := range locations {
		if g.isOnRouter(location) {
			root, err := goupnp.DeviceByURLCtx(ctx, location)
			if err != nil {
				return nil, err
			}
			return g.selectService(ctx, root)
		}
	}
	return nil, errors.New("the router did not answer the search")
}

func (g *upnpGateway) searchDevices(ctx context.Context) (locations []*url.URL, _ error) {
	client, err := httpu.NewHTTPUClientAddr(g.localIP.String())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	responses, err := ssdp.RawSearch(ctx, client, searchTarget, searchPacketCount)
	for _, response := range responses {
		if location, err := response.Location(); err == nil {
			locations = append(locations, location)
		}
	}
	return locations, errors.Join(err, client.Close())
}

func (g *upnpGateway) isOnRouter(location *url.URL) bool {
	return location.Hostname() == g.routerIP.String()
}

// selectService returns the connected service. DSL routers list an idle one too.
func (g *upnpGateway) selectService(ctx context.Context, root *goupnp.RootDevice) (connectionService, error) {
	var services []connectionService
	root.Device.VisitServices(func(service *goupnp.Service) {
		client := goupnp.ServiceClient{SOAPClient: service.NewSOAPClient(), RootDevice: root, Service: service}
		switch {
		case !g.isOnRouter(&service.ControlURL.URL):
		case service.ServiceType == internetgateway2.URN_WANIPConnection_2:
			services = append(services, &internetgateway2.WANIPConnection2{ServiceClient: client})
		case service.ServiceType == internetgateway2.URN_WANIPConnection_1:
			services = append(services, &internetgateway2.WANIPConnection1{ServiceClient: client})
		case service.ServiceType == internetgateway2.URN_WANPPPConnection_1:
			services = append(services, &internetgateway2.WANPPPConnection1{ServiceClient: client})
		}
	})
	for _, service := range services {
		if status, _, _, err := service.GetStatusInfoCtx(ctx); err == nil && status == "Connected" {
			return service, nil
		}
	}
	return nil, fmt.Errorf("none of the router's %d connection services is connected", len(services))
}
