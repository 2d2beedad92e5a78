package mempool

import (
	"math/rand/v2"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

const (
	// MaxOfferCount fingerprints fit one datagram together with their envelope.
	MaxOfferCount = 88
	// MaxForwardLength bounds the entries of one reply to a request, in bytes as sent.
	MaxForwardLength = 28_000
)

// Offer lists held writes for one coordinator, which passes them to SelectMissing.
type Offer struct {
	SeatIndex    int
	Fingerprints []message.Fingerprint
}

// forwarder schedules the offers of a seat. Usually every member holds the same writes and the coordinators
// have them too, so a seat sends one datagram at a time, and a write only on request.
type forwarder struct {
	// recipients holds each coordinator but the seat itself. The first one gets the next offer.
	recipients []int
	// offered holds, by coordinator, the entries that it can request, once.
	offered       map[int][]snapshot.Entry
	hasHeldWrites bool
	// checkedAt is the time of the last scan. Unless a deadline is near, the next offer waits for regularOfferAt.
	checkedAt, regularOfferAt int64
}

func newForwarder(config Config, random *rand.Rand) forwarder {
	recipients := slices.DeleteFunc(random.Perm(config.CoordinatorCount), func(seatIndex int) bool { return seatIndex == config.SeatIndex })
	return forwarder{recipients: recipients, offered: map[int][]snapshot.Entry{}}
}

// GetOfferTime returns when OfferWrites should next be called. ok is false if the seat holds no write,
// and while no certificates arrive, since the coordinators can then save nothing.
func (p *Pool) GetOfferTime() (offerAt int64, ok bool) {
	f := &p.forwarder
	offerAt = max(f.checkedAt+overdue.OfferInterval, p.congestion.refusesUntil, p.congestion.waivedUntil)
	return offerAt, len(f.recipients) > 0 && f.hasHeldWrites && f.checkedAt-p.certifiedAt <= epoch.MaxSnapshotAge
}

// OfferWrites returns the offer to send now, if there is one. Coordinators take turns: one per slot,
// or one per overdue.OfferInterval while a write is close to its deadline.
func (p *Pool) OfferWrites(now int64) (offer Offer, ok bool) {
	if offerAt, ok := p.GetOfferTime(); !ok || now < offerAt {
		return Offer{}, false
	}
	f := &p.forwarder
	f.checkedAt = now
	isRegular := now >= f.regularOfferAt
	offered := p.selectOffered(now, isRegular)
	if len(offered) == 0 {
		return Offer{}, false
	}
	if isRegular {
		f.regularOfferAt = now + p.config.Parameters.RoundInterval
	}
	return f.buildOffer(offered), true
}

// selectOffered returns the writes that must be saved at once, and in a regular offer then others, each with the least offered
// first. The others wait for as long as the coordinators need if they have them already. It also updates hasHeldWrites.
func (p *Pool) selectOffered(now int64, isRegular bool) []candidate {
	var urgent, others []candidate
	isNeeded := isRegular
	p.forwarder.hasHeldWrites = false
	for w := range p.iterateWrites {
		if !w.isHeld() || now >= w.obsoleteAt {
			continue
		}
		deadline, saveDuration := p.Flag.GetDeadline(overdue.GetKey(w.Record), now), p.getSchedule(w.Record).GetSaveDuration()
		p.forwarder.hasHeldWrites = true
		isNeeded = isNeeded || max(deadline-now, now-deadline) <= saveDuration
		switch c := (candidate{write: w, round: w.offerCount, priority: deadline / p.config.Parameters.RoundInterval}); {
		case now >= deadline-saveDuration:
			urgent = append(urgent, c)
		case isRegular && now >= w.heldAt+saveDuration:
			others = append(others, c)
		}
	}
	if !isNeeded {
		return nil
	}
	offered := sortCandidates(urgent, others)
	return offered[:min(len(offered), MaxOfferCount)]
}

func (f *forwarder) buildOffer(offered []candidate) Offer {
	offer := Offer{SeatIndex: f.recipients[0]}
	f.recipients = append(f.recipients[1:], offer.SeatIndex)
	f.offered[offer.SeatIndex] = nil
	for _, w := range offered {
		w.offerCount++
		f.offered[offer.SeatIndex] = append(f.offered[offer.SeatIndex], w.Entry)
		offer.Fingerprints = append(offer.Fingerprints, message.ComputeFingerprint(w.Entry))
	}
	return offer
}

// ForwardWrites returns those entries of the last offer to the coordinator at seatIndex that it has
// requested. The next offer then need not wait for a slot.
func (p *Pool) ForwardWrites(now int64, seatIndex int, requested []message.Fingerprint) (entries []snapshot.Entry) {
	f := &p.forwarder
	length := 0
	for _, entry := range f.offered[seatIndex] {
		if slices.Contains(requested, message.ComputeFingerprint(entry)) && length+entry.GetFullLength() <= MaxForwardLength {
			f.regularOfferAt = now
			length += entry.GetFullLength()
			entries = append(entries, entry)
		}
	}
	delete(f.offered, seatIndex)
	return entries
}

// SelectMissing returns the elements of offered that the coordinator should request.
func (p *Pool) SelectMissing(offered []message.Fingerprint) []message.Fingerprint {
	return slices.DeleteFunc(slices.Clone(offered), func(f message.Fingerprint) bool { return p.fingerprints[f] })
}
