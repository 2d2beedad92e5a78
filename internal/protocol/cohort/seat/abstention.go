package seat

import (
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/message"
)

func (e *environment) isStopping() bool { return e.GetAbstention != nil && e.GetAbstention() != 0 }

// ComputeTrialDuration returns for how long after a trial slot's start a stopping peer withholds its vote. A round that fails
// blocks its coordinator for the whole voting window, so the vote must follow within that window.
func ComputeTrialDuration(slotDuration int64) int64 { return min(2*slotDuration, votingWindow/2) }

// abstainFrom reports whether the seat still withholds its vote on request. It logs one watermark per trial, so that
// it need not flag after a short restart.
func (v *voter) abstainFrom(request *message.VoteRequest) bool {
	if request.IsSeal || !v.isStopping() || v.GetAbstention() != request.Timestamp {
		return false
	}
	if v.trialSlot != request.Timestamp {
		v.trialSlot, v.needsFlush = request.Timestamp, true
	}
	return !v.awaitTime(request.Timestamp + ComputeTrialDuration(v.slotDuration()))
}

// HasUnflaggedQuorum reports whether a quorum has signed a checkpoint with timestamp as complete.
func (v *View) HasUnflaggedQuorum(timestamp int64) bool {
	return slices.ContainsFunc(v.certified, func(c certifiedState) bool { return c.Checkpoint.Timestamp == timestamp && c.Incomplete == nil })
}

// SeatCount returns the size of the cohort.
func (v *View) SeatCount() int { return len(v.members) }

// ListOtherMembers returns the addresses of the cohort's other seats.
func (v *View) ListOtherMembers() (addresses []netip.AddrPort) {
	for index := range v.members {
		if index != v.seatIndex {
			addresses = append(addresses, v.members[index].Address)
		}
	}
	return addresses
}
