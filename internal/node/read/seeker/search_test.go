package seeker_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestStalledCohortIsAskedOnlyFewTimes(t *testing.T) {
	const maxPinCount = 12
	runOnEachRoute(t, 30, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(visibilityBound)
		var pinCount atomic.Int32
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.Pin.Matches(request) {
				pinCount.Add(1)
			}
			return response
		})
		_, err := network.NewSeeker().Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
		_ = requireRefusal(t, err, seeker.ReasonStale)
		if pinCount.Load() > maxPinCount {
			t.Errorf("pinCount=%d, expected at most %d", pinCount.Load(), maxPinCount)
		}
	})
}

// Every replica lies, as if false hints had led the seeker only to liars.
func TestHintedLiarsCannotForceRefusal(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{IsRecovering: true})
		time.Sleep(visibilityBound)
		incomplete, err := network.NewSeeker().DescribeTopic(t.Context(), network.Topic)
		if err != nil {
			t.Fatal(err)
		}
		network.SetCondition(readnet.Condition{})
		time.Sleep(2 * time.Second)
		for name, lie := range map[string]func(response []byte) []byte{
			"incomplete": func(response []byte) []byte { return replaceProof(response, incomplete.Pin.Proof) },
			"silent":     func([]byte) []byte { return nil },
			"overloaded": func([]byte) []byte { return rpc.EncodeError(rpc.ErrOverloaded) },
		} {
			network.Intercept(func(peerIndex int, request, response []byte) []byte {
				if rpc.Pin.Matches(request) && peerIndex >= readnet.MemberCount {
					return lie(response)
				}
				return response
			})
			if _, err := network.NewSeeker().Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10}); err != nil {
				t.Errorf("behavior=%s: %v", name, err)
			}
		}
	})
}

func TestFirstLookupTakesThreeRoundTripsAndNoDescriptor(t *testing.T) {
	const maxProbeWait = 45 * time.Millisecond
	runOnNetwork(t, readnet.Options{ProviderCount: 60, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		client, startedAt := network.NewSeeker(), time.Now()
		result := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		if elapsed := time.Since(startedAt); elapsed > 3*memnet.RoundTripTime+maxProbeWait || result.Pin.Descriptor != nil {
			t.Errorf("virtual duration=%s, descriptorLength=%d", elapsed, len(result.Pin.Descriptor))
		}
		network.AdvanceEpoch(1)
		time.Sleep(visibilityBound)
		startedAt = time.Now()
		result = requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		if elapsed := time.Since(startedAt); elapsed > 2*memnet.RoundTripTime || result.Generation != 2 || result.Pin.Descriptor != nil {
			t.Errorf("after the epoch change: virtual duration=%s, generation=%d, descriptorLength=%d", elapsed, result.Generation, len(result.Pin.Descriptor))
		}
	})
}

// With a false key for one absent seat, a single liar could sign for the whole cohort.
func TestFalseKeyOfAbsentSignerIsRejected(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 10}, func(t *testing.T, network *readnet.Network) {
		network.Intercept(func(_ int, request, response []byte) []byte {
			decoded, err := rpc.Pin.DecodeResponse(response)
			if !rpc.Pin.Matches(request) || err != nil || len(decoded.Keys.Seats) < 2 {
				return nil
			}
			slices.Reverse(decoded.Keys.Proof.Keys) // The sum, and so the signature, stays valid.
			return rpc.Pin.EncodeResponse(decoded)
		})
		client := network.NewSeeker()
		_, err := client.DescribeTopic(t.Context(), network.Topic)
		if !errors.Is(err, seeker.ErrRefused) || client.Stats().Bans == 0 {
			t.Errorf("err=%v, banCount=%d, expected a refusal and bans", err, client.Stats().Bans)
		}
	})
}

// Every server offers a stale snapshot at once, except for the last one of the six random members.
func TestSearchWaitsForTheMembersOfItsLastPass(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 10}, func(t *testing.T, network *readnet.Network) {
		stale := requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Proof
		time.Sleep(visibilityBound)
		var randomCallCount atomic.Int32
		network.Intercept(func(_ int, request, response []byte) []byte {
			pin, err := rpc.Pin.DecodeRequest(request)
			if err != nil {
				return response
			}
			if pin.KnownTimestamp == 0 || randomCallCount.Add(1) != 6 {
				return replaceProof(response, stale)
			}
			time.Sleep(800 * time.Millisecond)
			return response
		})
		requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 10}, 10)
	})
}
