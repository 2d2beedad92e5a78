package seeker_test

import (
	"context"
	"testing"
	"time"

	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestPhasesAddUpAndNameEveryWait(t *testing.T) {
	const roundTrip, stallDuration = 80 * time.Millisecond, 60 * time.Millisecond
	options := readnet.Options{ProviderCount: 100, Links: &readnet.Links{RoundTrips: [][]time.Duration{{roundTrip}}}}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		client := network.NewLinkedSeeker(0, netem.AccessLink{}).Seeker
		traceSample := func() map[string]time.Duration {
			startedAt := time.Now()
			result, err := seeker.TraceLookup(t.Context(), true, func(ctx context.Context) (*seeker.Result, error) {
				return client.Sample(ctx, network.Topic, seeker.SampleOptions{Count: 20})
			})
			requireComplete(t, result, err)
			durations, total := map[string]time.Duration{}, time.Duration(0)
			for _, phase := range result.Trace.Phases {
				durations[phase.Name], total = phase.Duration, total+phase.Duration
			}
			// Computation takes no virtual time, so any other time is a wait without a span.
			if total != time.Since(startedAt) || durations["other"] != 0 || durations["fetch_round_trip"] < roundTrip {
				t.Errorf("durations=%v, expected a total of %v, no other time, and a fetch of at least %v", durations, time.Since(startedAt), roundTrip)
			}
			return durations
		}
		traceSample()

		time.Sleep(5 * time.Second)
		stalledUntil := time.Now().Add(stallDuration)
		network.Intercept(func(_ int, _, response []byte) []byte {
			if time.Now().Before(stalledUntil) {
				return nil
			}
			return response
		})
		if durations := traceSample(); durations["pin_wait"] == 0 || durations["fetch_wait"] != 0 {
			t.Errorf("durations=%v, expected a wait for the pin, and none for the fetch", durations)
		}
	})
}
