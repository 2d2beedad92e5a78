package cohortp2p

import (
	"slices"
	"strings"
	"testing"

	"github.com/libp2p/go-libp2p"
	"github.com/multiformats/go-multiaddr"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/format/epoch"
)

func TestEachInterfaceIsAdvertisedBeforeLoopback(t *testing.T) {
	hosts := []string{"/ip4/127.0.0.1/", "/ip4/172.17.0.1/", "/ip4/172.18.0.1/", "/ip4/192.168.1.5/"}
	var addresses []multiaddr.Multiaddr
	for _, host := range hosts {
		for _, transport := range []string{"tcp/1", "udp/1/quic-v1", "udp/2/quic-v1/webtransport", "udp/3/webrtc-direct"} {
			addresses = append(addresses, multiaddr.StringCast(host+transport))
		}
	}
	router := &Router{
		host:    startHost(t, libp2p.AddrsFactory(func([]multiaddr.Multiaddr) []multiaddr.Multiaddr { return slices.Clone(addresses) })),
		genesis: &cohortnet.Genesis{Parameters: epoch.Parameters{AllowPrivateAddresses: true}},
	}
	advertised := router.listAddresses()
	for index, host := range hosts {
		if isListed := strings.Contains(strings.Join(advertised, " "), host); isListed != (index > 0) {
			t.Errorf("host=%s: isListed=%t in %v", host, isListed, advertised)
		}
	}
}
