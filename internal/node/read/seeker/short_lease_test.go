package seeker_test

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The cohort stalls before it can save the renewal, and the lease ends while its last snapshot is fresh.
func TestShortLeaseThatEndsInAStallMakesResultsStale(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 2}, func(t *testing.T, network *readnet.Network) {
		network.Register(2, 9*time.Second, record.Content{})
		time.Sleep(4 * time.Second)
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(4500 * time.Millisecond)
		client := network.NewSeeker()
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 3})
		_ = requireRefusal(t, err, seeker.ReasonStale)
		_, err = client.List(t.Context(), network.Topic, seeker.ListOptions{})
		_ = requireRefusal(t, err, seeker.ReasonStale)

		network.SetCondition(readnet.Condition{})
		time.Sleep(3 * time.Second)
		requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 3}, 2)
	})
}

func TestWatchIsStaleBeforeItRemovesAShortLeaseInAStall(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 2}, func(t *testing.T, network *readnet.Network) {
		network.Register(2, 9*time.Second, record.Content{})
		time.Sleep(3 * time.Second)
		events := startWatch(t, network.NewSeeker(), network.Topic, 3)
		network.SetCondition(readnet.Condition{IsStalled: true})
		requireEvent(t, events, seeker.EventStale, 3)
		requireEvent(t, events, seeker.EventRemoved, 2)
		network.SetCondition(readnet.Condition{})
		requireEvent(t, events, seeker.EventSynchronized, 2)
	})
}

func TestWatchIgnoresTheEndOfAShortLeaseThatItsFilterRejects(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 2}, func(t *testing.T, network *readnet.Network) {
		network.Register(2, 9*time.Second, record.Content{})
		events := network.NewSeeker().Watch(t.Context(), network.Topic, sampling.Filter{MinCapacity: 1})
		requireEvent(t, events, seeker.EventAdded, 1)
		requireEvent(t, events, seeker.EventSynchronized, 1)
		requireNoEvent(t, events, 15*time.Second)
	})
}
