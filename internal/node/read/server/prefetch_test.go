package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestOnlyRepeatingSeekerPrefetchesAnnouncedDescriptor(t *testing.T) {
	for name, test := range map[string]struct {
		lookupCount               int
		isForged, expectsPrefetch bool
	}{
		"single lookup":     {lookupCount: 1},
		"repeated lookups":  {lookupCount: 3, expectsPrefetch: true},
		"forged descriptor": {lookupCount: 3, isForged: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithReplicas(t, readnet.Options{ProviderCount: 60, Depth: 1}, func(t *testing.T, network *readnet.Network) {
				const lead = 20 * time.Second
				network.AnnounceEpoch(1, lead)
				var attachedCount atomic.Int64
				network.Intercept(func(_ int, request, response []byte) []byte {
					if pinned, err := rpc.Pin.DecodeResponse(response); rpc.Pin.Matches(request) && err == nil && len(pinned.Descriptor) > 0 {
						attachedCount.Add(1)
					}
					if resolved, err := rpc.Resolve.DecodeResponse(response); test.isForged && rpc.Resolve.Matches(request) && err == nil {
						resolved.Descriptor = append(resolved.Descriptor, 0)
						return rpc.Resolve.EncodeResponse(resolved)
					}
					return response
				})
				client := network.NewSeeker()
				for range test.lookupCount {
					requireSample(t, client, network.Topic)
					time.Sleep(2 * time.Second)
				}
				if banCount := client.Stats().Bans; (banCount > 0) != test.isForged {
					t.Errorf("banCount=%d, isForged=%t", banCount, test.isForged)
				}
				time.Sleep(lead + 5*time.Second)
				attachedCount.Store(0)
				result := requireSample(t, client, network.Topic)
				if wasPrefetched := attachedCount.Load() == 0; result.Pin.Header.Epoch != 2 || wasPrefetched != test.expectsPrefetch {
					t.Errorf("epoch=%d, wasPrefetched=%t, expected 2 and %t", result.Pin.Header.Epoch, wasPrefetched, test.expectsPrefetch)
				}
			})
		})
	}
}
