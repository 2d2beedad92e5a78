package mempool

import (
	"math/rand/v2"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// forwardInterval is the least time, in ms, between two offers of a seat.
	forwardInterval = 250
	// MaxOfferCount fingerprints fit one datagram together with their envelope.
	MaxOfferCount = 88
	// MaxForwardLength bounds the entries of one Forward, in bytes as sent.
	MaxForwardLength = 28_000
	// An overdue write gets overdueWeight times the offers of one that is about to be. An attacker can fill
	// the offers with writes that the coordinators have, but those are saved before they are overdue.
	overdueWeight = 4
)

// Offer lists held writes for one coordinator, which passes them to SelectMissing.
type Offer struct {
	SeatIndex    int
	Fingerprints []message.Fingerprint
}

// Forward holds the writes that a coordinator has requested. It passes each entry to Add as Forwarded.
type Forward struct {
	// Renewals have the content of the stored records, and travel without it. Entries travel in full.
	Entries, Renewals []snapshot.Entry
}

// forwarder schedules the offers of a seat. Usually every member holds the same writes and the coordinators
// have them too, so a seat sends one datagram at a time, and a write only on request.
type forwarder struct {
	// links has an element for each coordinator but the seat itself. The first one gets the next offer.
	links []*link
	// checkedAt is the time of the last call of OfferWrites. Unless a deadline is near, the next offer waits for regularOfferAt.
	checkedAt, regularOfferAt int64
}

// link holds the writes that a coordinator can request, once.
type link struct {
	seatIndex int
	offered   []offeredWrite
}

// offeredWrite keeps the fingerprint of the offer, because the provider can replace the entry before the request arrives.
type offeredWrite struct {
	*write
	fingerprint message.Fingerprint
}

func newForwarder(config Config, random *rand.Rand) (f forwarder) {
	for _, seatIndex := range random.Perm(config.CoordinatorCount) {
		if seatIndex != config.SeatIndex {
			f.links = append(f.links, &link{seatIndex: seatIndex})
		}
	}
	return f
}

// GetOfferTime returns when OfferWrites should next be called. ok is false if the seat holds no write,
// and while no certificates arrive, since the coordinators can then save nothing.
func (p *Pool) GetOfferTime() (offerAt int64, ok bool) {
	f := &p.forwarder
	interval := int64(forwardInterval)
	if p.drain.isActive || p.backlog.isRecent(f.checkedAt) && f.checkedAt < p.overload.refusesUntil {
		interval = p.config.Parameters.RoundInterval // The coordinators have a backlog, and each offer costs two signature operations.
	}
	return f.checkedAt + interval, len(f.links) > 0 && p.held.transitions.Len() > 0 && f.checkedAt-p.certifiedAt <= epoch.MaxSnapshotAge
}

// OfferWrites returns the offer to send now, if there is one. Coordinators take turns: one per slot,
// or one per forwardInterval while a write is close to its deadline and there is no backlog.
func (p *Pool) OfferWrites(now int64) (offer Offer, ok bool) {
	if offerAt, ok := p.GetOfferTime(); !ok || now < offerAt {
		return Offer{}, false
	}
	f := &p.forwarder
	f.checkedAt = now
	p.refreshDeadlines(now)
	p.advanceIndex(now)
	isRegular := now >= f.regularOfferAt
	if p.held.nearCount == 0 && !isRegular {
		return Offer{}, false
	}
	offered := takeHeldWrites(&p.held.urgent, MaxOfferCount)
	if isRegular {
		offered = append(offered, takeHeldWrites(&p.held.regular, MaxOfferCount-len(offered))...)
	}
	if len(offered) == 0 {
		return Offer{}, false
	}
	if isRegular {
		f.regularOfferAt = now + p.config.Parameters.RoundInterval
	}
	offer = f.buildOffer(offered)
	for _, element := range offered {
		p.indexRegistration(now, element.registration)
	}
	return offer, true
}

func (f *forwarder) buildOffer(offered []*heldWrite) Offer {
	next := f.links[0]
	f.links = append(f.links[1:], next)
	next.offered = nil
	offer := Offer{SeatIndex: next.seatIndex}
	for _, element := range offered {
		element.offerCount++
		fingerprint := message.ComputeFingerprint(element.Entry)
		next.offered = append(next.offered, offeredWrite{element.write, fingerprint})
		offer.Fingerprints = append(offer.Fingerprints, fingerprint)
	}
	return offer
}

// ForwardWrites returns those writes of the last offer to the coordinator at seatIndex that it has
// requested. The next offer then need not wait for a slot.
func (p *Pool) ForwardWrites(now int64, seatIndex int, requested []message.Fingerprint) (forward Forward) {
	f := &p.forwarder
	length := 0
	for _, w := range f.takeOffered(seatIndex) {
		if !slices.Contains(requested, w.fingerprint) {
			continue
		}
		f.regularOfferAt = now
		list, entryLength := &forward.Entries, w.GetFullLength()
		if p.isCompressible(w.write, now) {
			list, entryLength = &forward.Renewals, message.ForwardedRenewalOverhead+len(w.Ticket)
		}
		length += entryLength
		if length > MaxForwardLength {
			break
		}
		*list = append(*list, w.Entry)
	}
	return forward
}

func (f *forwarder) takeOffered(seatIndex int) (offered []offeredWrite) {
	for _, l := range f.links {
		if l.seatIndex == seatIndex {
			offered = l.offered
			l.offered = nil
		}
	}
	return offered
}

// isCompressible reports whether the state of a coordinator holds the content of w.
func (p *Pool) isCompressible(w *write, now int64) bool {
	stored := findEntry(p.state, w.Record)
	return w.kind == kindRenewal && stored != nil && now < stored.Record.IssuedAt()+p.config.Parameters.MaxLease
}
