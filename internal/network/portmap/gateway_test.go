package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/huin/goupnp/soap"
)

// mockDevices serves one gateway device per path of the form /STATUS/EXTERNAL_IP. The status "Broken" has no
// description, and "Refusing" maps no port. mappedPath is that of the device that granted a mapping.
// The next faultCount requests for a mapping get a SOAP fault.
type mockDevices struct {
	mappedPath atomic.Value
	faultCount atomic.Int64
}

func (d *mockDevices) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	const serviceType = "urn:schemas-upnp-org:service:WANIPConnection:1"
	status, externalIP, _ := strings.Cut(request.URL.Path[1:], "/")
	_, action, _ := strings.Cut(strings.Trim(request.Header.Get("Soapaction"), `"`), "#")
	body := fmt.Sprintf(`<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><u:Response xmlns:u=%q>
		<NewConnectionStatus>%s</NewConnectionStatus><NewUptime>9</NewUptime><NewExternalIPAddress>%s</NewExternalIPAddress>
		</u:Response></s:Body></s:Envelope>`, serviceType, strings.Replace(status, "Refusing", "Connected", 1), externalIP)
	switch {
	case status == "Broken", status == "Refusing" && action == "AddPortMapping":
		http.Error(response, "", http.StatusInternalServerError)
		return
	case action == "":
		body = fmt.Sprintf(`<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service><serviceType>%s</serviceType>
			<controlURL>%s</controlURL></service></serviceList></device></root>`, serviceType, request.URL.Path)
	case action == "AddPortMapping" && d.faultCount.Add(-1) >= 0:
		response.WriteHeader(http.StatusInternalServerError)
		body = `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><s:Fault><faultcode>s:Client</faultcode>
			<detail><UPnPError><errorCode>501</errorCode></UPnPError></detail></s:Fault></s:Body></s:Envelope>`
	case action == "AddPortMapping":
		d.mappedPath.Store(request.URL.Path)
	}
	_, _ = response.Write([]byte(body)) // The client reports a failure.
}

func TestUPnPUsesTheDeviceThatCarriesTheTraffic(t *testing.T) {
	const deviceIP, floatingIP, active = "127.0.0.1", "127.0.0.254", "/Connected/192.0.2.1"
	for name, test := range map[string]struct {
		routerIP, link string
		paths          []string
		expected       any
	}{
		"first device is disconnected": {deviceIP, "127.0.0.0/24", []string{"/Disconnected/", active}, active},
		"first devices fail":           {deviceIP, "127.0.0.0/24", []string{"/Broken/", "/Refusing/192.0.2.1", active}, active},
		"floating address and standby": {floatingIP, "127.0.0.0/24", []string{"/Connected/192.0.2.2", active}, active},
		"device outside the link":      {floatingIP, "127.0.0.128/25", []string{active}, nil},
	} {
		devices := &mockDevices{}
		server := httptest.NewServer(devices)
		g := &upnpGateway{
			routerIP: netip.MustParseAddr(test.routerIP), localIP: netip.MustParseAddr(deviceIP),
			link: netip.MustParsePrefix(test.link), publicIP: netip.MustParseAddr("192.0.2.1"),
		}
		var locations []*url.URL
		for _, path := range test.paths {
			locations = append(locations, &url.URL{Scheme: "http", Host: server.Listener.Addr().String(), Path: path})
		}
		_, err := g.mapOnAnyDevice(t.Context(), locations, Mapping{7410, 7410, time.Minute})
		if actual := devices.mappedPath.Load(); actual != test.expected || (err == nil) != (actual != nil) {
			t.Errorf("%s: mappedPath=%v, err=%v, expected %v", name, actual, err, test.expected)
		}
		server.Close()
	}
}

func mapOnMockDevice(t *testing.T, devices *mockDevices) (Mapping, error) {
	t.Helper()
	server := httptest.NewServer(devices)
	defer server.Close()
	deviceIP := netip.MustParseAddr("127.0.0.1")
	g := &upnpGateway{routerIP: deviceIP, localIP: deviceIP, link: netip.PrefixFrom(deviceIP, 24)}
	return g.mapOnAnyDevice(t.Context(), []*url.URL{{Scheme: "http", Host: server.Listener.Addr().String(), Path: "/Connected/"}}, Mapping{7410, 7410, time.Minute})
}

