package seat

// rateLimit describes a token bucket. Its rate is per millisecond.
type rateLimit struct{ rate, burst float64 }

// tokenBucket is the state under one rateLimit. It can be overdrawn, and its zero value is full.
type tokenBucket struct {
	spent     float64
	updatedAt int64
}

func (b *tokenBucket) getBalance(now int64, limit rateLimit) float64 {
	return limit.burst - max(b.spent-limit.rate*float64(max(now-b.updatedAt, 0)), 0)
}

func (b *tokenBucket) spend(now int64, limit rateLimit, amount int) {
	*b = tokenBucket{spent: limit.burst - b.getBalance(now, limit) + float64(amount), updatedAt: now}
}

// trySpend spends amount if the balance is at least one token, and reports whether it did.
func (b *tokenBucket) trySpend(now int64, limit rateLimit, amount int) bool {
	b.spend(now, limit, 0) // a clock that was set back must not stop the refill
	if b.getBalance(now, limit) < 1 {
		return false
	}
	b.spend(now, limit, amount)
	return true
}

// Lengths are in bytes, and rates in bytes per millisecond.
const (
	signaturesPerSlot   = 2
	signatureBurstCount = 12
	// cohortBatchRate is divided among the lanes. It admits about 1,400 renewals per second.
	cohortBatchRate = 120
	// maxProposedLength bounds the entries of an honest batch as sent. Members allow twice that burst,
	// because network jitter can deliver two batches at once.
	maxProposedLength = 32_000
	// relayRate, per coordinator, is twice a member's fair share of the requests that it passes on.
	relayRate = 2.5
	// pairingCost is the length of the renewals whose verification takes as long as a pairing or a new state.
	pairingCost      = 2_000
	pairingsPerFence = 8
)

// getSignatureLimit bounds the new checkpoints that a member computes and signs for one requester.
func (e *environment) getSignatureLimit() rateLimit {
	return rateLimit{rate: signaturesPerSlot / float64(e.slotDuration()), burst: signatureBurstCount}
}

// getProposalLimit bounds the bytes of the batches that an honest coordinator creates.
func (e *environment) getProposalLimit() rateLimit {
	return rateLimit{rate: cohortBatchRate / float64(e.laneCount()), burst: maxProposedLength}
}

// getVerificationLimit bounds the bytes of the requests whose batches a member verifies for one coordinator.
// It leaves room for certificates, and for batches that must be verified again.
func (e *environment) getVerificationLimit() rateLimit {
	limit := e.getProposalLimit()
	return rateLimit{rate: 1.25*limit.rate + pairingCost/float64(e.slotDuration()), burst: 2 * limit.burst}
}

// getRelayLimit bounds the bytes of the requests that a member passes on to its group for one coordinator.
func (e *environment) getRelayLimit() rateLimit {
	const referenceSeatCount = 160 // in a smaller cohort, each member is a relay more often
	return rateLimit{rate: relayRate * max(1, referenceSeatCount/float64(e.seatCount())), burst: maxProposedLength}
}

// getReplyLimit bounds the bytes of the refusals and seals that a member sends to seat. A coordinator gets
// the certificates of all lanes twice per slot.
func (e *environment) getReplyLimit(seat int) rateLimit {
	if e.isCoordinator(seat) {
		return rateLimit{rate: 5, burst: 12_000}
	}
	return rateLimit{rate: 1, burst: 2_000}
}

// getRepeatLimit bounds how often a member sends a requester a vote that it signed before.
func (*environment) getRepeatLimit() rateLimit { return rateLimit{rate: 3.0 / repeatDelay, burst: 8} }

// getAnnouncementFetchLimit bounds how often a member asks for a certificate that was not announced to it.
func (e *environment) getAnnouncementFetchLimit() rateLimit {
	const slotsPerFetch = 10
	return rateLimit{rate: 1 / float64(slotsPerFetch*e.slotDuration()), burst: 3}
}

// getStatusLimit bounds the lane statuses that a member sends to one seat.
func (*environment) getStatusLimit() rateLimit { return rateLimit{rate: 1.0 / maxQueryDelay, burst: 4} }
