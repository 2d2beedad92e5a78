package mempool

import (
	"iter"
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
	links         []*link
	hasHeldWrites bool
	// checkedAt is the time of the last scan. Unless a deadline is near, the next offer waits for regularOfferAt.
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
	return f.checkedAt + forwardInterval, len(f.links) > 0 && f.hasHeldWrites && f.checkedAt-p.certifiedAt <= epoch.MaxSnapshotAge
}

// OfferWrites returns the offer to send now, if there is one. Coordinators take turns: one per slot,
// or one per forwardInterval while a write is close to its deadline.
func (p *Pool) OfferWrites(now int64) (offer Offer, ok bool) {
	if offerAt, ok := p.GetOfferTime(); !ok || now < offerAt {
		return Offer{}, false
	}
	f := &p.forwarder
	f.checkedAt = now
	isRegular := now >= f.regularOfferAt
	if !p.scanDeadlines(now) && !isRegular {
		return Offer{}, false
	}
	offered := p.selectOffered(now, isRegular)
	if len(offered) == 0 {
		return Offer{}, false
	}
	if isRegular {
		f.regularOfferAt = now + p.config.Parameters.RoundInterval
	}
	return f.buildOffer(offered), true
}

// iterateHeldWrites yields each live held write with the time from which it would cause the flag.
func (p *Pool) iterateHeldWrites(now int64) iter.Seq2[*write, int64] {
	return func(yield func(*write, int64) bool) {
		for _, r := range p.registrations {
			for _, w := range r.writes {
				if w != nil && w.isHeld() && r.log != nil && w.Record.IsLive(now) && !yield(w, max(p.getDeadline(r, r.stored, now), p.recoversAt)) {
					return
				}
			}
		}
	}
}

// scanDeadlines updates hasHeldWrites, and reports whether a deadline is within the duration of a save from now.
func (p *Pool) scanDeadlines(now int64) (isNearDeadline bool) {
	p.forwarder.hasHeldWrites = false
	for _, deadline := range p.iterateHeldWrites(now) {
		p.forwarder.hasHeldWrites = true
		if max(deadline-now, now-deadline) <= p.getSaveDuration() {
			return true
		}
	}
	return false
}

// selectOffered returns the writes that must be saved at once, and in a regular offer then others, each with the
// least offered first. The others wait for as long as the coordinators need if they have them already.
func (p *Pool) selectOffered(now int64, isRegular bool) (offered []*write) {
	var urgent, others []candidate
	for w, deadline := range p.iterateHeldWrites(now) {
		c := candidate{write: w, round: overdueWeight * w.offerCount, priority: deadline / p.config.Parameters.RoundInterval}
		switch saveDuration := p.getSaveDuration(); {
		case now >= deadline:
			c.round = w.offerCount
			urgent = append(urgent, c)
		case now >= deadline-saveDuration:
			urgent = append(urgent, c)
		case isRegular && now >= w.heldAt+saveDuration:
			others = append(others, c)
		}
	}
	for _, candidates := range [][]candidate{urgent, others} {
		sortCandidates(candidates)
		for _, c := range candidates[:min(len(candidates), MaxOfferCount-len(offered))] {
			offered = append(offered, c.write)
		}
	}
	return offered
}

func (f *forwarder) buildOffer(offered []*write) Offer {
	next := f.links[0]
	f.links = append(f.links[1:], next)
	next.offered = nil
	offer := Offer{SeatIndex: next.seatIndex}
	for _, w := range offered {
		w.offerCount++
		fingerprint := message.ComputeFingerprint(w.Entry)
		next.offered = append(next.offered, offeredWrite{w, fingerprint})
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
