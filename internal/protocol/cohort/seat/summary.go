package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

const (
	// maxClaimCount exceeds the entries of a batch.
	maxClaimCount = 256
	// maxClaimedAge is the age, in milliseconds, up to which coordinators leave a record to another lane's
	// batch. A liar that claims records and never certifies them delays none for longer.
	maxClaimedAge = 4_000
)

// claim is the start of a record's signature. It tells other coordinators that a batch holds the record.
type claim [4]byte

func listClaims(content *message.ProposedContent) (claims []byte) {
	for _, registration := range content.Entries.Registrations {
		if parsed, err := record.Parse(registration.Record); err == nil {
			claims = append(claims, parsed.Signature()[:len(claim{})]...)
		}
	}
	for _, group := range content.Entries.Groups {
		for _, renewal := range slices.Concat(group.Renewals, group.Withdrawals) {
			claims = append(claims, renewal.Signature[:len(claim{})]...)
		}
	}
	return claims
}

// claimedState is a state that also appears to hold the young records which other lanes have claimed.
type claimedState struct {
	poolState
	claims       map[claim]bool
	minIssueTime int64
}

func (s claimedState) Find(r record.Record) (snapshot.Entry, bool) {
	if s.claims[claim(r.Signature())] && r.IssuedAt() >= s.minIssueTime {
		return snapshot.Entry{Record: r}, true
	}
	return s.poolState.Find(r)
}

// requestSummary describes the rounds that other coordinators have started in a slot.
type requestSummary struct {
	// isAdequate is set if one of them covers the required vector.
	isAdequate bool
	// coversHead is set if one of them covers all held batches.
	coversHead bool
	batchCount int
	hasImports bool
	// hasLaterBatch is set if the batch of a later rank has no certificate yet.
	hasLaterBatch bool
	// state is the head with the claims of this slot and the previous one.
	state claimedState
}

func (c *coordinator) summarizeRequests(head *lane.Version, required snapshot.Vector) (summary requestSummary) {
	slot := head.Timestamp
	summary.state = claimedState{c.builder.writes.adaptState(head.State), map[claim]bool{}, c.now - maxClaimedAge}
	for _, r := range c.voter.requesters {
		if r.seat == c.SeatIndex || r.latest.timestamp < slot-c.slotDuration() || !c.isCoordinator(r.seat) {
			continue
		}
		for claims := r.claims; len(claims) >= len(claim{}); claims = claims[len(claim{}):] {
			summary.state.claims[claim(claims)] = true
		}
		if r.latest.timestamp != slot {
			continue
		}
		if r.batchTimestamp == slot {
			summary.batchCount++
		}
		isUncertified := r.latest.batch.Sequence > c.store.Known()[r.seat]
		summary.isAdequate = summary.isAdequate || r.latest.vector.Covers(required)
		summary.coversHead = summary.coversHead || r.latest.vector.Covers(head.Vector)
		summary.hasImports = summary.hasImports || r.hasImports && len(head.Gaps) > 0
		summary.hasLaterBatch = summary.hasLaterBatch || isUncertified && c.planTurn(r.seat, slot).rank > c.planTurn(c.SeatIndex, slot).rank
	}
	return summary
}
