package feed_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/feed"
	"example.com/cohortnet/internal/testing/fixture"
)

// sharedReceiver applies the events of a feed whose filter accepts a record for matchDurations[capacity].
type sharedReceiver struct {
	feed           *feed.Feed[record.Record]
	matchDurations [3]int64
	received       view
}

func (r *sharedReceiver) computeMatchExpiry(held record.Record) int64 {
	if duration := r.matchDurations[held.Capacity()]; duration > 0 {
		return held.IssuedAt() + duration
	}
	return 0
}

func (r *sharedReceiver) receiveEvent(t *testing.T, source feed.Source) bool {
	event, found := r.feed.Peek(source)
	if !found {
		return false
	}
	r.feed.Commit(event)
	if event.Kind == feed.EventStale || event.Kind == feed.EventSynchronized {
		return true
	}
	key := event.Provider.Provider()
	_, wasReceived := r.received[key]
	if r.received[key] = event.Provider; event.Kind == feed.EventRemoved {
		delete(r.received, key)
	}
	if wasReceived == (event.Kind == feed.EventAdded) || event.Population != len(r.received) {
		t.Fatalf("kind=%s, wasReceived=%t, population=%d, expected %d", event.Kind, wasReceived, event.Population, len(r.received))
	}
	return true
}

func (r *sharedReceiver) requireView(t *testing.T, listings []*feed.Listing[record.Record], now int64) {
	expected := view{}
	for _, listing := range listings {
		if listing != nil && now+epoch.ClockAllowance < r.computeMatchExpiry(listing.Record) {
			expected[listing.Record.Provider()] = listing.Record
		}
	}
	if !maps.EqualFunc(r.received, expected, func(a, b record.Record) bool { return a.ComputeDigest() == b.ComputeDigest() }) {
		t.Fatalf("population=%d at now=%d is not the expected view of %d", len(r.received), now, len(expected))
	}
}

// Providers leave, return in other slots and take over each other's, while receivers with different filters lag.
func TestFeedsOfASharedViewConverge(t *testing.T) {
	const lease, slotCount = 30_000, 6
	for seed := range uint64(10) {
		random, source := rand.New(rand.NewPCG(seed, 1)), feed.Source{Now: 1}
		listings := make([]*feed.Listing[record.Record], slotCount)
		var receivers []*sharedReceiver
		for _, durations := range [][3]int64{{lease, lease, lease}, {0, lease, lease}, {lease, 0, lease / 3}} {
			receivers = append(receivers, &sharedReceiver{feed.New[record.Record](seed%2 == 0), durations, view{}})
		}
		for range 500 {
			source.Now += feed.ScanInterval << random.IntN(4)
			source.FreshUntil, listings = source.Now, slices.Clone(listings)
			content := record.Content{IssuedAt: source.Now, ExpiresAt: source.Now + lease, Capacity: random.Uint64N(3)}
			signed, err := record.Sign(fixture.DeriveKey("provider", random.IntN(8)), content)
			if err != nil {
				t.Fatal(err)
			}
			slot := slices.IndexFunc(listings, func(l *feed.Listing[record.Record]) bool { return l != nil && l.Record.Provider() == signed.Provider() })
			if slot < 0 {
				slot = random.IntN(slotCount)
			}
			if listings[slot] = nil; random.IntN(4) > 0 {
				listings[slot] = &feed.Listing[record.Record]{Provider: signed, Record: signed, MatchesUntil: signed.ExpiresAt()}
			}
			for _, receiver := range receivers {
				if random.IntN(4) == 0 {
					continue
				}
				receiver.feed.SetSharedView(listings, receiver.computeMatchExpiry)
				for isReceived, drains := true, random.IntN(4) == 0; isReceived; isReceived = isReceived && drains {
					if isReceived = receiver.receiveEvent(t, source); !isReceived {
						receiver.requireView(t, listings, source.Now)
					}
				}
			}
		}
	}
}
