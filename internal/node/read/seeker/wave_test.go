package seeker_test

import (
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// offerProofFirst makes the replicas and two members of each cohort offer stale at once. The other members answer after honestDelay.
func offerProofFirst(network *readnet.Network, stale *snapshot.IndexProof, honestDelay time.Duration) {
	network.Intercept(func(peerIndex int, request, response []byte) []byte {
		if !rpc.Pin.Matches(request) {
			return response
		}
		if isReplica(peerIndex) || peerIndex%readnet.CohortSize < 2 {
			return replaceProof(response, stale)
		}
		time.Sleep(honestDelay)
		return response
	})
}

// The seeker is idle from before the heal until its only lookup.
func TestFastestLiarsCannotHideAHeal(t *testing.T) {
	sample := func(allowPartial bool) func(*testing.T, *readnet.Network, *seeker.Seeker) (*seeker.Result, error) {
		return func(t *testing.T, network *readnet.Network, client *seeker.Seeker) (*seeker.Result, error) {
			return client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10, AllowPartial: allowPartial})
		}
	}
	for name, test := range map[string]struct {
		pause     time.Duration
		runLookup func(*testing.T, *readnet.Network, *seeker.Seeker) (*seeker.Result, error)
	}{
		"strict": {7 * time.Second, sample(false)}, "partial": {50 * time.Second, sample(true)},
		"find": {50 * time.Second, func(t *testing.T, network *readnet.Network, client *seeker.Seeker) (*seeker.Result, error) {
			return client.FindProvider(t.Context(), network.Topic, readnet.GetProviderKey(0))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
				client, stale := startKnownStall(t, network)
				offerProofFirst(network, stale, 300*time.Millisecond)
				network.SetCondition(readnet.Condition{})
				time.Sleep(test.pause)
				result, err := test.runLookup(t, network, client)
				requireComplete(t, result, err)
			})
		})
	}
}

func TestFastestLiarsCannotForceAPartialSample(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		stale := requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Proof
		time.Sleep(visibilityBound)
		offerProofFirst(network, stale, 500*time.Millisecond)
		for range 5 {
			requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 10, AllowPartial: true}, 10)
		}
	})
}

// The first lookup cannot obtain the descriptor, so it reaches no server that liars have not chosen.
func TestSearchWithoutTheDescriptorConfirmsNoStall(t *testing.T) {
	for name, reply := range map[string][]byte{"silence": nil, "denial": rpc.Resolve.EncodeResponse(&message.ResolveResponse{})} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
				// One search in five spends its time on the descriptor, and never reaches the decision.
				for range 8 {
					client := network.NewSeeker()
					stale := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Proof
					time.Sleep(visibilityBound)
					withholdDescriptor := func(_ int, request, response []byte) []byte {
						if rpc.Resolve.Matches(request) {
							return reply
						}
						return response
					}
					network.InterceptAuthorities(withholdDescriptor)
					network.Intercept(func(peerIndex int, request, response []byte) []byte {
						if rpc.Pin.Matches(request) {
							return replaceProof(response, stale)
						}
						return withholdDescriptor(peerIndex, request, response)
					})
					_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
					_ = requireRefusal(t, err, seeker.ReasonStale)
					network.InterceptAuthorities(nil)
					network.Intercept(nil)
					requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
				}
			})
		})
	}
}

// Two fifths of the servers are down, and the seeker has only seen the healthy topic.
func TestStallIsFastFromTheFirstPartialSample(t *testing.T) {
	for name, depth := range map[string]int{"unsplit": 0, "split": 1} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: depth}, func(t *testing.T, network *readnet.Network) {
				client := network.NewSeeker()
				requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
				network.SetCondition(readnet.Condition{IsStalled: true})
				network.Intercept(func(peerIndex int, request, response []byte) []byte {
					if rpc.Pin.Matches(request) && peerIndex%5 < 2 {
						time.Sleep(5 * time.Second)
					}
					return response
				})
				for _, allowPartial := range []bool{true, false, true} {
					time.Sleep(20 * time.Second)
					startedAt := time.Now()
					if result, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10, AllowPartial: allowPartial}); !allowPartial {
						_ = requireRefusal(t, err, seeker.ReasonStale)
					} else if err != nil || len(result.Providers) != 10 {
						t.Fatalf("result=%+v, err=%v, expected 10 providers", result, err)
					}
					if elapsed := time.Since(startedAt); elapsed > 1800*time.Millisecond {
						t.Errorf("allowPartial=%t: virtual duration=%s", allowPartial, elapsed)
					}
				}
				time.Sleep(10 * time.Second) // ends the delayed handlers
			})
		})
	}
}

// The seeker avoids the servers of stale offers, but they are the only ones that it knows to be up.
func TestFirstPartialSampleGetsTheDescriptorFromAnOfferingServer(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(visibilityBound)
		var offeringPeers sync.Map
		network.InterceptAuthorities(func(int, []byte, []byte) []byte { return nil })
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if rpc.Pin.Matches(request) {
				offeringPeers.Store(peerIndex, nil)
			} else if _, hasOffered := offeringPeers.Load(peerIndex); rpc.Resolve.Matches(request) && !hasOffered {
				return nil
			}
			return response
		})
		startedAt := time.Now()
		requirePartial(t, client, network.Topic, seeker.SampleOptions{Count: 10})
		if elapsed := time.Since(startedAt); elapsed > time.Second {
			t.Errorf("virtual duration=%s", elapsed)
		}
	})
}

// Every honest server holds a complete snapshot, but reports overload during the first lookup.
func TestOverloadConfirmsNoStall(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 30, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		stale := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Proof
		time.Sleep(visibilityBound)
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			switch {
			case !rpc.Pin.Matches(request):
				return response
			case peerIndex%readnet.CohortSize == 0:
				return replaceProof(response, stale)
			}
			return rpc.Pin.EncodeResponse(&message.PinResponse{IsOverloaded: true})
		})
		if _, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10}); err == nil {
			t.Fatal("expected a refusal")
		}
		network.Intercept(nil)
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
	})
}
