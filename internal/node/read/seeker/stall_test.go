package seeker_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// startKnownStall stalls network, and returns a seeker that has confirmed the stall with the stale snapshot.
func startKnownStall(t *testing.T, network *readnet.Network) (*seeker.Seeker, *snapshot.IndexProof) {
	t.Helper()
	network.SetCondition(readnet.Condition{IsStalled: true})
	time.Sleep(visibilityBound)
	client := network.NewSeeker()
	_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10}) // A partial sample returns before the confirmation.
	_ = requireRefusal(t, err, seeker.ReasonStale)
	return client, requirePartial(t, client, network.Topic, seeker.SampleOptions{Count: 10}).Pin.Proof
}

// offerProof makes the peers for which isLiar holds answer every request for a snapshot with proof.
func offerProof(network *readnet.Network, proof *snapshot.IndexProof, isLiar func(peerIndex int) bool) {
	network.Intercept(func(peerIndex int, request, response []byte) []byte {
		if rpc.Pin.Matches(request) && isLiar(peerIndex) {
			return replaceProof(response, proof)
		}
		return response
	})
}

func isReplica(peerIndex int) bool { return peerIndex >= readnet.MemberCount }

func TestKnownStallCostsNoMoreRoundTripsThanACompleteLookup(t *testing.T) {
	const maxProbeWait = 45 * time.Millisecond
	for name, depth := range map[string]int{"unsplit": 0, "split": 1} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: depth}, func(t *testing.T, network *readnet.Network) {
				client, _ := startKnownStall(t, network)
				for _, pause := range []time.Duration{0, time.Second, time.Second, time.Second, 3 * time.Second, 7 * time.Second} {
					time.Sleep(pause)
					startedAt := time.Now()
					_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
					_ = requireRefusal(t, err, seeker.ReasonStale)
					requirePartial(t, client, network.Topic, seeker.SampleOptions{Count: 10})
					if elapsed := time.Since(startedAt); elapsed > 2*memnet.RoundTripTime+maxProbeWait {
						t.Errorf("pause=%s: a refusal and a partial sample took a virtual duration=%s", pause, elapsed)
					}
				}
				time.Sleep(50 * time.Second)
				startedAt := time.Now()
				requirePartial(t, client, network.Topic, seeker.SampleOptions{Count: 10})
				if elapsed := time.Since(startedAt); elapsed > 3*memnet.RoundTripTime+maxProbeWait {
					t.Errorf("after a long pause: virtual duration=%s", elapsed)
				}
			})
		})
	}
}

func TestLookupsOfAStalledTopicShareOneSearch(t *testing.T) {
	const duration, searchInterval, maxPinCountPerSearch = 30 * time.Second, 2500 * time.Millisecond, 12
	runOnNetwork(t, readnet.Options{ProviderCount: 30}, func(t *testing.T, network *readnet.Network) {
		client, _ := startKnownStall(t, network)
		var pinCount atomic.Int32
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.Pin.Matches(request) {
				pinCount.Add(1)
			}
			return response
		})
		for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(50 * time.Millisecond) {
			_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
			_ = requireRefusal(t, err, seeker.ReasonStale)
		}
		time.Sleep(time.Minute) // An idle seeker does not search.
		if limit := int32(duration / searchInterval * maxPinCountPerSearch); pinCount.Load() > limit {
			t.Errorf("pinCount=%d, expected at most %d", pinCount.Load(), limit)
		}
	})
}

// Every replica keeps offering the stale snapshot, so only the background search can find the complete one.
func TestLiarsCannotProlongAStall(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		client, stale := startKnownStall(t, network)
		offerProof(network, stale, isReplica)
		network.SetCondition(readnet.Condition{})
		for healedAt := time.Now(); time.Since(healedAt) < 20*time.Second; time.Sleep(300 * time.Millisecond) {
			elapsed := time.Since(healedAt)
			if _, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10}); err != nil && elapsed > 5*time.Second {
				t.Fatalf("%s after the heal: %v", elapsed, err)
			}
		}
	})
}

// The deadline ends the search after the liars have answered, and before any member has.
func TestShortSearchConfirmsNoStall(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		stale := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Proof
		time.Sleep(visibilityBound)
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if rpc.Pin.Matches(request) && isReplica(peerIndex) {
				return replaceProof(response, stale)
			} else if rpc.Pin.Matches(request) {
				time.Sleep(700 * time.Millisecond)
			}
			return response
		})
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err := client.Sample(ctx, network.Topic, seeker.SampleOptions{Count: 10})
		_ = requireRefusal(t, err, seeker.ReasonStale)
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
	})
}

// The first five servers offer a newer manifest, in which a lying coordinator has listed one incomplete shard.
func TestNarrowManifestOfALiarLosesAgainstOlderShards(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 200, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{IsRecovering: true, AreReportsMissing: true, ReportedPrefix: epoch.RootPrefix.Children()[0]})
		time.Sleep(visibilityBound)
		offerProof(network, nil, isReplica) // They have kept the last manifest with all shards.
		narrow := requirePartial(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 40})
		if narrow.Coverage != 0.25 {
			t.Fatalf("coverage=%g, expected 0.25", narrow.Coverage)
		}
		network.Intercept(nil)
		network.SetCondition(readnet.Condition{})
		time.Sleep(visibilityBound)
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(visibilityBound)
		var offerCount atomic.Int32
		offerProof(network, network.RenewCertificate(narrow.Pin.Proof), func(int) bool { return offerCount.Add(1) <= 5 })
		if result := requirePartial(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 40}); len(result.Providers) != 40 {
			t.Errorf("providerCount=%d, expected 40 from the members' manifest", len(result.Providers))
		}
	})
}

// The root cohort's successor has no quorum, so no server offers a snapshot any more.
func TestSeekerKeepsTheLastSnapshotOfAStall(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 30}, func(t *testing.T, network *readnet.Network) {
		client, _ := startKnownStall(t, network)
		offerProof(network, nil, func(int) bool { return true })
		for range 10 {
			time.Sleep(10 * time.Second)
			if result := requirePartial(t, client, network.Topic, seeker.SampleOptions{Count: 10}); len(result.Providers) != 10 {
				t.Fatalf("providerCount=%d, expected 10", len(result.Providers))
			}
		}
	})
}

// A closed seeker starts no background search, neither to confirm a stall nor to renew one.
func TestClosedSeekerStillSamplesAStalledTopic(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 30}, func(t *testing.T, network *readnet.Network) {
		client, _ := startKnownStall(t, network)
		client.Close()
		time.Sleep(3 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if result, err := client.Sample(ctx, network.Topic, seeker.SampleOptions{Count: 10, AllowPartial: true}); err != nil || len(result.Providers) != 10 {
			t.Errorf("result=%+v, err=%v, expected 10 providers", result, err)
		}
	})
}
