package transport_test

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

func TestFirstContactsGetTwiceTheUnvalidatedAllowance(t *testing.T) {
	// The sustained rate of the budget is 340 responses per second, and the client asks for 250.
	const budget, responseSize, interval, callCount = 1_000_000, 252, 4 * time.Millisecond, 2_500
	countHandled := func(isMarked bool) int64 {
		var handledCount atomic.Int64
		synctest.Test(t, func(t *testing.T) {
			network := newVirtualNetwork(t, 0)
			client := network.startEndpoint(clientPort, transport.Config{})
			server := network.startEndpoint(serverPort, transport.Config{BudgetBitsPerSecond: budget, Handler: func(ctx context.Context, _ netip.AddrPort, _ []byte) []byte {
				if handledCount.Add(1); isMarked {
					transport.MarkFirstContact(ctx)
				}
				return make([]byte, responseSize)
			}})
			network.emulator.SetPartition(func(_, to netip.AddrPort) bool { return to == client.Address() }) // It never sees a token.
			for range callCount {
				ctx, cancel := context.WithTimeout(t.Context(), interval)
				_, _ = client.Call(ctx, server.Address(), nil)
				cancel()
			}
		})
		return handledCount.Load()
	}
	usualCount, markedCount := countHandled(false), countHandled(true)
	if 10*markedCount < 17*usualCount || markedCount > 2*usualCount {
		t.Errorf("handledCount=%d with the mark and %d without, expected 1.7 to 2 times as many", markedCount, usualCount)
	}
}
