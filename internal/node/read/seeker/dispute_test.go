package seeker_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// disputedClock is behind by shortLease once isDisputed is set.
type disputedClock struct{ isDisputed atomic.Bool }

func (*disputedClock) ObserveCertificate(int64) {}
func (*disputedClock) Recheck()                 {}
func (c *disputedClock) IsDisputed() bool       { return c.isDisputed.Load() }

func (c *disputedClock) readTime() time.Time {
	if c.IsDisputed() {
		return time.Now().Add(-shortLease)
	}
	return time.Now()
}

func TestLookupIsRefusedIfTheClockBecomesDisputedWhileItFetches(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 5}, func(t *testing.T, network *readnet.Network) {
		clock := &disputedClock{}
		client := network.NewSeeker(func(config *seeker.Config) { config.Now, config.ClockObserver = clock.readTime, clock })
		network.Register(5, shortLease, record.Content{})
		time.Sleep(shortLease - 1500*time.Millisecond)
		options := seeker.SampleOptions{Count: 6}
		requireSample(t, client, network.Topic, options, 6)
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.FetchRanks.Matches(request) {
				clock.isDisputed.Store(true)
				time.Sleep(2 * time.Second) // The short lease ends meanwhile.
			}
			return response
		})
		result, err := client.Sample(t.Context(), network.Topic, options)
		time.Sleep(2 * time.Second)
		if err == nil {
			t.Fatalf("status=%s with providerCount=%d, of which 5 have a lease; expected a refusal", result.Status, len(result.Providers))
		}
		if refusal, ok := errors.AsType[*seeker.RefusedError](err); !ok || refusal.Faults[0].Reason != seeker.ReasonClock {
			t.Errorf("err=%v, expected reason=%s", err, seeker.ReasonClock)
		}
	})
}

// The follower discards such a snapshot only before its next poll.
func TestLocalSnapshotIsUnusableOnceTheClockIsSetBackBehindIt(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 5}, func(t *testing.T, network *readnet.Network) {
		var offset atomic.Int64
		client := network.NewSeeker(func(config *seeker.Config) {
			config.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		})
		local := client.Follow(network.Topic)
		defer local.Close()
		var correctedAt time.Time
		for event := range client.IterateEvents(t.Context(), network.Topic, seeker.WatchOptions{}) {
			if event.Kind == seeker.EventSynchronized {
				correctedAt = time.Now()
				offset.Store(int64(-visibilityBound))
			} else if event.Kind == seeker.EventStale {
				break
			}
		}
		if delay := time.Since(correctedAt); delay != 0 {
			t.Errorf("the watch became stale delay=%v after the correction, expected 0s", delay)
		}
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 5})
		_ = requireRefusal(t, err, seeker.ReasonClock)
	})
}
