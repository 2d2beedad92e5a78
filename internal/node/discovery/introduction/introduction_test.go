package introduction

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/linknet"
)

// Each count is binomial or tighter, with a deviation below 50. Some count exceeds the tolerance with probability below 1e-9.
func TestStrataCoverEachRegionAndFavorNoServer(t *testing.T) {
	const regionCount, regionSize, sampleCount, tolerance = 5, 16, 10_000, 400
	var servers []measuredServer
	for index := range regionCount * regionSize {
		servers = append(servers, measuredServer{linknet.GetAddress(index), uint8(index / regionSize)})
	}
	drawCounts := map[measuredServer]int{}
	for range sampleCount {
		var regionCounts [regionCount]int
		for _, server := range sampleStrata(servers, message.MaxIntroducedCount) {
			drawCounts[server]++
			regionCounts[server.roundTrip]++
		}
		if slices.Min(regionCounts[:]) < 2 {
			t.Fatalf("regionCounts=%v, expected at least 2 servers of each region", regionCounts)
		}
	}
	expected := sampleCount * message.MaxIntroducedCount / len(servers)
	for _, server := range servers {
		if count := drawCounts[server]; count > expected+tolerance || count < expected-tolerance {
			t.Errorf("server=%s: drawCount=%d, expected about %d", server.address, count, expected)
		}
	}
}

func TestReplyStartsWithServersAsFarFromTheAuthorityAsTheClient(t *testing.T) {
	unknown, nearAuthority, nearClient, beyond := linknet.GetAddress(1), linknet.GetAddress(2), linknet.GetAddress(3), linknet.GetAddress(4)
	outOfScope := netip.MustParseAddrPort("192.0.2.1:1")
	response := &message.Introduction{Servers: []netip.AddrPort{unknown, nearAuthority, outOfScope, beyond, nearClient}, RoundTrips: []uint8{0, 5, 33, 50, 34}}
	reply := newReply(linknet.GetAddress(0), response, 130*time.Millisecond)
	if expected := []netip.AddrPort{nearClient, beyond, nearAuthority, unknown}; !slices.Equal(reply.Servers, expected) {
		t.Errorf("servers=%v, expected %v", reply.Servers, expected)
	}
}

// The transport sends a client without a token three times its request, and asks for a token instead of exceeding that.
func TestLargestIntroductionNeedsNoToken(t *testing.T) {
	for _, host := range []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.IPv6Loopback()} {
		synctest.Test(t, func(t *testing.T) {
			network, mux, authority := linknet.New(t), rpc.NewMux(record.NetworkID{}), netip.AddrPortFrom(host, math.MaxUint16)
			rpc.Introduce.Handle(mux, func(context.Context, netip.AddrPort, *message.IntroductionRequest) (*message.Introduction, error) {
				return &message.Introduction{
					Time:       message.TimestampResponse{Timestamp: math.MaxInt64, Signature: make([]byte, ed25519.SignatureSize)},
					Generation: math.MaxUint32, ReplicaCount: math.MaxUint16, ShardCount: math.MaxUint16, HasVersion4: true,
					AllTopicsGeneration: math.MaxUint32, ChainDigest: make([]byte, sha256.Size),
					Servers: slices.Repeat([]netip.AddrPort{authority}, message.MaxIntroducedCount), RoundTrips: make([]uint8, message.MaxIntroducedCount),
				}, nil
			})
			network.OpenEndpoint(authority, netem.AccessLink{}, transport.Config{Handler: mux.Serve, GetProfile: mux.GetProfile})
			session, startedAt := &Session{client: network.NewClient(record.NetworkID{}), changed: make(chan struct{})}, time.Now()
			_, err := session.callAuthority(transport.WithCallOptions(t.Context(), transport.CallOptions{SmallResponse: true}), authority, &message.TimestampRequest{})
			if elapsed := time.Since(startedAt); err != nil || elapsed >= 2*linknet.RoundTripTime {
				t.Errorf("host=%s: err=%v after %s, expected a response after one round trip", host, err, elapsed)
			}
		})
	}
}
