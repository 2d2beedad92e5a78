package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestNeighborRequestsCauseBoundedProbes(t *testing.T) {
	const cohortCount, cohortSize, maxProbeCountPerHost = 16, 12, 100
	runWithReplicas(t, readnet.Options{ProviderCount: 1, CohortCount: cohortCount, CohortSize: cohortSize, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		var probeCount atomic.Int32
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.ProbeServer.Matches(request) {
				probeCount.Add(1)
			}
			return response
		})
		query := &message.NeighborRequest{}
		for index := range uint16(cohortCount) {
			query.Indexes = append(query.Indexes, index)
		}
		for range 2 { // ServeRequest has no validated source. The first request makes the server fetch referrals.
			network.ServeRequest(t.Context(), 0, rpc.ListNeighbors.EncodeRequest(network.GetPeerClient(1), query))
			time.Sleep(5 * time.Second)
		}
		if probeCount.Load() > 0 {
			t.Errorf("probeCount=%d for a source that may be forged", probeCount.Load())
		}
		for range 3 {
			if _, err := rpc.ListNeighbors.Call(t.Context(), network.GetPeerClient(1), linknet.GetAddress(0), query); err != nil {
				t.Fatal(err)
			}
		}
		if count := probeCount.Load(); count == 0 || count > maxProbeCountPerHost {
			t.Errorf("probeCount=%d for one host, expected 1 to %d", count, maxProbeCountPerHost)
		}
	})
}
