package transport_test

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/netem"
)

// An attacker and an honest sender share one address. Each request of the attacker incurs a penalty.
func TestBindingRequestIsHandledOrCountedDespiteFloodFromItsHost(t *testing.T) {
	const minBindingSize, honestSize, honestCount, interval = 270, 400, 40, 250 * time.Millisecond
	for name, test := range map[string]struct {
		floodSize, floodPeriod, floodCount int
		isShedExpected                     bool
	}{
		"other requests":            {minBindingSize - 1, 1, 1_000, false},
		"bursts beyond the backlog": {minBindingSize, 20, 2_000, false},
		"twice the share":           {minBindingSize, 1, 300, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var handledCount atomic.Int64
				network, core, config := newVirtualNetwork(t, 0), netem.NewVirtualCore(), configureServer()
				config.GetProfile = func([]byte) transport.RequestProfile {
					return transport.RequestProfile{Class: transport.ClassControl, Cost: handlerCost, MaxSize: honestSize, MinBindingSize: minBindingSize}
				}
				config.Handler = func(ctx context.Context, _ netip.AddrPort, request []byte) []byte {
					core.SpendTime(handlerCost / 2)
					if len(request) == honestSize {
						handledCount.Add(1)
					} else {
						transport.Charge(ctx, 100*time.Millisecond)
					}
					return []byte{}
				}
				client, server := network.startEndpoint(clientPort, transport.Config{}), network.startEndpoint(serverPort, config)
				for index := range honestCount {
					startedAt := time.Now()
					_, _ = client.Call(t.Context(), server.Address(), make([]byte, honestSize))
					time.Sleep(interval - time.Since(startedAt))
					for sentCount := 0; index%test.floodPeriod == 0 && sentCount < test.floodCount; sentCount++ {
						client.Send(server.Address(), make([]byte, test.floodSize), transport.ClassControl)
					}
				}
				if shedCount := server.Statistics().ShedWrites; (shedCount > 0) != test.isShedExpected || shedCount == 0 && handledCount.Load() < honestCount {
					t.Errorf("shedCount=%d, handledCount=%d of %d", shedCount, handledCount.Load(), honestCount)
				}
			})
		})
	}
}

func TestExtendedBudgetCarriesWritesBeyondBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, countPerTick, tickCount = 1_000, 20, 500 // 16 Mbit/s for 5 s
		var handledCount atomic.Int64
		network, config := newVirtualNetwork(t, 0), configureServer()
		client := network.startEndpoint(clientPort, config)
		config.GetProfile = func([]byte) transport.RequestProfile {
			return transport.RequestProfile{Class: transport.ClassControl, Cost: time.Microsecond, MaxSize: size}
		}
		config.Handler = func(context.Context, netip.AddrPort, []byte) []byte {
			handledCount.Add(1)
			return []byte{}
		}
		server := network.startEndpoint(serverPort, config)
		for range tickCount {
			client.ExtendBudget(countPerTick * size)
			for range countPerTick {
				client.Send(server.Address(), make([]byte, size), transport.ClassControl)
			}
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(roundTripTime)
		if count := handledCount.Load(); count != countPerTick*tickCount {
			t.Errorf("handledCount=%d, expected %d", count, countPerTick*tickCount)
		}
	})
}
