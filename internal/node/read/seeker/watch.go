package seeker

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/sampling"
)

// expiryCheckInterval is below the clock allowance, so a provider is removed before its lease ends.
const expiryCheckInterval = epoch.ClockAllowance / 2 * time.Millisecond

// EventKind classifies an Event.
type EventKind string

// Values of Event.Kind.
const (
	EventAdded   EventKind = "added"
	EventUpdated EventKind = "updated" // a renewal or a changed record
	EventRemoved EventKind = "removed" // withdrawn, expired, or no longer matching
	// EventSynchronized means that the events so far add up to a complete snapshot.
	EventSynchronized EventKind = "synchronized"
	// EventStale means that changes are unknown until the next EventSynchronized. Leases still expire.
	EventStale EventKind = "stale"
)

// Event is one change of the matching providers, or of the feed's state.
type Event struct {
	Kind EventKind
	// Provider is set for EventAdded, EventUpdated and EventRemoved.
	Provider Provider
	// Population is the number of matching providers after the event.
	Population int
	// Reason is set for EventStale.
	Reason string
}

// watchedProvider is the last examined record of one provider.
type watchedProvider struct {
	provider  Provider
	isMatched bool
	// recheckAt is the next time at which a lease or an endorsement of the record ends.
	recheckAt int64
	// seenIn is the last snapshot that held the provider.
	seenIn *Snapshot
}

// watcher converts the snapshots of a local replica to events.
type watcher struct {
	follower   *Follower
	filter     sampling.Filter
	events     chan Event
	providers  map[record.PublicKey]*watchedProvider
	population int
	applied    *Snapshot
	lastState  EventKind
}

// Watch reports the providers of topic that match filter, and then their changes, until ctx ends or
// the seeker is closed. A slow receiver skips intermediate states; nothing is queued for it.
func (s *Seeker) Watch(ctx context.Context, topic record.TopicID, filter sampling.Filter) <-chan Event {
	w := &watcher{follower: s.Follow(topic), filter: filter, events: make(chan Event), providers: map[record.PublicKey]*watchedProvider{}}
	go func() {
		defer close(w.events)
		defer w.follower.Close()
		_ = w.reportChanges(ctx) // Closing the channel reports the end.
	}()
	return w.events
}

