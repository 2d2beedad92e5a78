package ledger

import (
	"math"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// A sampled ledger has separate limits for seat offers and for other keys, so neither can keep the other out.
const (
	maxSampledMemberCount = codec.MaxStateMapLength
	maxSeatOfferCount     = maxSampledMemberCount / 4
)

// SeatVerdict is the result of EvaluateSeatOffer.
type SeatVerdict uint8

const (
	// SeatRefused means that the host stays outside the roster until another sample selects it.
	SeatRefused SeatVerdict = iota
	// SeatDeferred means that the host can join once the next sample starts.
	SeatDeferred
	// SeatAccepted means that the authority votes for the offer.
	SeatAccepted
)

// HasSeatOffer reports whether the ledger stores a seat key of claim's key at claim's address. Every authority
// accepts that offer, so that those which disagree on its token cannot undo each other's votes.
func (l *Ledger) HasSeatOffer(claim *Claim) bool {
	m := l.state.Members[claim.Key]
	return m != nil && m.SeatKey != nil && m.Address == claim.Address
}

// EvaluateSeatOffer decides on the seat key of claim, whose host the authority first saw at firstSeenAt. It requires IsSampled.
// A host that appears after a seed may have chosen its address for that seed, so it joins no sample that is not full.
func (l *Ledger) EvaluateSeatOffer(claim *Claim, firstSeenAt int64) SeatVerdict {
	if l.HasSeatOffer(claim) {
		return SeatAccepted
	}
	sample, slot := l.state.Sample, l.Parameters().ComputeHostSlot(claim.Key, claim.Address)
	if l.slots.offerCount >= maxSeatOfferCount || !l.Policy().allowsSeat(&member{Versions: claim.Versions, Invitation: claim.Invitation}) {
		return SeatRefused
	}
	if sample.Active.IsFull() && !l.isThresholdFalling() {
		if l.isFullSampleOversized() {
			return SeatRefused
		}
		return SeatAccepted
	}
	isInActive := !sample.Active.IsFull() && sample.Active.SelectsSlot(slot)
	isInNext := sample.Next.SelectsSlot(slot) && (sample.Next.IsFull() || firstSeenAt < sample.Next.FrozenAt)
	switch {
	case l.countOtherOffers(claim, slot) > 0:
		return SeatRefused
	case isInActive && firstSeenAt < sample.Active.FrozenAt, !isInActive && isInNext:
		return SeatAccepted
	case isInNext:
		return SeatDeferred
	default:
		return SeatRefused
	}
}

// isThresholdFalling reports whether a sample that is not full is frozen or drawn. Its seed can be known.
func (l *Ledger) isThresholdFalling() bool {
	next := l.state.Sample.Next
	if shuffle := l.state.Shuffle; next == nil && shuffle != nil && shuffle.Sample != nil {
		next = shuffle.Sample.Next
	}
	return next != nil && !next.IsFull()
}

// countOtherOffers returns the number of seat offers in slot by other keys than that of claim.
func (l *Ledger) countOtherOffers(claim *Claim, slot epoch.HostSlot) int {
	if m := l.state.Members[claim.Key]; m != nil && m.SeatKey != nil && l.Parameters().ComputeHostSlot(claim.Key, m.Address) == slot {
		return l.slots.offerCounts[slot] - 1
	}
	return l.slots.offerCounts[slot]
}

// IsIdle reports whether a sampled ledger need not store the key of claim, because it neither has nor asks for a seat or a ticket.
func (l *Ledger) IsIdle(claim *Claim) bool {
	m := l.state.Members[claim.Key]
	return l.IsSampled() && claim.SeatKey == nil && claim.Topic == nil && (m == nil || m.SeatKey == nil && m.countUnits() == 0)
}

// lacksRoom reports whether the ledger refuses claim because of its size or its sample. m is nil for a new key.
func (l *Ledger) lacksRoom(m *member, claim *Claim) bool {
	memberCount, reserveCount := len(l.state.Members), 0
	if claim.Invitation == nil && l.Policy().HasVersion3() {
		reserveCount = invitedReserve
	}
	switch {
	case !l.IsSampled():
		return m == nil && memberCount >= MaxMemberCount-reserveCount
	case m == nil && memberCount >= maxSampledMemberCount,
		// Only an authority can check a token. This rule stops the votes that were in flight while the sample changed.
		claim.SeatKey != nil && l.EvaluateSeatOffer(claim, math.MinInt64) != SeatAccepted:
		return true
	default:
		needsRoom := m == nil && claim.SeatKey == nil || claim.Topic != nil && (m == nil || len(m.Slots) == 0)
		return needsRoom && memberCount-l.slots.offerCount >= maxSampledMemberCount-maxSeatOfferCount-reserveCount
	}
}
