package portmap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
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
	// deviceTimeout leaves time for further devices.
	deviceTimeout = 4 * time.Second

	// errorCodePermanentOnly is the answer of a router that grants no leases.
	errorCodePermanentOnly = 725
	maxAttemptCount        = 6
	// After a conflict, ports are drawn from the dynamic range.
	firstDynamicPort, dynamicPortCount = 49152, 16384
)

// directClient ignores HTTP_PROXY, since the router is on the local link.
var directClient = http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// The library takes the client for device descriptions only from this variable.
func init() { goupnp.HTTPClientDefault = &directClient }

// connectionService is common to the WANIPConnection and WANPPPConnection services.
type connectionService interface {
	AddPortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string, internalPort uint16,
		internalClient string, isEnabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string) error
	GetStatusInfoCtx(ctx context.Context) (status, lastError string, uptimeSeconds uint32, err error)
	GetExternalIPAddressCtx(ctx context.Context) (externalIP string, err error)
}

type upnpGateway struct {
	routerIP, localIP, publicIP netip.Addr
	link                        netip.Prefix
	service                     connectionService // nil until one has granted a mapping
}

func (g *upnpGateway) String() string { return fmt.Sprintf("UPnP at %s for %s", g.routerIP, g.localIP) }

func (g *upnpGateway) AddMapping(ctx context.Context, requested Mapping) (Mapping, error) {
	if g.service != nil {
		return g.requestMapping(ctx, g.service, requested)
	}
	locations, err := g.searchDevices(ctx)
	if err != nil {
		return Mapping{}, fmt.Errorf("%s: %w", g, err)
	}
	return g.mapOnAnyDevice(ctx, locations, requested)
}

// mapOnAnyDevice sets g.service to the first service of the devices at locations that grants requested.
func (g *upnpGateway) mapOnAnyDevice(ctx context.Context, locations []*url.URL, requested Mapping) (Mapping, error) {
	failure := fmt.Errorf("%s: none of deviceCount=%d is connected and grants a mapping", g, len(locations))
	for _, location := range locations {
		services, err := g.listServices(ctx, location)
		failure = errors.Join(failure, err)
		for _, service := range services {
			granted, err := g.requestMapping(ctx, service, requested)
			if err == nil {
				g.service = service
				return granted, nil
			}
			failure = errors.Join(failure, err)
		}
	}
	return Mapping{}, failure
}

func (g *upnpGateway) requestMapping(ctx context.Context, service connectionService, mapping Mapping) (_ Mapping, err error) {
	leaseSeconds, faultCount := uint32(mapping.Lifetime.Seconds()), 0
	for range maxAttemptCount {
		err = service.AddPortMappingCtx(ctx, "", mapping.ExternalPort, "UDP", mapping.InternalPort, g.localIP.String(), true, "cohortnet", leaseSeconds)
		if err == nil {
			return mapping, nil
		}
		fault, isFault := errors.AsType[*soap.SOAPFaultError](err)
		if !isFault {
			break
		}
		if fault.Detail.UPnPError.Errorcode == errorCodePermanentOnly {
			leaseSeconds = 0
		} else if faultCount++; faultCount > 1 { // Routers report a taken or forbidden port with the same codes as a transient failure.
			mapping.ExternalPort = firstDynamicPort + rand.N[uint16](dynamicPortCount)
		}
	}
	return Mapping{}, fmt.Errorf("%s: %w", g, err)
}

func (g *upnpGateway) DeleteMapping(ctx context.Context, granted Mapping) error {
	return g.service.DeletePortMappingCtx(ctx, "", granted.ExternalPort, "UDP")
}

func (g *upnpGateway) searchDevices(ctx context.Context) (locations []*url.URL, _ error) {
	client, err := httpu.NewHTTPUClientAddr(g.localIP.String())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	responses, err := ssdp.RawSearch(ctx, client, searchTarget, searchPacketCount) //nolint:bodyclose // the bodies are in memory
	for _, response := range responses {
		if location, err := response.Location(); err == nil {
			locations = append(locations, location)
		}
	}
	return locations, errors.Join(err, client.Close())
}

// listServices returns the services of the device at location that carry this host's traffic. It contacts no host outside g.link.
func (g *upnpGateway) listServices(ctx context.Context, location *url.URL) (services []connectionService, _ error) {
	deviceIP, err := netip.ParseAddr(location.Hostname())
	if err != nil || !g.link.Contains(deviceIP) {
		return nil, fmt.Errorf("device at host=%.64q is outside link=%s", location.Hostname(), g.link)
	}
	ctx, cancel := context.WithTimeout(ctx, deviceTimeout)
	defer cancel()
	root, err := goupnp.DeviceByURLCtx(ctx, location)
	if err != nil {
		return nil, err
	}
	root.Device.VisitServices(func(service *goupnp.Service) {
		client := goupnp.ServiceClient{SOAPClient: service.NewSOAPClient(), RootDevice: root, Service: service}
		client.SOAPClient.HTTPClient = directClient
		switch {
		case service.ControlURL.URL.Hostname() != location.Hostname():
		case service.ServiceType == internetgateway2.URN_WANIPConnection_2:
			services = append(services, &internetgateway2.WANIPConnection2{ServiceClient: client})
		case service.ServiceType == internetgateway2.URN_WANIPConnection_1:
			services = append(services, &internetgateway2.WANIPConnection1{ServiceClient: client})
		case service.ServiceType == internetgateway2.URN_WANPPPConnection_1:
			services = append(services, &internetgateway2.WANPPPConnection1{ServiceClient: client})
		}
	})
	return slices.DeleteFunc(services, func(service connectionService) bool { return !g.carriesTraffic(ctx, deviceIP, service) }), nil
}

// carriesTraffic reports whether service is connected; DSL routers list an idle one too. With a floating gateway address, the
// router answers from another address, and only its external address tells it from a standby.
func (g *upnpGateway) carriesTraffic(ctx context.Context, deviceIP netip.Addr, service connectionService) bool {
	if status, _, _, err := service.GetStatusInfoCtx(ctx); err != nil || status != "Connected" {
		return false
	}
	if deviceIP == g.routerIP {
		return true
	}
	externalIP, err := service.GetExternalIPAddressCtx(ctx)
	return err == nil && externalIP == g.publicIP.String()
}
