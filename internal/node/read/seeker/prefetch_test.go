package seeker_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// Servers that have seen the ranks must not be able to force a new draw.
func TestFirstSampleIsResumableOnceItsRanksWereSent(t *testing.T) {
	for name, test := range map[string]struct {
		checkDuration time.Duration
		hasTranscript bool
	}{
		"control":               {checkDuration: time.Second},
		"transcript":            {checkDuration: time.Second, hasTranscript: true},
		"clock check times out": {checkDuration: 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 100}, func(t *testing.T, network *readnet.Network) {
				var hasSentRanks atomic.Bool
				network.Intercept(func(_ int, request, response []byte) []byte {
					if !rpc.FetchRanks.Matches(request) {
						return response
					}
					hasSentRanks.Store(true)
					return nil
				})
				checkedAt := time.Now().Add(test.checkDuration)
				client := network.NewSeeker(func(config *seeker.Config) {
					config.CheckClock = func(ctx context.Context) error {
						if !time.Now().Before(checkedAt) {
							return nil
						}
						return request.Sleep(ctx, time.Until(checkedAt))
					}
				})
				_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10, Transcript: test.hasTranscript})
				refusal, ok := errors.AsType[*seeker.RefusedError](err)
				if !ok || !hasSentRanks.Load() || refusal.Lookup == nil {
					t.Fatalf("err=%v, expected a refusal with a Lookup to resume", err)
				}
				network.Intercept(func(_ int, request, response []byte) []byte {
					if rpc.Pin.Matches(request) {
						return nil // The resumed sample must use its own snapshot.
					}
					return response
				})
				time.Sleep(time.Until(checkedAt))
				result, err := client.Resume(t.Context(), refusal.Lookup)
				requireComplete(t, result, err)
			})
		})
	}
}

// The clock passes CheckClock, but the checkpoint proves that it is slow.
func TestResumeRefusesClockThatWasBehindItsCheckpoint(t *testing.T) {
	const clockLag = 15 * time.Second
	runOnNetwork(t, readnet.Options{ProviderCount: 100}, func(t *testing.T, network *readnet.Network) {
		checkedAt := time.Now().Add(time.Second)
		client := network.NewSeeker(func(config *seeker.Config) {
			config.Now = func() time.Time { return time.Now().Add(-clockLag) }
			config.CheckClock = func(ctx context.Context) error { return request.Sleep(ctx, time.Until(checkedAt)) }
		})
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
		refusal, ok := errors.AsType[*seeker.RefusedError](err)
		if !ok || refusal.Faults[0].Reason != seeker.ReasonClock || refusal.Lookup == nil {
			t.Fatalf("err=%v, expected a clock refusal with a Lookup", err)
		}
		time.Sleep(clockLag)
		if result, err := client.Resume(t.Context(), refusal.Lookup); err == nil {
			t.Fatalf("status=%v with clockLag=%s, expected a refusal like %q", result.Status, clockLag, refusal)
		}
	})
}
