// Package memnet connects transport handlers in memory, with a fixed delay, for
// tests that run in the virtual time of testing/synctest.
package memnet

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/transport"
)

// RoundTripTime is the duration of every call whose handler returns at once.
const RoundTripTime = 80 * time.Millisecond

// Network is a transport.Network that all simulated peers share. The zero value is empty.
type Network struct {
	handlers sync.Map // netip.AddrPort -> transport.Handler
	// CallCount and ResponseBytes total the traffic of all calls.
	CallCount, ResponseBytes atomic.Int64
}

// GetAddress returns the address of the simulated peer at index.
func GetAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(index+1))
}

// SetHandler attaches handler to the peer at index. A nil handler makes the peer silent.
func (n *Network) SetHandler(index int, handler transport.Handler) {
	n.handlers.Store(GetAddress(index), handler)
}

// Call implements transport.Network.
func (n *Network) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	n.CallCount.Add(1)
	if err := request.Sleep(ctx, RoundTripTime/2); err != nil {
		return nil, err
	}
	if response := n.deliverRequest(ctx, to, frame); response != nil {
		n.ResponseBytes.Add(int64(len(response)))
		return response, request.Sleep(ctx, RoundTripTime/2)
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// CallStream implements transport.Network.
func (n *Network) CallStream(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	return n.Call(ctx, to, request)
}

// Send implements transport.Network, without delay.
func (n *Network) Send(to netip.AddrPort, message []byte, _ transport.Class) {
	go n.deliverRequest(context.Background(), to, message)
}

func (n *Network) deliverRequest(ctx context.Context, to netip.AddrPort, request []byte) []byte {
	stored, _ := n.handlers.Load(to)
	if handler, _ := stored.(transport.Handler); handler != nil {
		return handler(ctx, netip.AddrPort{}, request)
	}
	return nil
}
