package relay

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/testing/knownissue"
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

// echoNetwork answers every call with its request.
type echoNetwork struct{ transport.Network }

func (echoNetwork) Call(_ context.Context, _ netip.AddrPort, frame []byte) ([]byte, error) {
	return frame, nil
}

// countRefusedWrites relays one write per second for a minute, while hostCount other hosts use up their shares with reads and writes.
func countRefusedWrites(t *testing.T, hostCount int) (refusedCount int) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		destination := netip.MustParseAddrPort("192.0.2.1:7400")
		genesis := &epoch.Genesis{Authorities: []epoch.Authority{{Address: destination}}}
		client := rpc.NewClient(echoNetwork{}, genesis.NetworkID())
		forwarder := NewForwarder(ForwarderConfig{
			Client: client, Resolver: resolver.New(resolver.Config{Genesis: genesis, Now: time.Now}), BandwidthBudget: 5_000_000,
		})
		read := rpc.GetTimestamp.EncodeRequest(client, &message.TimestampRequest{})
		write := rpc.AttestResponse.EncodeRequest(client, &message.AttestedRequest{Frame: make([]byte, 1000)})
		forwardFrame := func(hostIndex int, frame []byte) error {
			host := limit.GetHost(netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(hostIndex)}), 1))
			_, err := forwarder.forwardFrame(t.Context(), host, destination, frame, func([]byte) error { return nil })
			return err
		}
		for range 60 {
			for hostIndex := range hostCount {
				for forwardFrame(hostIndex, read) == nil || forwardFrame(hostIndex, write) == nil {
					continue
				}
			}
			if forwardFrame(hostCount, write) != nil {
				refusedCount++
			}
			time.Sleep(time.Second)
		}
	})
	return refusedCount
}

func TestHostsThatExhaustTheBudgetDoNotStarveWrites(t *testing.T) {
	if refusedCount := countRefusedWrites(t, 24); refusedCount > 0 {
		t.Errorf("refusedCount=%d, expected 0", refusedCount)
	}
}

func TestKnownIssueManyHostsExhaustTheWriteReserve(t *testing.T) {
	var failure error
	if refusedCount := countRefusedWrites(t, 200); refusedCount > 0 {
		failure = fmt.Errorf("refusedCount=%d of 60 writes", refusedCount)
	}
	knownissue.Report(t, "exhausted-relay", failure)
}

// Any web page can call ForwardRead, through each of its visitors' hosts.
func TestWritesOnTheReadPathDoNotUseTheWriteReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := netip.MustParseAddrPort("192.0.2.1:7400")
		genesis := &epoch.Genesis{Authorities: []epoch.Authority{{Address: destination}}}
		client := rpc.NewClient(echoNetwork{}, genesis.NetworkID())
		forwarder := NewForwarder(ForwarderConfig{
			Client: client, Resolver: resolver.New(resolver.Config{Genesis: genesis, Now: time.Now}), BandwidthBudget: 5_000_000,
		})
		write := rpc.AttestResponse.EncodeRequest(client, &message.AttestedRequest{Frame: make([]byte, 1000)})
		for callIndex := range 10_000 {
			source := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(callIndex)}), 0)
			if _, err := forwarder.ForwardRead(t.Context(), source, destination, write); err == nil {
				t.Fatal("a write was forwarded")
			}
		}
		provider := limit.GetHost(netip.MustParseAddrPort("203.0.113.1:1"))
		if _, err := forwarder.forwardFrame(t.Context(), provider, destination, write, func([]byte) error { return nil }); err != nil {
			t.Errorf("a bridged write: %v", err)
		}
	})
}