// WaitForProviders returns once a complete snapshot of topic has count providers that match filter.
func (s *Seeker) WaitForProviders(ctx context.Context, topic record.TopicID, count int, filter sampling.Filter) error {
	if count < 0 {
		return fmt.Errorf("%w: count=%d is negative", ErrInvalidArgument, count)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	population, isSynchronized := 0, false
	for event := range s.Watch(ctx, topic, filter) {
		isSynchronized = event.Kind == EventSynchronized || isSynchronized && event.Kind != EventStale
		if population = event.Population; isSynchronized && population >= count {
			return nil
		}
	}
	return fmt.Errorf("wait for providers: matchingCount=%d, expected %d, synchronized=%t: %w",
		population, count, isSynchronized, cmp.Or(ctx.Err(), ErrClosed))
}

func (w *watcher) reportChanges(ctx context.Context) error {
	seeker, replica := w.follower.seeker, w.follower.shared.follower
	startupDeadline := time.Now().Add(seeker.fetcher.Config().Options.Timeout)
	for {
		changed := replica.GetState().Changed
		if err := w.removeExpired(ctx); err != nil {
			return err
		}
		var err error
		if local, _ := seeker.getLocalSnapshot(ctx, w.follower.topic); local != nil {
			err = w.applySnapshot(ctx, local)
		} else if w.applied != nil || time.Now().After(startupDeadline) {
			err = w.reportState(ctx, Event{Kind: EventStale, Reason: w.follower.describeLag()})
		}
		if err != nil {
			return err
		}
		select {
		case <-changed:
		case <-time.After(expiryCheckInterval):
		case <-replica.Done():
			return ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// applySnapshot reports removals before additions, so that the population never overshoots.
func (w *watcher) applySnapshot(ctx context.Context, local *Snapshot) error {
	var changed []*watchedProvider
	if local != w.applied {
		changed, w.applied = w.markProviders(local), local
	}
	for key, watched := range w.providers {
		if watched.seenIn != local {
			delete(w.providers, key)
			if err := w.reportRemoval(ctx, watched); err != nil {
				return err
			}
		}
	}
	for _, watched := range changed {
		if err := w.reportRecord(ctx, watched); err != nil {
			return err
		}
	}
	return w.reportState(ctx, Event{Kind: EventSynchronized})
}

// markProviders stores the records of local and returns the providers whose record changed, those
// that matched before first.
func (w *watcher) markProviders(local *Snapshot) []*watchedProvider {
	var matched, unmatched []*watchedProvider
	for shard, records := range local.Records {
		for _, verified := range records {
			watched := w.providers[verified.Provider()]
			if watched == nil {
				watched = &watchedProvider{}
				w.providers[verified.Provider()] = watched
			}
			switch {
			case bytes.Equal(watched.provider.Record.Bytes(), verified.Bytes()):
			case watched.isMatched:
				matched = append(matched, watched)
			default:
				unmatched = append(unmatched, watched)
			}
			watched.provider, watched.seenIn = Provider{verified, local.Pin.Shards[shard].Prefix}, local
		}
	}
	return append(matched, unmatched...)
}

func (w *watcher) removeExpired(ctx context.Context) error {
	horizon := w.follower.seeker.getLeaseHorizon()
	for _, watched := range w.providers {
		if watched.isMatched && horizon >= watched.recheckAt && !w.checkRecord(watched) {
			if err := w.reportRemoval(ctx, watched); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkRecord reports whether the filter accepts the record now, and updates watched.recheckAt.
func (w *watcher) checkRecord(watched *watchedProvider) bool {
	horizon, held := w.follower.seeker.getLeaseHorizon(), watched.provider.Record.Record()
	watched.recheckAt = held.ExpiresAt()
	for _, endorsement := range held.Endorsements() {
		if endorsement.ExpiresAt > horizon {
			watched.recheckAt = min(watched.recheckAt, endorsement.ExpiresAt)
		}
	}
	return w.filter.Accepts(held, horizon)
}

// reportRecord delivers a changed record, unless it stops matching before the receiver takes it.
func (w *watcher) reportRecord(ctx context.Context, watched *watchedProvider) error {
	event := Event{Kind: EventUpdated, Provider: watched.provider, Population: w.population}
	if !watched.isMatched {
		event.Kind, event.Population = EventAdded, w.population+1
	}
	for w.checkRecord(watched) {
		validity := time.Duration(watched.recheckAt-w.follower.seeker.getLeaseHorizon()) * time.Millisecond
		if isSent, err := w.sendEvent(ctx, event, validity); isSent || err != nil {
			watched.isMatched, w.population = true, event.Population
			return err
		}
	}
	return w.reportRemoval(ctx, watched)
}

func (w *watcher) reportRemoval(ctx context.Context, watched *watchedProvider) (err error) {
	if watched.isMatched {
		watched.isMatched, w.population = false, w.population-1
		_, err = w.sendEvent(ctx, Event{Kind: EventRemoved, Provider: watched.provider, Population: w.population}, math.MaxInt64)
	}
	return err
}

func (w *watcher) reportState(ctx context.Context, event Event) (err error) {
	if event.Kind != w.lastState {
		w.lastState, event.Population = event.Kind, w.population
		_, err = w.sendEvent(ctx, event, math.MaxInt64)
	}
	return err
}

func (w *watcher) sendEvent(ctx context.Context, event Event, timeout time.Duration) (isSent bool, err error) {
	select {
	case w.events <- event:
		return true, nil
	case <-time.After(timeout):
		return false, nil
	case <-w.follower.shared.follower.Done():
		return false, ErrClosed
	case <-ctx.Done():
		return false, ctx.Err()
	}
}
