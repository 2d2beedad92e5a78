package seeker_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestLocalReplicaSamplesWithoutRoundTrip(t *testing.T) {
	runOnEachRoute(t, 60, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		follower := client.Follow(network.Topic)
		if err := follower.WaitReady(t.Context()); err != nil {
			t.Fatal(err)
		}
		network.Register(0, 0, record.Content{})
		network.AdvanceEpoch(1)
		time.Sleep(10 * time.Second)

		startedAt := time.Now()
		result := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 60}, 59)
		if elapsed := time.Since(startedAt); elapsed != 0 || slices.Contains(listKeys(result.Providers), readnet.GetProviderKey(0)) {
			t.Errorf("virtual duration=%s, or the withdrawn provider was returned", elapsed)
		}
		follower.Close()
		requestCount := client.Stats().Requests
		if time.Sleep(10 * time.Second); client.Stats().Requests != requestCount {
			t.Error("the closed replica still sends requests")
		}
	})
}

func requireEvent(t *testing.T, events <-chan seeker.Event, kind seeker.EventKind, population int) seeker.Event {
	t.Helper()
	select {
	case event := <-events:
		if event.Kind != kind || event.Population != population {
			t.Fatalf("kind=%q, population=%d, expected %q and %d", event.Kind, event.Population, kind, population)
		}
		return event
	case <-time.After(time.Minute):
		t.Fatalf("no event, expected %q", kind)
		return seeker.Event{}
	}
}

func TestWatchReportsChangesAndExpiresLeasesWhileStale(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 2, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		events := client.Watch(t.Context(), network.Topic, sampling.Filter{MinCapacity: 1})
		requireEvent(t, events, seeker.EventAdded, 1)
		requireEvent(t, events, seeker.EventSynchronized, 1)
		network.Register(2, time.Minute, record.Content{Capacity: 1})
		requireEvent(t, events, seeker.EventAdded, 2)
		renewed := network.Register(2, 30*time.Second, record.Content{Capacity: 2})
		requireEvent(t, events, seeker.EventUpdated, 2)
		network.Register(1, 0, record.Content{})
		requireEvent(t, events, seeker.EventRemoved, 1)

		network.SetCondition(readnet.Condition{IsStalled: true})
		requireEvent(t, events, seeker.EventStale, 1)
		if requireEvent(t, events, seeker.EventRemoved, 0); time.Now().UnixMilli() > renewed.ExpiresAt() {
			t.Error("the provider was removed after its lease had ended")
		}
		network.SetCondition(readnet.Condition{})
		requireEvent(t, events, seeker.EventSynchronized, 0)
		client.Close()
		if _, isOpen := <-events; isOpen {
			t.Error("Close did not end the watch")
		}
	})
}

func TestSlowWatcherNeverReceivesExpiredRecord(t *testing.T) {
	runOnNetwork(t, readnet.Options{}, func(t *testing.T, network *readnet.Network) {
		network.Register(0, 30*time.Second, record.Content{})
		time.Sleep(2 * time.Second)
		events := network.NewSeeker().Watch(t.Context(), network.Topic, sampling.Filter{})
		time.Sleep(40 * time.Second)
		requireEvent(t, events, seeker.EventSynchronized, 0)
	})
}

func TestWaitForProviders(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 2}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if err := client.WaitForProviders(ctx, network.Topic, 3, sampling.Filter{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("err=%v, expected a timeout with 2 of 3 providers", err)
		}
		network.Register(2, time.Minute, record.Content{})
		if err := client.WaitForProviders(t.Context(), network.Topic, 3, sampling.Filter{}); err != nil {
			t.Fatal(err)
		}
	})
}
