package seeker_test

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The honest servers either have no snapshot, as after a redraw without a quorum, or offer the last one.
func TestForgedOfferCannotAdvanceTheExpectedRecovery(t *testing.T) {
	for name, test := range map[string]struct {
		getTimestamp    func() int64
		hasHonestOffers bool
	}{
		"early timestamp":    {func() int64 { return time.Now().Add(-30 * time.Minute).UnixMilli() }, false},
		"overflow of an age": {func() int64 { return math.MinInt64 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 10}, func(t *testing.T, network *readnet.Network) {
				genuine := requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Proof
				network.SetCondition(readnet.Condition{IsStalled: true})
				time.Sleep(visibilityBound)
				_, err := network.NewSeeker().Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
				expected := requireRefusal(t, err, seeker.ReasonStale).CompleteBy

				forged := forgeProof(genuine, test.getTimestamp())
				forged.Certificate.Checkpoint.HasGap, forged.Certificate.Checkpoint.IsGapSettled = true, true
				var hasLied atomic.Bool
				network.Intercept(func(_ int, request, response []byte) []byte {
					switch {
					case !rpc.Pin.Matches(request):
					case !hasLied.Swap(true):
						return replaceProof(response, forged)
					case !test.hasHonestOffers:
						return replaceProof(response, nil)
					}
					return response
				})
				_, err = network.NewSeeker().Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
				if refused, isRefused := errors.AsType[*seeker.RefusedError](err); !isRefused || refused.CompleteBy.Before(expected) {
					t.Errorf("err=%v, expected a refusal with CompleteBy=%v or later", err, expected)
				}
			})
		})
	}
}

// Every other response carries a forgery that is later than the genuine snapshot. The first partial sample arrives at each phase of the strict searches.
func TestConcurrentPartialSampleNeverUsesAForgedOffer(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 10}, func(t *testing.T, network *readnet.Network) {
		genuine := requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Proof
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(2 * visibilityBound)
		forged := forgeProof(genuine, time.Now().Add(-visibilityBound).UnixMilli())
		var responseCount atomic.Int32
		offerProof(network, forged, func(int) bool { return responseCount.Add(1)%2 == 0 })
		var lookups sync.WaitGroup
		var resultCount atomic.Int32
		for index := range 24 {
			client := network.NewSeeker()
			for step := range 8 {
				lookups.Go(func() {
					time.Sleep(time.Duration(step) * 750 * time.Millisecond)
					if result, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10}); err == nil {
						t.Errorf("result=%+v, expected a refusal", result)
					}
				})
			}
			lookups.Go(func() {
				time.Sleep(time.Duration(index) * 250 * time.Millisecond)
				if result, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10, AllowPartial: true}); err == nil {
					if resultCount.Add(1); result.SnapshotTime == forged.Certificate.Checkpoint.Timestamp {
						t.Errorf("index=%d: the partial sample has the forged timestamp", index)
					}
				}
			})
		}
		lookups.Wait()
		if t.Logf("resultCount=%d", resultCount.Load()); resultCount.Load() == 0 {
			t.Error("expected a partial sample")
		}
	})
}
