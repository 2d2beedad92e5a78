package feed

import "example.com/cohortnet/internal/format/record"

// slotFlags is all that a feed holds of a provider that its receiver has caught up with.
type slotFlags uint8

const (
	flagMatched   slotFlags = 1 << iota // the source's view has the slot
	flagShortened                       // and its listing is in views.shortened
	flagDelivered                       // the delivered view has the slot
	flagOutdated                        // and its listing is in views.outdated
	flagExpiring                        // the slot is in Feed.expiring
	flagQueued                          // shifted left by a difference: the slot is in that element of Feed.queues
)

// views holds the source's view and the delivered view of one feed, as exceptions to listings.
type views[Provider any] struct {
	listings []*Listing[Provider]
	flags    []slotFlags
	// shortened holds the listings with a MatchesUntil of this feed's own, as when an endorsement ends before the lease.
	shortened sparseListings[Provider]
	// outdated holds the delivered listings that are not those of the source's view.
	outdated sparseListings[Provider]
}

// getLatest returns nil if slot is absent from the source's view.
func (v *views[Provider]) getLatest(slot int32) *Listing[Provider] {
	switch flags := v.flags[slot]; {
	case flags&flagShortened != 0:
		return v.shortened[slot]
	case flags&flagMatched != 0:
		return v.listings[slot]
	}
	return nil
}

// getDelivered returns nil if slot is absent from the delivered view.
func (v *views[Provider]) getDelivered(slot int32) *Listing[Provider] {
	switch flags := v.flags[slot]; {
	case flags&flagOutdated != 0:
		return v.outdated[slot]
	case flags&flagDelivered != 0:
		return v.getLatest(slot)
	}
	return nil
}

// setDelivered takes nil, or the result of getLatest.
func (v *views[Provider]) setDelivered(slot int32, listing *Listing[Provider]) {
	v.outdated.remove(slot)
	if v.flags[slot] &^= flagDelivered | flagOutdated; listing != nil {
		v.flags[slot] |= flagDelivered
	}
}

func (v *views[Provider]) appendSlot() int32 {
	v.listings, v.flags = append(v.listings, nil), append(v.flags, 0)
	return int32(len(v.flags) - 1)
}

// replaceListing must directly precede the change of v.listings[slot] to listing. matchesUntil is 0 if listing is nil.
func (v *views[Provider]) replaceListing(slot int32, listing *Listing[Provider], matchesUntil int64) {
	if delivered := v.getDelivered(slot); delivered != nil {
		v.outdated.set(slot, delivered)
		v.flags[slot] |= flagOutdated
	}
	v.shortened.remove(slot)
	if v.flags[slot] &^= flagMatched | flagShortened; matchesUntil == 0 {
		return
	}
	if v.flags[slot] |= flagMatched; matchesUntil != listing.MatchesUntil {
		v.shortened.set(slot, &Listing[Provider]{listing.Provider, listing.Record, matchesUntil})
		v.flags[slot] |= flagShortened
	}
}

// replaceListings returns the slots that have changed.
func (v *views[Provider]) replaceListings(listings []*Listing[Provider], computeMatchExpiry func(record.Record) int64) (changed []int32) {
	v.flags = append(v.flags, make([]slotFlags, len(listings)-len(v.flags))...)
	for slot, listing := range listings {
		if slot < len(v.listings) && listing == v.listings[slot] {
			continue
		}
		var matchesUntil int64
		if listing != nil {
			matchesUntil = computeMatchExpiry(listing.Record)
		}
		v.replaceListing(int32(slot), listing, matchesUntil)
		changed = append(changed, int32(slot))
	}
	v.listings = listings
	return changed
}

// sparseListings is nil while it is empty, because a map never shrinks.
type sparseListings[Provider any] map[int32]*Listing[Provider]

func (s *sparseListings[Provider]) set(slot int32, listing *Listing[Provider]) {
	if *s == nil {
		*s = sparseListings[Provider]{}
	}
	(*s)[slot] = listing
}

func (s *sparseListings[Provider]) remove(slot int32) {
	if delete(*s, slot); len(*s) == 0 {
		*s = nil
	}
}
