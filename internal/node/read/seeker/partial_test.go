package seeker_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestPartialSampleUsesTheOnlyReplicaThatAnswered(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 100, Depth: 2, PoolSize: 48}, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(visibilityBound)
		for range 5 {
			var survivor atomic.Pointer[int]
			network.Intercept(func(peerIndex int, request, response []byte) []byte {
				if rpc.Pin.Matches(request) {
					survivor.CompareAndSwap(nil, &peerIndex)
				} else if !rpc.FetchRanks.Matches(request) {
					return response
				}
				if index := survivor.Load(); index == nil || *index != peerIndex {
					return nil
				}
				time.Sleep(100 * time.Millisecond) // ranks it behind the servers that were never measured
				return response
			})
			result, err := network.NewSeeker().Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 50, AllowPartial: true})
			if err != nil {
				t.Fatal(err)
			}
			if result.Status != seeker.StatusPartial || len(result.Providers) != 50 {
				t.Fatalf("status=%s, providerCount=%d, expected a partial result with 50 providers", result.Status, len(result.Providers))
			}
		}
	})
}

// The first page spans all shards and gets none of them, as if the unavailable one had used up its timeout.
func TestFailedLastPageHasACursor(t *testing.T) {
	const providerCount = 40
	runOnNetwork(t, readnet.Options{ProviderCount: providerCount, Depth: 1, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.FetchRanks.Matches(request) {
				return nil
			}
			return response
		})
		client := network.NewSeeker()
		first, err := client.List(t.Context(), network.Topic, seeker.ListOptions{AllowPartial: true})
		if err != nil || len(first.Providers) > 0 || first.NextCursor == "" {
			t.Fatalf("page=%+v, err=%v, expected an empty page with a cursor", first, err)
		}
		network.Intercept(nil)
		second, err := client.List(t.Context(), network.Topic, seeker.ListOptions{AllowPartial: true, Cursor: first.NextCursor})
		requireComplete(t, second, err)
		if expected := providerCount - int(first.Shards[0].Count); len(second.Providers) != expected || second.NextCursor != "" {
			t.Errorf("providerCount=%d, cursor=%q, expected a last page with %d", len(second.Providers), second.NextCursor, expected)
		}
	})
}
