package seeker_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// forgeProof returns proof of an unsplit topic with another timestamp, which its signature does not cover.
func forgeProof(proof *snapshot.IndexProof, timestamp int64) *snapshot.IndexProof {
	forged := *proof
	forged.Certificate.Checkpoint.Timestamp = timestamp
	return &forged
}

func isAnyPeer(int) bool { return true }

func TestUnverifiedOfferOnlyExplainsARefusal(t *testing.T) {
	for name, readOffer := range map[string]func(*testing.T, *seeker.Seeker, *readnet.Network) (*seeker.Result, error){
		"description": func(t *testing.T, client *seeker.Seeker, network *readnet.Network) (*seeker.Result, error) {
			return client.DescribeTopic(t.Context(), network.Topic)
		},
		"partial sample": func(t *testing.T, client *seeker.Seeker, network *readnet.Network) (*seeker.Result, error) {
			return client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10, AllowPartial: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 10}, func(t *testing.T, network *readnet.Network) {
				client := network.NewSeeker()
				requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
				genuine := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Proof
				network.SetCondition(readnet.Condition{IsStalled: true})
				time.Sleep(2 * visibilityBound)
				forged := forgeProof(genuine, time.Now().UnixMilli()-epoch.MaxSnapshotAge-1000)
				offerProof(network, forged, isAnyPeer)
				for range 2 { // The second lookup renews the stall.
					_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
					_ = requireRefusal(t, err, seeker.ReasonStale)
					time.Sleep(4 * time.Second)
				}
				if result, err := readOffer(t, client, network); err == nil {
					t.Fatalf("result=%+v, expected a refusal while all offers are forged", result)
				}
				network.Intercept(nil)
				if result, err := readOffer(t, client, network); err != nil || result.SnapshotTime >= forged.Certificate.Checkpoint.Timestamp {
					t.Errorf("result=%+v, err=%v, expected the earlier, genuine snapshot", result, err)
				}
			})
		})
	}
}

// The offer is complete when the lookup starts, and stale when it arrives.
func TestOfferThatWasCompleteAtTheCallIsVerified(t *testing.T) {
	for name, isForged := range map[string]bool{"genuine": false, "forged": true} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 10}, func(t *testing.T, network *readnet.Network) {
				client := network.NewSeeker()
				offered := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Proof
				if isForged {
					offered = forgeProof(offered, offered.Certificate.Checkpoint.Timestamp+1)
				}
				time.Sleep(time.Until(time.UnixMilli(offered.Certificate.Checkpoint.Timestamp + epoch.MaxSnapshotAge - 2)))
				offerProof(network, offered, isAnyPeer)
				if _, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10}); (err != nil) != isForged {
					t.Errorf("err=%v, expected a refusal only of the forged offer", err)
				}
			})
		})
	}
}

func TestRareLookupOfAStalledTopicSendsOneWave(t *testing.T) {
	const lookupCount, maxPinCountPerLookup = 4, 1 + 8
	options := newStripedOptions(1)
	options.Lookup.DisablePinCache = false
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
		network.SetCondition(readnet.Condition{IsStalled: true})
		var pinCount, ballotCount atomic.Int32
		for index := range 1 + lookupCount {
			if time.Sleep(visibilityBound); index == 1 {
				network.Intercept(func(_ int, request, response []byte) []byte {
					if rpc.Pin.Matches(request) {
						pinCount.Add(1)
					} else if rpc.ListVersions.Matches(request) {
						ballotCount.Add(1)
					}
					return response
				})
			}
			_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
			_ = requireRefusal(t, err, seeker.ReasonStale)
		}
		time.Sleep(visibilityBound)
		if t.Logf("pinCount=%d, ballotCount=%d", pinCount.Load(), ballotCount.Load()); pinCount.Load() > lookupCount*maxPinCountPerLookup || ballotCount.Load() > 0 {
			t.Errorf("expected at most %d pins, and no ballot", lookupCount*maxPinCountPerLookup)
		}
		network.SetCondition(readnet.Condition{})
		time.Sleep(visibilityBound)
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
	})
}
