// Package feed converts a changing set of providers to the events of a watch.
//
// A Feed holds two views: that of its source, and the one to which the delivered events add up. It
// queues no events. Each one is derived from the difference between the views at the time of its
// delivery, so a slow receiver skips intermediate states. Times are Unix milliseconds.
package feed

import (
	"math"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// ScanInterval is the longest time between two calls of Peek for a waiting receiver. It is well below
// the clock allowance, so a provider is removed before its lease ends.
const ScanInterval = epoch.ClockAllowance / 4

// EventKind classifies an Event.
type EventKind string

// Values of Event.Kind.
const (
	EventAdded   EventKind = "added"
	EventUpdated EventKind = "updated" // a renewal or a changed record
	EventRemoved EventKind = "removed" // withdrawn, expired, or no longer matching
	// EventSynchronized means that the events so far add up to the providers and content of a fresh,
	// complete snapshot. Renewals can follow it.
	EventSynchronized EventKind = "synchronized"
	// EventStale means that changes may be missing until the next EventSynchronized. Leases still expire.
	EventStale EventKind = "stale"
)

// Event is one change of the matching providers, or of the feed's state.
type Event[Provider any] struct {
	Kind EventKind
	// Provider is set for EventAdded, EventUpdated and EventRemoved.
	Provider Provider
	// Population is the number of matching providers after the event.
	Population int
	// Reason is set for EventStale.
	Reason string
	// CheckedAt is the time at which the event was derived. It must not be delivered after ValidUntil.
	CheckedAt, ValidUntil int64

	subject *entry[Provider]
}

// Source describes the source's view at the time Now.
type Source struct {
	Now int64
	// FreshUntil is the last time at which the view yields complete results. It is 0 without a complete
	// snapshot, or if Now is not verified.
	FreshUntil int64
	// IsPartial means that the view has only some of the changes from one snapshot to the next.
	IsPartial bool
	// StaleReason explains a view that is not fresh. It can be empty before the first event, and then defers EventStale.
	StaleReason string
}

func (s Source) isFresh() bool { return s.FreshUntil != 0 && s.Now <= s.FreshUntil }

// Listing is a provider in one view. The zero value is an absent provider.
type Listing[Provider any] struct {
	Provider Provider
	Record   record.Record
	// MatchesUntil is the time from which the watch's filter rejects Record.
	MatchesUntil int64
}

// difference is what separates the two views of one provider, by descending priority. Removals come
// first, so that the population never overshoots. Renewals come last, because a receiver that is
// slower than they arrive would otherwise never be synchronized.
type difference int

const (
	differenceRemoval difference = iota
	differenceContent
	differenceRenewal
	differenceNone
)

type entry[Provider any] struct {
	latest, delivered Listing[Provider]
	isQueued          [differenceNone]bool
}

func (e *entry[Provider]) isDelivered() bool { return e.delivered.MatchesUntil != 0 }

// Feed is not safe for concurrent use.
type Feed[Provider any] struct {
	confirmsSnapshots bool

	source    Source
	scannedAt int64
	entries   map[record.PublicKey]*entry[Provider]
	// queues holds the entries that had each difference when they were last examined, oldest first.
	queues [differenceNone][]*entry[Provider]

	population int
	state      EventKind
	// synchronizedUntil is Source.FreshUntil of the last snapshot that the delivered view has equaled.
	synchronizedUntil int64
	// confirmedUntil is Event.ValidUntil of the last event if that is EventSynchronized, and otherwise 0.
	confirmedUntil int64
}

// New returns an empty feed. With confirmsSnapshots, EventSynchronized follows the changes and renewals
// of every snapshot, so that the receiver can be the source of another feed.
func New[Provider any](confirmsSnapshots bool) *Feed[Provider] {
	return &Feed[Provider]{confirmsSnapshots: confirmsSnapshots, entries: map[record.PublicKey]*entry[Provider]{}}
}

// SetListing replaces the provider with key in the source's view.
func (f *Feed[Provider]) SetListing(key record.PublicKey, listing Listing[Provider]) {
	changed := f.entries[key]
	if changed == nil {
		changed = &entry[Provider]{}
		f.entries[key] = changed
	}
	changed.latest = listing
	f.enqueueEntry(changed)
}

// Peek returns the event to deliver at source.Now, if there is one.
func (f *Feed[Provider]) Peek(source Source) (event Event[Provider], found bool) {
	needsScan := source.isFresh() != f.source.isFresh() || source.Now < f.scannedAt || source.Now >= f.scannedAt+ScanInterval
	if f.source = source; needsScan {
		f.scanEntries()
	}
	event = Event[Provider]{Population: f.population, CheckedAt: source.Now, ValidUntil: math.MaxInt64}
	isCaughtUp := f.recordProgress()
	switch {
	case !source.isFresh() && f.state != EventStale:
		event.Kind, event.Reason = EventStale, source.StaleReason
		return event, event.Reason != ""
	case f.state == EventSynchronized && source.Now > f.synchronizedUntil:
		event.Kind, event.Reason = EventStale, "the receiver has not read the changes of the latest snapshots"
		return event, true
	case isCaughtUp && (f.state != EventSynchronized || f.confirmsSnapshots && f.confirmedUntil != source.FreshUntil):
		event.Kind, event.ValidUntil = EventSynchronized, source.FreshUntil
		return event, true
	}
	subject, kind := f.findNextEntry()
	event.subject = subject
	switch kind {
	case differenceNone:
		return event, false
	case differenceRemoval:
		event.Kind, event.Provider, event.Population = EventRemoved, subject.delivered.Provider, f.population-1
		return event, true
	}
	event.Kind, event.Provider = EventUpdated, subject.latest.Provider
	event.ValidUntil = min(source.FreshUntil, subject.latest.MatchesUntil-epoch.ClockAllowance-1)
	if !subject.isDelivered() {
		event.Kind, event.Population = EventAdded, f.population+1
	}
	return event, true
}

// Commit records the delivery of event, which the directly preceding call of Peek returned.
func (f *Feed[Provider]) Commit(event Event[Provider]) {
	f.population, f.confirmedUntil = event.Population, 0
	switch event.Kind {
	case EventAdded, EventUpdated:
		event.subject.delivered = event.subject.latest
	case EventRemoved:
		event.subject.delivered = Listing[Provider]{}
	case EventSynchronized:
		f.state, f.confirmedUntil = event.Kind, event.ValidUntil
	case EventStale:
		f.state = event.Kind
	}
	f.recordProgress()
}

// recordProgress reports whether the delivered view equals a fresh snapshot, and then updates f.synchronizedUntil.
func (f *Feed[Provider]) recordProgress() (isCaughtUp bool) {
	_, kind := f.findNextEntry()
	isCaughtUp = f.source.isFresh() && !f.source.IsPartial && (kind == differenceNone || kind == differenceRenewal && !f.confirmsSnapshots)
	if isCaughtUp {
		f.synchronizedUntil = f.source.FreshUntil
	}
	return isCaughtUp
}

// compareViews judges e at f.source.Now. A source that is not fresh can still list a withdrawn or
// replaced record, so only removals count then, and no renewal prevents one.
func (f *Feed[Provider]) compareViews(e *entry[Provider]) difference {
	current := &e.latest
	if !f.source.isFresh() {
		current = &e.delivered
	}
	switch isMatched := f.source.Now+epoch.ClockAllowance < min(current.MatchesUntil, e.latest.MatchesUntil); {
	case !isMatched && e.isDelivered():
		return differenceRemoval
	case !isMatched:
		return differenceNone
	case !e.isDelivered():
		return differenceContent
	case current.Record.IssuedAt() == e.delivered.Record.IssuedAt() && current.Record.HasSameContent(e.delivered.Record):
		return differenceNone
	case current.Record.HasSameAdvertisement(e.delivered.Record):
		return differenceRenewal
	}
	return differenceContent
}

func (f *Feed[Provider]) enqueueEntry(e *entry[Provider]) {
	if kind := f.compareViews(e); kind != differenceNone && !e.isQueued[kind] {
		e.isQueued[kind], f.queues[kind] = true, append(f.queues[kind], e)
	}
}

// scanEntries finds the differences that result from f.source alone, and drops the entries that are in neither view.
func (f *Feed[Provider]) scanEntries() {
	f.scannedAt = f.source.Now
	for key, e := range f.entries {
		if e.latest.MatchesUntil == 0 && !e.isDelivered() {
			delete(f.entries, key)
		}
		f.enqueueEntry(e)
	}
}

// findNextEntry returns the oldest entry with the difference of highest priority, or nil and differenceNone.
func (f *Feed[Provider]) findNextEntry() (*entry[Provider], difference) {
	for kind := differenceRemoval; kind < differenceNone; {
		queue := f.queues[kind]
		if len(queue) == 0 {
			f.queues[kind] = nil
			kind++
			continue
		}
		first := queue[0]
		if f.compareViews(first) == kind {
			return first, kind
		}
		first.isQueued[kind], f.queues[kind] = false, queue[1:]
		f.enqueueEntry(first)
		kind = differenceRemoval
	}
	return nil, differenceNone
}
