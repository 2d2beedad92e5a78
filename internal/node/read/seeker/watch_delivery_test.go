package seeker_test

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

const shortLease = 30 * time.Second

// startRenewals registers providerCount providers with shortLease, and renews them until the test ends.
func startRenewals(t *testing.T, network *readnet.Network, providerCount int) {
	go func() {
		for {
			for index := range providerCount {
				network.Register(index, shortLease, record.Content{})
			}
			if request.Sleep(t.Context(), shortLease/2) != nil {
				return
			}
		}
	}()
	time.Sleep(3 * time.Second)
}

// startWatch returns a watch that has reported providerCount providers and EventSynchronized.
func startWatch(t *testing.T, client *seeker.Seeker, topic record.TopicID, providerCount int) <-chan seeker.Event {
	t.Helper()
	events := client.Watch(t.Context(), topic, sampling.Filter{})
	for index := range providerCount {
		requireEvent(t, events, seeker.EventAdded, index+1)
	}
	requireEvent(t, events, seeker.EventSynchronized, providerCount)
	return events
}

func requireNoEvent(t *testing.T, events <-chan seeker.Event, duration time.Duration) {
	t.Helper()
	select {
	case event := <-events:
		t.Fatalf("kind=%q, population=%d, expected no event", event.Kind, event.Population)
	case <-time.After(duration):
	}
}

func TestSlowReceiverIsSynchronizedWithAllRenewingProviders(t *testing.T) {
	runOnNetwork(t, readnet.Options{}, func(t *testing.T, network *readnet.Network) {
		const providerCount = 40
		startRenewals(t, network, providerCount)
		events := network.NewSeeker().Watch(t.Context(), network.Topic, sampling.Filter{})
		for index := range 3 * providerCount {
			switch {
			case index == providerCount:
				requireEvent(t, events, seeker.EventSynchronized, providerCount)
			case index < providerCount:
				requireLive(t, requireEvent(t, events, seeker.EventAdded, index+1))
			default:
				requireLive(t, requireEvent(t, events, seeker.EventUpdated, providerCount))
			}
			time.Sleep(time.Second)
		}
	})
}

func requireLive(t *testing.T, event seeker.Event) {
	t.Helper()
	if remaining := event.Provider.Record.ExpiresAt() - time.Now().UnixMilli(); remaining <= epoch.ClockAllowance {
		t.Fatalf("kind=%q has a lease with remaining=%d ms", event.Kind, remaining)
	}
}

func TestBlockedReceiverGetsNoWithdrawnProvider(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 4}, func(t *testing.T, network *readnet.Network) {
		events := network.NewSeeker().Watch(t.Context(), network.Topic, sampling.Filter{})
		requireEvent(t, events, seeker.EventAdded, 1)
		for index := range 4 {
			network.Register(index, 0, record.Content{})
		}
		time.Sleep(10 * time.Second)
		requireEvent(t, events, seeker.EventRemoved, 0)
		requireEvent(t, events, seeker.EventSynchronized, 0)
	})
}

func TestReceiverThatFallsBehindIsStale(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 2}, func(t *testing.T, network *readnet.Network) {
		events := startWatch(t, network.NewSeeker(), network.Topic, 2)
		network.Register(0, 0, record.Content{})
		network.Register(1, 0, record.Content{})
		time.Sleep(10 * time.Second)
		requireEvent(t, events, seeker.EventStale, 2)
		requireEvent(t, events, seeker.EventRemoved, 1)
		requireEvent(t, events, seeker.EventRemoved, 0)
		requireEvent(t, events, seeker.EventSynchronized, 0)
	})
}

// The receiver needs 40 s for the first snapshot, and a twentieth of the leases ends meanwhile.
func TestExpirationsPrecedeTheBacklogOfASlowReceiver(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 400}, func(t *testing.T, network *readnet.Network) {
		for index := range 20 {
			network.Register(400+index, shortLease+time.Duration(index)*400*time.Millisecond, record.Content{})
		}
		time.Sleep(5 * time.Second)
		expiries, removalCount := map[record.PublicKey]int64{}, 0
		for event := range network.NewSeeker().Watch(t.Context(), network.Topic, sampling.Filter{}) {
			if event.Kind == seeker.EventSynchronized {
				break
			}
			expiries[event.Provider.Record.Provider()] = event.Provider.Record.ExpiresAt()
			if overdue := time.Now().UnixMilli() - slices.Min(slices.Collect(maps.Values(expiries))); overdue >= 0 {
				t.Fatalf("the receiver holds a record %d ms after its expiry", overdue)
			}
			if event.Kind == seeker.EventRemoved {
				delete(expiries, event.Provider.Record.Provider())
				removalCount++
			}
			time.Sleep(100 * time.Millisecond)
		}
		if removalCount == 0 {
			t.Error("no lease ended before EventSynchronized")
		}
	})
}

