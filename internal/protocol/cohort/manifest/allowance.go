package manifest

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

const (
	// allowedReportLength, in bytes, exceeds the mean length of an aggregated report in a topic of 256 shards.
	allowedReportLength = 96
	// creditSlotCount is the number of later slots whose allowance a coordinator can have spent before a proposal.
	creditSlotCount = 2
)

// proposalAllowance bounds the proposal bytes that a member verifies and relays for each coordinator. A liar can make
// a valid proposal six times as long as an honest one, and each relay sends 21 copies of it.
type proposalAllowance struct {
	// slotLength is the allowance per slot in bytes, or 0 before protocol version 4, which has no limit.
	slotLength, slotInterval int64
	// spentUntil holds, by seat, the timestamp up to which the allowance is spent.
	spentUntil [epoch.CoordinatorCount]int64
}

func newProposalAllowance(seat local.Seat) proposalAllowance {
	if !seat.Header.HasVersion4() {
		return proposalAllowance{}
	}
	leafCount := 0
	for _, topic := range listTopics(seat) {
		leafCount += len(seat.Header.Layout.ListLeaves(topic))
	}
	return proposalAllowance{slotLength: int64(allowedReportLength * max(leafCount, snapshot.RootWidth)), slotInterval: seat.Parameters.RoundInterval}
}

// trySpend charges the proposal of m to its sender, unless that has no allowance left, and reports whether it did.
// It overdraws the allowance, so that no length is excluded.
func (a *proposalAllowance) trySpend(m *message.ManifestMessage) bool {
	if a.slotLength == 0 {
		return true
	}
	spentUntil := max(a.spentUntil[m.Sender], m.Timestamp)
	if spentUntil > m.Timestamp+creditSlotCount*a.slotInterval {
		return false
	}
	a.spentUntil[m.Sender] = spentUntil + int64(m.Proposal.Length())*a.slotInterval/a.slotLength
	return true
}
