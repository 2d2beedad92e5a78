package provider_test

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/netem"
)

// descriptorLink leaves the first call of each descriptor fetch unanswered once isActive is set, and delays the others by extraDelay.
type descriptorLink struct {
	transport.Network
	extraDelay   time.Duration
	isActive     *atomic.Bool
	pendingCount *atomic.Int32
}

func (l descriptorLink) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	if l.isActive.Load() && rpc.Resolve.Matches(frame) {
		if query, err := rpc.Resolve.DecodeRequest(frame); err == nil && query.Descriptor != nil {
			defer l.pendingCount.Add(-1)
			if l.pendingCount.Add(1) == 1 {
				<-ctx.Done()
			}
			if err := request.Sleep(ctx, l.extraDelay); err != nil {
				return nil, err
			}
		}
	}
	return l.Network.Call(ctx, to, frame)
}

// A holder of the successor's descriptor that answers needs two round trips, as a peer without an address token does.
// transferTime is that of 160 seats at 256 kbit/s.
func TestProviderOnASlowPathRenewsAfterAHandover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, transferTime = 1400 * time.Millisecond, 700 * time.Millisecond
		h := newHarness(t, nil)
		emulator, err := netem.New(netem.Config{Links: [][]netem.Link{{{Delay: roundTrip}}}})
		h.requireNoError(err)
		link := descriptorLink{extraDelay: roundTrip + transferTime, isActive: &atomic.Bool{}, pendingCount: &atomic.Int32{}}
		h.network.Configure = func(config *node.Config) {
			config.Conn = emulator.Wrap(config.Conn)
			config.WrapNetwork = func(inner transport.Network) transport.Network {
				link.Network = inner
				return link
			}
		}
		h.restartProvider()
		time.Sleep(settleTime)
		h.requireNoError(h.advertiseCapacity(1))
		h.requireSettledCapacity(1)
		link.isActive.Store(true)
		h.network.StartEpoch(3*time.Second, nil, []int{3, 2, 1, 0})
		h.requireCapacity(1, 2*defaultLease)
	})
}
