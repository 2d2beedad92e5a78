//go:build long

package server_test

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

var measuresStall = flag.Bool("stall", false, "runs TestMeasureStalledShard, which takes 2 CPU-minutes")

// One shard of a topic in two stripes stalls from 10 to 30 s. Each seeker has one lookup per 5 s. See journal/lookup-collapse.md.
func TestMeasureStalledShard(t *testing.T) {
	if !*measuresStall {
		t.Skip("needs -stall")
	}
	const lookupsPerSecond, windowCount = 100, 7
	options := readnet.Options{
		ProviderCount: 400, Depth: 3, StripeDepth: 1, CohortCount: 4, CohortSize: 40, RosterSize: 2048, PoolSize: 1024, CertificationDelay: 2 * time.Second,
		Links: readnet.NewHomeLinks(), Lookup: seeker.Options{Route: fetch.RouteReplica, Transport: fetch.TransportDatagram},
	}
	synctest.Test(t, func(t *testing.T) {
		network := readnet.Start(t, options)
		var mutex sync.Mutex
		pinCounts := make([]int, len(network.Services))
		network.RunWorkload(readnet.Workload{
			SeekerCount: 5 * lookupsPerSecond, LookupsPerSecond: slices.Repeat([]int{lookupsPerSecond}, windowCount),
			ChangeNetwork: func(second int) {
				condition := readnet.Condition{}
				if second >= 10 && second < 30 {
					condition.StalePrefix = epoch.RootPrefix.Children()[0].Children()[0].Children()[0]
				}
				network.SetCondition(condition)
				mutex.Lock()
				defer mutex.Unlock()
				switch second {
				case 20:
					clear(pinCounts)
				case 30:
					t.Logf("pins from 20 to 30 s at the busiest peers without a seat: %v", slices.Sorted(slices.Values(pinCounts[options.CohortCount*options.CohortSize:]))[options.RosterSize-20:])
				}
			},
			Rewrite: func(peerIndex int, request, response []byte) []byte {
				mutex.Lock()
				defer mutex.Unlock()
				if rpc.Pin.Matches(request) {
					pinCounts[peerIndex]++
				}
				return response
			},
		})
	})
}
