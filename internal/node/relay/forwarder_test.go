package relay

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const largeResponseLength = 150_000

// largeResponseNetwork answers every call after 100 ms.
type largeResponseNetwork struct{ transport.Network }

func (largeResponseNetwork) Call(context.Context, netip.AddrPort, []byte) ([]byte, error) {
	time.Sleep(100 * time.Millisecond)
	return make([]byte, largeResponseLength), nil
}

func TestConcurrentCallsOfOneHostStayWithinItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bandwidthBudget = 5_000_000
		const clientBurst = burstSeconds * clientShare * budgetShare * bandwidthBudget / 8
		destination := netip.MustParseAddrPort("192.0.2.1:7400")
		genesis := &epoch.Genesis{Authorities: []epoch.Authority{{Address: destination}}}
		client := rpc.NewClient(largeResponseNetwork{}, genesis.NetworkID())
		forwarder := NewForwarder(ForwarderConfig{
			Client: client, Resolver: resolver.New(resolver.Config{Genesis: genesis, Now: time.Now}), BandwidthBudget: bandwidthBudget,
		})
		forwardRead := func(source string) ([]byte, error) {
			frame := rpc.GetTimestamp.EncodeRequest(client, &message.TimestampRequest{})
			return forwarder.ForwardRead(t.Context(), netip.MustParseAddrPort(source), destination, frame)
		}
		var deliveredLength atomic.Int64
		var calls sync.WaitGroup
		for range maxPendingCount {
			calls.Go(func() {
				response, _ := forwardRead("198.51.100.1:1")
				deliveredLength.Add(int64(len(response)))
			})
		}
		calls.Wait()
		if length := deliveredLength.Load(); length < clientBurst/2 || length > clientBurst+largeResponseLength {
			t.Errorf("deliveredLength=%d, expected about clientBurst=%d", length, int(clientBurst))
		}
		if _, err := forwardRead("203.0.113.1:1"); err != nil {
			t.Errorf("another host: %v", err)
		}
	})
}