// testClock has an error that a test sets, and cannot be measured while isUnverified is set.
type testClock struct {
	offset       atomic.Int64
	isUnverified atomic.Bool
}

func (c *testClock) configureSeeker(config *seeker.Config) {
	config.Now = func() time.Time { return time.Now().Add(time.Duration(c.offset.Load())) }
	config.CheckClock = func(ctx context.Context) error {
		for c.isUnverified.Load() {
			if err := request.Sleep(ctx, 100*time.Millisecond); err != nil {
				return err
			}
		}
		return nil
	}
}

func TestWatchIsStaleDuringAClockStepAndThenRecovers(t *testing.T) {
	for name, isDetected := range map[string]bool{"detected step": true, "paused process": false} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 2}, func(t *testing.T, network *readnet.Network) {
				var clock testClock
				events := startWatch(t, network.NewSeeker(clock.configureSeeker), network.Topic, 2)
				synctest.Wait()
				clock.isUnverified.Store(isDetected)
				clock.offset.Store(int64(10 * time.Minute))
				requireEvent(t, events, seeker.EventStale, 2)
				requireEvent(t, events, seeker.EventRemoved, 1)
				requireEvent(t, events, seeker.EventRemoved, 0)
				clock.offset.Store(0)
				clock.isUnverified.Store(false)
				requireEvent(t, events, seeker.EventAdded, 1)
				requireEvent(t, events, seeker.EventAdded, 2)
				requireEvent(t, events, seeker.EventSynchronized, 2)
			})
		})
	}
}

func TestBriefClockMeasurementCausesNoEvent(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 2}, func(t *testing.T, network *readnet.Network) {
		var clock testClock
		events := startWatch(t, network.NewSeeker(clock.configureSeeker), network.Topic, 2)
		clock.isUnverified.Store(true)
		time.AfterFunc(400*time.Millisecond, func() { clock.isUnverified.Store(false) })
		requireNoEvent(t, events, 5*time.Second)
	})
}

func TestUnverifiedClockBlocksNeitherSamplesNorExpirations(t *testing.T) {
	runOnNetwork(t, readnet.Options{}, func(t *testing.T, network *readnet.Network) {
		registered := network.Register(0, shortLease, record.Content{})
		time.Sleep(2 * time.Second)
		var clock testClock
		client := network.NewSeeker(clock.configureSeeker)
		events := startWatch(t, client, network.Topic, 1)
		clock.isUnverified.Store(true)
		network.Register(1, time.Minute, record.Content{})
		requireEvent(t, events, seeker.EventStale, 1)

		startedAt := time.Now()
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 1})
		_ = requireRefusal(t, err, seeker.ReasonClock)
		if time.Since(startedAt) > 5*time.Second {
			t.Errorf("the sample took %s", time.Since(startedAt))
		}
		if requireEvent(t, events, seeker.EventRemoved, 0); time.Now().UnixMilli() > registered.ExpiresAt() {
			t.Error("the provider was removed after its lease had ended")
		}
	})
}

func TestWatchIgnoresThePredecessorsLaterSeal(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 2}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		events := startWatch(t, client, network.Topic, 2)
		sealed := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 2}, 2).Pin
		network.Register(0, 0, record.Content{})
		network.Register(1, time.Minute, record.Content{Capacity: 7})
		network.Register(2, time.Minute, record.Content{})
		network.AdvanceEpoch(0)
		network.SetCondition(readnet.Condition{IsStalled: true})
		for range 3 {
			<-events
		}

		seal := network.RenewCertificate(sealed.Proof)
		network.Intercept(func(_ int, _, frame []byte) []byte {
			response, err := rpc.Poll.DecodeResponse(frame)
			if err != nil {
				return frame
			}
			response.Proof = seal
			return rpc.Poll.EncodeResponse(response)
		})
		requireNoEvent(t, events, 3*time.Second)
		if pin := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 2}, 2).Pin; pin.GetCohortID() != sealed.GetCohortID() {
			t.Fatalf("the replica has cohort=%s, expected it to load the seal", pin.GetCohortID())
		}
		network.Intercept(nil)
		network.SetCondition(readnet.Condition{})
		requireNoEvent(t, events, 20*time.Second)
	})
}
