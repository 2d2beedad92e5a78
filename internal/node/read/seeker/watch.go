package seeker

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"
	"weak"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/protocol/feed"
	"example.com/cohortnet/internal/protocol/sampling"
)

// clockWaitTimeout lets a routine measurement of the clock finish without EventStale. Together with
// feed.ScanInterval it is below the clock allowance, so it delays no removal beyond the lease.
const clockWaitTimeout = epoch.ClockAllowance / 2 * time.Millisecond

type (
	// EventKind classifies an Event.
	EventKind = feed.EventKind
	// Event is one change of the matching providers, or of the watch's state.
	Event = feed.Event[Provider]
)

// Values of Event.Kind.
const (
	EventAdded        = feed.EventAdded
	EventUpdated      = feed.EventUpdated
	EventRemoved      = feed.EventRemoved
	EventSynchronized = feed.EventSynchronized
	EventStale        = feed.EventStale
)

// WatchOptions describes one watch.
type WatchOptions struct {
	Filter sampling.Filter
	// ConfirmSnapshots is the parameter of feed.New.
	ConfirmSnapshots bool
}

// watcher makes a local replica the source of a feed.
type watcher struct {
	follower *Follower
	view     *watchView
	filter   sampling.Filter
	feed     *feed.Feed[Provider]
	// applied is the last snapshot in feed, which yields complete results until freshUntil.
	applied    *mergedSnapshot
	freshUntil int64
	// startupDeadline is the time until which a watch without any snapshot reports nothing.
	startupDeadline time.Time
	// wasClockVerified is the result of the previous check.
	wasClockVerified bool
	// discardCount is the follower.State.DiscardCount that freshUntil reflects.
	discardCount int
}

func (s *Seeker) newWatcher(topic record.TopicID, options WatchOptions) *watcher {
	w := &watcher{
		follower: s.Follow(topic), filter: options.Filter, feed: feed.New[Provider](options.ConfirmSnapshots),
		startupDeadline: time.Now().Add(s.fetcher.Config().Options.Timeout),
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w.view = w.follower.shared.view.Value(); w.view == nil {
		w.view = newWatchView()
		w.follower.shared.view = weak.Make(w.view)
	}
	return w
}

// getTimeUntilScan aligns the timers of all idle watchers, so that one wake-up of the process serves them.
func getTimeUntilScan() time.Duration {
	const interval = feed.ScanInterval * time.Millisecond
	return interval - time.Duration(time.Now().UnixNano())%interval
}

// IterateEvents yields the matching providers of topic, and then their changes, until ctx ends or the
// seeker is closed. Each event is derived after the previous yield has returned.
func (s *Seeker) IterateEvents(ctx context.Context, topic record.TopicID, options WatchOptions) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		w := s.newWatcher(topic, options)
		defer w.follower.Close()
		for w.isRunning(ctx) {
			changed := w.follower.shared.follower.GetState().Changed
			event, found := w.peekEvent(ctx)
			if !found {
				select {
				case <-changed:
				case <-time.After(getTimeUntilScan()):
				case <-w.follower.shared.follower.Done():
				case <-ctx.Done():
				}
			} else if w.feed.Commit(event); !yield(event) {
				return
			}
		}
	}
}

// Watch is IterateEvents with a channel, which is closed at the end.
func (s *Seeker) Watch(ctx context.Context, topic record.TopicID, filter sampling.Filter) <-chan Event {
	return WatchAs(ctx, s, topic, filter, func(event Event) Event { return event })
}

// WatchAs is Seeker.Watch with events of another type. An event that the receiver has not taken is
// withdrawn and derived again, which a goroutine that forwarded the events of Watch would prevent.
func WatchAs[Converted any](ctx context.Context, s *Seeker, topic record.TopicID, filter sampling.Filter, convert func(Event) Converted) <-chan Converted {
	w, events := s.newWatcher(topic, WatchOptions{Filter: filter}), make(chan Converted)
	go func() {
		defer close(events)
		defer w.follower.Close()
		for w.isRunning(ctx) {
			changed := w.follower.shared.follower.GetState().Changed
			event, found := w.peekEvent(ctx)
			receiver, timeout := events, min(feed.ScanInterval, event.ValidUntil-event.CheckedAt)
			if !found || timeout == 0 {
				receiver, timeout = nil, max(timeout, 1)
			}
			select {
			case receiver <- convert(event):
				w.feed.Commit(event)
			case <-changed:
			case <-time.After(time.Duration(timeout) * time.Millisecond):
			case <-w.follower.shared.follower.Done():
			case <-ctx.Done():
			}
		}
	}()
	return events
}

// WaitForProviders returns once a complete snapshot of topic has count providers that match filter.
func (s *Seeker) WaitForProviders(ctx context.Context, topic record.TopicID, count int, filter sampling.Filter) error {
	if count < 0 {
		return fmt.Errorf("%w: count=%d is negative", ErrInvalidArgument, count)
	}
	population, isSynchronized := 0, false
	for event := range s.IterateEvents(ctx, topic, WatchOptions{Filter: filter}) {
		isSynchronized = event.Kind == EventSynchronized || isSynchronized && event.Kind != EventStale
		if population = event.Population; isSynchronized && population >= count {
			return nil
		}
	}
	return fmt.Errorf("wait for providers: matchingCount=%d, expected %d, synchronized=%t: %w",
		population, count, isSynchronized, cmp.Or(ctx.Err(), ErrClosed))
}

func (w *watcher) isRunning(ctx context.Context) bool {
	select {
	case <-w.follower.shared.follower.Done():
		return false
	default:
		return ctx.Err() == nil
	}
}

// peekEvent returns the event to deliver now, if there is one.
func (w *watcher) peekEvent(ctx context.Context) (Event, bool) {
	fetcher := w.follower.seeker.fetcher
	merged, discardCount := w.view.mergeLatest(w.follower.shared.follower, fetcher.Now())
	if discardCount != w.discardCount {
		w.discardCount, w.freshUntil = discardCount, 0
	}
	// Checking the endorsements of a large topic can take seconds, so the clock is read afterwards.
	if merged != nil && merged != w.applied {
		w.applied, w.freshUntil = merged, merged.computeFreshUntil(&w.filter)
		w.feed.SetSharedView(merged.listings, w.filter.ComputeMatchExpiry)
	}
	if w.applied == nil && time.Now().Before(w.startupDeadline) {
		return w.feed.Peek(feed.Source{Now: fetcher.Now()})
	}
	isClockVerified := w.checkClock(ctx)
	source := feed.Source{Now: fetcher.Now(), FreshUntil: w.freshUntil}
	if w.applied != nil && (!isClockVerified || w.applied.source.Pin.IsFromFuture(source.Now)) {
		source.FreshUntil, source.StaleReason = 0, fetch.ErrClock.Error()
	} else if source.Now > source.FreshUntil {
		source.StaleReason = w.follower.describeLag()
	}
	return w.feed.Peek(source)
}

// checkClock waits only for the first check after a successful one.
func (w *watcher) checkClock(ctx context.Context) bool {
	fetcher := w.follower.seeker.fetcher
	isVerified := fetcher.IsClockVerified()
	if !isVerified && w.wasClockVerified {
		ctx, cancel := context.WithTimeout(ctx, clockWaitTimeout)
		defer cancel()
		isVerified = fetcher.CheckClock(ctx) == nil
	}
	w.wasClockVerified = isVerified
	return isVerified
}
