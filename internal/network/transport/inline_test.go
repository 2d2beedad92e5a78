package transport_test

import (
	"context"
	"net/netip"
	"slices"
	"sync"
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

func getShortProfile(prefix []byte) transport.RequestProfile {
	return transport.RequestProfile{Class: transport.Class(prefix[0]), IsShort: true}
}

func TestShortHandlerReceivesTheReplyToItsOwnCall(t *testing.T) {
	runVirtualTest(t, "unrelated context", func(t *testing.T) {
		const backendPort = 3
		network, config := newVirtualNetwork(t, 0), configureServer()
		backend := network.startEndpoint(backendPort, transport.Config{Handler: answerRequest})
		var server *transport.Endpoint
		config.GetProfile = getShortProfile
		config.Handler = func(_ context.Context, _ netip.AddrPort, request []byte) []byte {
			checkCall(t, server.Call, backend, 100, 100)
			return request
		}
		server = network.startEndpoint(serverPort, config)
		client, startedAt := network.startEndpoint(clientPort, transport.Config{}), time.Now()
		_, err := client.Call(t.Context(), server.Address(), makeClassRequest(transport.ClassLookup, 0))
		if duration := time.Since(startedAt); err != nil || duration != 2*roundTripTime {
			t.Errorf("duration=%v, error=%v, expected %v", duration, err, 2*roundTripTime)
		}
	})
}

func TestRoundIsDispatchedBeforeABacklogOfShortLookups(t *testing.T) {
	runVirtualTest(t, "simultaneous arrival", func(t *testing.T) {
		const lookupCount, handlerDuration, maxRoundIndex = 30, 2 * time.Millisecond, 6
		network, config := newVirtualNetwork(t, 0), configureServer()
		var mutex sync.Mutex
		var classes []transport.Class
		config.GetProfile = getShortProfile
		config.Handler = func(_ context.Context, _ netip.AddrPort, request []byte) []byte {
			mutex.Lock()
			classes = append(classes, transport.Class(request[0]))
			mutex.Unlock()
			time.Sleep(handlerDuration)
			return request
		}
		client, server := network.startEndpoint(clientPort, transport.Config{}), network.startEndpoint(serverPort, config)
		for range lookupCount {
			client.Send(server.Address(), makeClassRequest(transport.ClassLookup, 0), transport.ClassLookup)
		}
		client.Send(server.Address(), makeClassRequest(transport.ClassRound, 0), transport.ClassRound)
		time.Sleep(time.Second)
		mutex.Lock()
		defer mutex.Unlock()
		if index := slices.Index(classes, transport.ClassRound); len(classes) != lookupCount+1 || index < 0 || index > maxRoundIndex {
			t.Errorf("handlerCount=%d, roundIndex=%d, expected %d and at most %d", len(classes), index, lookupCount+1, maxRoundIndex)
		}
	})
}

func TestBlockedShortHandlerDelaysOtherRequestsOnlyUntilTheInlineTimeout(t *testing.T) {
	runVirtualTest(t, "blocked without ReleaseReader", func(t *testing.T) {
		const blockedDuration, expectedDelay = 5 * time.Second, 20 * time.Millisecond
		network, config := newVirtualNetwork(t, 0), configureServer()
		config.GetProfile = getShortProfile
		config.Handler = func(_ context.Context, _ netip.AddrPort, request []byte) []byte {
			if transport.Class(request[0]) == transport.ClassRound {
				time.Sleep(blockedDuration)
			}
			return request
		}
		client, server := network.startEndpoint(clientPort, transport.Config{}), network.startEndpoint(serverPort, config)
		for range 3 {
			startedAt := time.Now()
			client.Send(server.Address(), makeClassRequest(transport.ClassRound, 0), transport.ClassRound)
			_, err := client.Call(t.Context(), server.Address(), makeClassRequest(transport.ClassLookup, 0))
			if delay := time.Since(startedAt) - roundTripTime; err != nil || delay != expectedDelay {
				t.Errorf("delay=%v, error=%v, expected %v", delay, err, expectedDelay)
			}
			time.Sleep(blockedDuration)
		}
	})
}
