package feed

import "example.com/cohortnet/internal/format/epoch"

// fullScanInterval is below the remaining time of a lease that is renewed on time, so few slots are in Feed.expiring.
const fullScanInterval = 10_000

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

// compareViews judges slot at f.source.Now. A source that is not fresh can still list a withdrawn or
// replaced record, so only removals count then, and no renewal prevents one.
func (f *Feed[Provider]) compareViews(slot int32) difference {
	latest, delivered := f.views.getLatest(slot), f.views.getDelivered(slot)
	current := latest
	if !f.source.isFresh() {
		current = delivered
	}
	switch isMatched := f.source.Now+epoch.ClockAllowance < computeFirstExpiry(current, latest); {
	case !isMatched && delivered != nil:
		return differenceRemoval
	case !isMatched, delivered == latest:
		return differenceNone
	case delivered == nil:
		return differenceContent
	case latest.Record.Provider() != delivered.Record.Provider():
		return differenceRemoval // The slot has been reused.
	case current.Record.IssuedAt() == delivered.Record.IssuedAt() && current.Record.HasSameContent(delivered.Record):
		return differenceNone
	case current.Record.HasSameAdvertisement(delivered.Record):
		return differenceRenewal
	}
	return differenceContent
}

// computeFirstExpiry returns 0 if either listing is absent.
func computeFirstExpiry[Provider any](a, b *Listing[Provider]) int64 {
	if a == nil || b == nil {
		return 0
	}
	return min(a.MatchesUntil, b.MatchesUntil)
}

// examineSlot adds slot to the queue of its difference, and to f.expiring.
func (f *Feed[Provider]) examineSlot(slot int32) {
	flags := &f.views.flags[slot]
	if kind := f.compareViews(slot); kind != differenceNone && *flags&(flagQueued<<kind) == 0 {
		*flags |= flagQueued << kind
		f.queues[kind] = append(f.queues[kind], slot)
	}
	expiry := computeFirstExpiry(f.views.getDelivered(slot), f.views.getLatest(slot))
	if expiry != 0 && expiry <= f.fullyScannedAt+fullScanInterval+epoch.ClockAllowance && *flags&flagExpiring == 0 {
		*flags |= flagExpiring
		f.expiring = append(f.expiring, slot)
	}
}

// setSource finds the differences that result from source alone.
func (f *Feed[Provider]) setSource(source Source) {
	needsFullScan := source.isFresh() != f.source.isFresh() || source.Now < f.scannedAt || source.Now >= f.fullyScannedAt+fullScanInterval
	if f.source = source; needsFullScan {
		f.scanAllSlots()
	} else if source.Now >= f.scannedAt+ScanInterval/2 {
		f.scannedAt = source.Now
		for _, slot := range f.expiring {
			f.examineSlot(slot)
		}
	}
}

// scanAllSlots also frees the slots of SetListing that are in neither view.
func (f *Feed[Provider]) scanAllSlots() {
	f.scannedAt, f.fullyScannedAt, f.expiring = f.source.Now, f.source.Now, nil
	for slot := range f.views.flags {
		if f.views.flags[slot] &^= flagExpiring; f.views.flags[slot] != 0 {
			f.examineSlot(int32(slot))
		}
	}
	for key, slot := range f.slotsByKey {
		if f.views.flags[slot] == 0 {
			delete(f.slotsByKey, key)
			f.views.listings[slot], f.freeSlots = nil, append(f.freeSlots, slot)
		}
	}
}

// findNextSlot returns the oldest slot with the difference of highest priority, or differenceNone.
func (f *Feed[Provider]) findNextSlot() (int32, difference) {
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
		f.views.flags[first] &^= flagQueued << kind
		f.queues[kind] = queue[1:]
		f.examineSlot(first)
		kind = differenceRemoval
	}
	return 0, differenceNone
}
