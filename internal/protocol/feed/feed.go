// Package feed converts a changing set of providers to the events of a watch.
//
// A Feed holds two views: that of its source, and the one to which the delivered events add up. It
// queues no events. Each one is derived from the difference between the views at the time of its
// delivery, so a slow receiver skips intermediate states. Feeds can share the view of their source. Each
// then holds one byte per provider, and the listings that its receiver has not caught up with. Times are Unix milliseconds.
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

	slot    int32
	listing *Listing[Provider] // nil for a removal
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

// Feed is not safe for concurrent use.
type Feed[Provider any] struct {
	confirmsSnapshots bool

	source Source
	views  views[Provider]
	// slotsByKey and freeSlots are used only by SetListing.
	slotsByKey map[record.PublicKey]int32
	freeSlots  []int32

	// expiring holds the delivered slots that can expire within fullScanInterval of fullyScannedAt.
	expiring                  []int32
	scannedAt, fullyScannedAt int64
	// queues holds the slots that had each difference when they were last examined, oldest first.
	queues [differenceNone][]int32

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
	return &Feed[Provider]{confirmsSnapshots: confirmsSnapshots, slotsByKey: map[record.PublicKey]int32{}}
}

// SetListing replaces the provider with key in the source's view. A feed uses either SetListing or SetSharedView.
func (f *Feed[Provider]) SetListing(key record.PublicKey, listing Listing[Provider]) {
	slot, isKnown := f.slotsByKey[key]
	if last := len(f.freeSlots) - 1; !isKnown && last >= 0 {
		slot, f.freeSlots = f.freeSlots[last], f.freeSlots[:last]
	} else if !isKnown {
		slot = f.views.appendSlot()
	}
	f.slotsByKey[key] = slot
	f.views.replaceListing(slot, &listing, listing.MatchesUntil)
	f.views.listings[slot] = &listing
	f.examineSlot(slot)
}

// SetSharedView replaces the source's view with listings, which nobody may modify afterwards. It is no shorter than the previous
// one, and has nil for a free slot. A provider keeps its slot while it is listed, and an unchanged listing its pointer.
// computeMatchExpiry returns MatchesUntil for this feed, and is called once per new listing.
func (f *Feed[Provider]) SetSharedView(listings []*Listing[Provider], computeMatchExpiry func(record.Record) int64) {
	for _, slot := range f.views.replaceListings(listings, computeMatchExpiry) {
		f.examineSlot(slot)
	}
}

// Peek returns the event to deliver at source.Now, if there is one.
func (f *Feed[Provider]) Peek(source Source) (event Event[Provider], found bool) {
	f.setSource(source)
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
	slot, kind := f.findNextSlot()
	event.slot = slot
	switch kind {
	case differenceNone:
		return event, false
	case differenceRemoval:
		event.Kind, event.Provider, event.Population = EventRemoved, f.views.getDelivered(slot).Provider, f.population-1
		return event, true
	}
	event.listing = f.views.getLatest(slot)
	event.Kind, event.Provider = EventUpdated, event.listing.Provider
	event.ValidUntil = min(source.FreshUntil, event.listing.MatchesUntil-epoch.ClockAllowance-1)
	if f.views.getDelivered(slot) == nil {
		event.Kind, event.Population = EventAdded, f.population+1
	}
	return event, true
}

// Commit records the delivery of event, which the directly preceding call of Peek returned.
func (f *Feed[Provider]) Commit(event Event[Provider]) {
	f.population, f.confirmedUntil = event.Population, 0
	switch event.Kind {
	case EventAdded, EventUpdated, EventRemoved:
		f.views.setDelivered(event.slot, event.listing)
		f.examineSlot(event.slot)
	case EventSynchronized:
		f.state, f.confirmedUntil = event.Kind, event.ValidUntil
	case EventStale:
		f.state = event.Kind
	}
	f.recordProgress()
}

// recordProgress reports whether the delivered view equals a fresh snapshot, and then updates f.synchronizedUntil.
func (f *Feed[Provider]) recordProgress() (isCaughtUp bool) {
	_, kind := f.findNextSlot()
	isCaughtUp = f.source.isFresh() && !f.source.IsPartial && (kind == differenceNone || kind == differenceRenewal && !f.confirmsSnapshots)
	if isCaughtUp {
		f.synchronizedUntil = f.source.FreshUntil
	}
	return isCaughtUp
}
