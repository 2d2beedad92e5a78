package seeker_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// An honest replica's offer omits the hashes. Its tree expires after the search with the first stallDuration, and during it with the second.
func TestReplayedManifestDoesNotReplaceAnExpiringOffer(t *testing.T) {
	for _, stallDuration := range []time.Duration{6300 * time.Millisecond, 6900 * time.Millisecond} {
		t.Run(fmt.Sprint("stallDuration=", stallDuration), func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
				client, options := network.NewSeeker(), seeker.SampleOptions{Count: 10}
				replayed, err := client.Fetcher().AttachHashes(t.Context(), requireSample(t, client, network.Topic, options, 10).Pin, fetch.SourceAny)
				if err != nil {
					t.Fatal(err)
				}
				requireLaterPin := func() {
					t.Helper()
					timestamp := requirePartial(t, client, network.Topic, options).Pin.Proof.Certificate.Checkpoint.Timestamp
					if age := time.Since(time.UnixMilli(timestamp)); age > treeExpiry {
						t.Fatalf("pinned the replayed manifest: age=%s, expected at most %s", age, treeExpiry)
					}
				}
				time.Sleep(treeExpiry)
				requireSample(t, client, network.Topic, options, 10)
				// An entry precedes its manifest, so the snapshot is stale before replicas attach the hashes.
				network.SetCondition(readnet.Condition{StalePrefix: epoch.RootPrefix.Children()[0]})
				time.Sleep(2 * time.Second)
				network.SetCondition(readnet.Condition{IsStalled: true})
				time.Sleep(stallDuration)

				var memberCallCount atomic.Int32
				network.Intercept(func(peerIndex int, request, response []byte) []byte {
					if !rpc.Pin.Matches(request) || isReplica(peerIndex) {
						return response
					}
					switch memberCallCount.Add(1) {
					case 1:
						return replaceProof(response, replayed.Proof)
					case 4: // The second verified pass waits for this call.
						return nil
					}
					return response
				})
				_, err = client.Sample(t.Context(), network.Topic, options)
				_ = requireRefusal(t, err, seeker.ReasonStale)
				requireLaterPin()

				offerProofFirst(network, replayed.Proof, 100*time.Millisecond)
				time.Sleep(2100 * time.Millisecond) // The first offer of a background search ends the next lookup's wait.
				requireLaterPin()
			})
		})
	}
}
