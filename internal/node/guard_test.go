package node

import (
	"context"
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/transport"
)

// countingNetwork counts the messages per destination and transmits nothing.
type countingNetwork map[netip.AddrPort]int

func (n countingNetwork) Send(to netip.AddrPort, _ []byte, _ transport.Class) { n[to]++ }

func (n countingNetwork) Call(_ context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	n[to]++
	return request, nil
}

func (n countingNetwork) CallStream(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	return n.Call(ctx, to, request)
}

func TestPublicNetworkNeverDialsPrivateAddresses(t *testing.T) {
	network := countingNetwork{}
	bootstrapAddress := netip.MustParseAddrPort("192.168.1.9:4000")
	genesis := &epoch.Genesis{Authorities: []epoch.Authority{{Address: netip.MustParseAddrPort("203.0.113.1:4000")}}}
	guard := guardNetwork(network, genesis, []netip.AddrPort{bootstrapAddress})
	for text, expectedCount := range map[string]int{
		"203.0.113.7:4000": 3, "[2001:db8::1]:4000": 3, bootstrapAddress.String(): 3,
		"10.0.0.1:4000": 0, "192.168.1.9:22": 0, "127.0.0.1:4000": 0, "100.64.0.1:4000": 0,
		"224.0.0.1:4000": 0, "[fe80::1]:4000": 0, "[fd00::1]:4000": 0, "[::ffff:10.0.0.1]:4000": 0,
	} {
		address := netip.MustParseAddrPort(text)
		guard.Send(address, nil, transport.ClassLookup)
		_, callErr := guard.Call(t.Context(), address, nil)
		_, streamErr := guard.CallStream(t.Context(), address, nil)
		if network[address] != expectedCount {
			t.Errorf("address=%s: messageCount=%d, expected %d: %v, %v", address, network[address], expectedCount, callErr, streamErr)
		}
	}
}
