package transport_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

func TestShortHandlerDelaysOtherRequestsOnlyUntilItReleasesTheReader(t *testing.T) {
	const handlerDuration = 15 * time.Millisecond
	for name, test := range map[string]struct {
		isShort       bool
		prepareWait   func(context.Context)
		expectedDelay time.Duration
	}{
		"ordinary handler":       {false, func(context.Context) {}, 0},
		"short handler":          {true, func(context.Context) {}, handlerDuration},
		"waits for its context":  {true, func(ctx context.Context) { ctx.Done() }, 0},
		"releases it explicitly": {true, transport.ReleaseReader, 0},
	} {
		runVirtualTest(t, name, func(t *testing.T) {
			network, config := newVirtualNetwork(t, 0), configureServer()
			config.GetProfile = func(prefix []byte) transport.RequestProfile {
				return transport.RequestProfile{Class: transport.Class(prefix[0]), IsShort: test.isShort}
			}
			config.Handler = func(ctx context.Context, _ netip.AddrPort, request []byte) []byte {
				if transport.Class(request[0]) == transport.ClassLookup {
					test.prepareWait(ctx)
					time.Sleep(handlerDuration)
				}
				return request
			}
			client, server := network.startEndpoint(clientPort, transport.Config{}), network.startEndpoint(serverPort, config)
			for range 3 {
				startedAt := time.Now()
				client.Send(server.Address(), makeClassRequest(transport.ClassLookup, 0), transport.ClassLookup)
				_, err := client.Call(t.Context(), server.Address(), makeClassRequest(transport.ClassRound, 0))
				if delay := time.Since(startedAt) - roundTripTime; err != nil || delay != test.expectedDelay {
					t.Errorf("delay=%v, error=%v, expected %v", delay, err, test.expectedDelay)
				}
			}
		})
	}
}
