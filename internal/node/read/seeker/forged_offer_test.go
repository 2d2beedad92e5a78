package seeker_test

import (
	"errors"
	"math"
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
