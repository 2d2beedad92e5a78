package server_test

import (
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The manifests of 64 shards stay fresh while their members send no deltas, as under overload. The replicas' bases then expire.
func TestLaggingReplicasCatchUpSoonAfterTheMembersRecover(t *testing.T) {
	const providerCount, failedRoundCount, maxRecoveryTime = 256, 26, 15 * time.Second
	links := &readnet.Links{RoundTrips: [][]time.Duration{{250 * time.Millisecond}}, TickInterval: 10 * time.Millisecond}
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount, Depth: 3, PoolSize: 24, Links: links}, func(t *testing.T, network *readnet.Network) {
		time.Sleep(10 * time.Second)
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if peerIndex < readnet.MemberCount && rpc.FetchShardDelta.Matches(request) {
				return rpc.EncodeError(rpc.ErrOverloaded)
			}
			return response
		})
		for range failedRoundCount {
			renewForOneRound(network, providerCount)
		}
		network.Intercept(nil)
		recoveredAt := time.Now()
		for slices.Max(listReplicaAges(network)) > 6*time.Second && time.Since(recoveredAt) < time.Minute {
			renewForOneRound(network, providerCount)
		}
		if t.Logf("recoveryTime=%s", time.Since(recoveredAt)); time.Since(recoveredAt) > maxRecoveryTime {
			t.Errorf("expected every replica to be current within %s", maxRecoveryTime)
		}
	})
}