func TestUPnPChangesThePortOnlyAfterARepeatedFault(t *testing.T) {
	for faultCount, keepsPort := range map[int64]bool{1: true, 2: false} {
		devices := &mockDevices{}
		devices.faultCount.Store(faultCount)
		if granted, err := mapOnMockDevice(t, devices); err != nil || (granted.ExternalPort == 7410) != keepsPort {
			t.Errorf("faultCount=%d: granted=%+v, err=%v, expected keepsPort=%t", faultCount, granted, err, keepsPort)
		}
	}
}

// The default transport reads HTTP_PROXY once, and never for a loopback address.
func TestUPnPUsesNoProxy(t *testing.T) {
	defaultTransport := http.DefaultTransport
	t.Cleanup(func() { http.DefaultTransport = defaultTransport })
	http.DefaultTransport = &http.Transport{Proxy: func(*http.Request) (*url.URL, error) { return nil, errors.New("the proxy was used") }}
	if _, err := mapOnMockDevice(t, &mockDevices{}); err != nil {
		t.Error(err)
	}
}

func TestNATPMPAcceptsSlowResponse(t *testing.T) {
	t.Parallel()
	const natPMPPort, delay = 5351, 2 * time.Second
	routerIP := net.IPv4(127, 53, byte(os.Getpid()>>8), byte(os.Getpid()))
	router, err := net.ListenUDP("udp", &net.UDPAddr{IP: routerIP, Port: natPMPPort})
	if err != nil {
		t.Skipf("this system has no loopback address %s: %v", routerIP, err)
	}
	t.Cleanup(func() { _ = router.Close() })
	go func() {
		request := make([]byte, 12)
		if _, client, err := router.ReadFromUDP(request); err == nil {
			time.Sleep(delay)
			_, _ = router.WriteToUDP(append([]byte{0, 128 + request[1], 0, 0, 0, 0, 0, 1}, request[4:]...), client) // The client reports a failure.
		}
	}()
	requested := Mapping{7410, 7410, time.Minute}
	if granted, err := newNATPMPGateway(routerIP, routerIP).AddMapping(t.Context(), requested); err != nil || granted != requested {
		t.Errorf("granted=%+v, err=%v, expected %+v", granted, err, requested)
	}
}

func TestGatewaysForwardToTheListenAddress(t *testing.T) {
	for listenIP, expected := range map[string]string{"0.0.0.0": "192.168.1.2", "::": "192.168.1.2", "192.168.1.3": "192.168.1.3"} {
		gateways, err := newGateways(&net.Interface{}, net.IPv4(192, 168, 1, 1), net.IPv4(192, 168, 1, 2), netip.MustParseAddr(listenIP), netip.Addr{})
		if actual := fmt.Sprint(gateways); err != nil || strings.Count(actual, " for "+expected) != 2 {
			t.Errorf("listenIP=%s: gateways=%s, err=%v, expected two for %s", listenIP, actual, err, expected)
		}
	}
}

// permanentOnlyService refuses every lease, and the next faultCount permanent mappings.
type permanentOnlyService struct {
	connectionService
	faultCount int
}

func (s *permanentOnlyService) AddPortMappingCtx(_ context.Context, _ string, _ uint16, _ string, _ uint16, _ string, _ bool, _ string, leaseSeconds uint32) error {
	fault := &soap.SOAPFaultError{}
	if leaseSeconds > 0 {
		fault.Detail.UPnPError.Errorcode = errorCodePermanentOnly
	} else if s.faultCount--; s.faultCount < 0 {
		return nil
	}
	return fault
}

func TestPermanentMappingChangesThePortOnlyAfterARepeatedFault(t *testing.T) {
	for faultCount, keepsPort := range map[int]bool{0: true, 1: true, 2: false} {
		g := &upnpGateway{service: &permanentOnlyService{faultCount: faultCount}}
		if granted, err := g.AddMapping(t.Context(), Mapping{7410, 7410, time.Minute}); err != nil || (granted.ExternalPort == 7410) != keepsPort {
			t.Errorf("faultCount=%d: granted=%+v, err=%v, expected keepsPort=%t", faultCount, granted, err, keepsPort)
		}
	}
}
