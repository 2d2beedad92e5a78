package node

import (
	"net/netip"
	"testing"
	"testing/synctest"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/netem"
)

func TestPublicNetworkNeverDialsPrivateAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bootstrapAddress := netip.MustParseAddrPort("192.168.1.9:4000")
		genesis := &epoch.Genesis{Authorities: []epoch.Authority{{Address: netip.MustParseAddrPort("203.0.113.1:4000")}}}
		conn := netem.NewMemoryNetwork().Listen(netip.MustParseAddrPort("203.0.113.2:4000"))
		bootstrapPeers, _ := hostname.NewPeerList(nil, []netip.AddrPort{bootstrapAddress}, nil) // fails only for a name
		peer := &Peer{config: Config{Genesis: genesis, Mode: ModeSeek, Conn: conn}, bootstrapPeers: bootstrapPeers}
		endpoint, err := transport.NewEndpoint(peer.configureEndpoint())
		if err != nil {
			t.Fatal(err)
		}
		for text, isAllowed := range map[string]bool{
			"203.0.113.7:4000": true, "[2001:db8::1]:4000": true, bootstrapAddress.String(): true,
			"10.0.0.1:4000": false, "192.168.1.9:22": false, "127.0.0.1:4000": false, "100.64.0.1:4000": false,
			"224.0.0.1:4000": false, "[fe80::1]:4000": false, "[fd00::1]:4000": false, "[::ffff:10.0.0.1]:4000": false,
		} {
			address, before := netip.MustParseAddrPort(text), endpoint.Statistics()
			endpoint.Send(address, nil, transport.ClassLookup)
			_, callErr := endpoint.Call(t.Context(), address, nil)
			_, streamErr := endpoint.CallStream(t.Context(), address, nil)
			synctest.Wait()
			if sentCount := endpoint.Statistics().SentDatagrams - before.SentDatagrams; (sentCount > 0) != isAllowed {
				t.Errorf("address=%s: sentCount=%d, expected isAllowed=%t: %v, %v", address, sentCount, isAllowed, callErr, streamErr)
			}
		}
		if err := endpoint.Close(); err != nil {
			t.Error(err)
		}
	})
}
