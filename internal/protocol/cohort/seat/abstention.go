package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/message"
)

func (e *environment) isStopping() bool { return e.GetAbstention != nil && e.GetAbstention() != 0 }

// abstainFrom reports whether the seat withholds its vote on request. It then logs a watermark instead, so that
// it need not flag after a short restart.
func (v *voter) abstainFrom(request *message.VoteRequest) bool {
	if request.IsSeal || !v.isStopping() || v.GetAbstention() != request.Timestamp {
		return false
	}
	v.needsFlush = true
	return true
}

// HasUnflaggedQuorum reports whether a quorum has signed a checkpoint with timestamp as complete.
func (v *View) HasUnflaggedQuorum(timestamp int64) bool {
	return slices.ContainsFunc(v.certified, func(c certifiedState) bool { return c.Checkpoint.Timestamp == timestamp && c.Incomplete == nil })
}

// SeatCount returns the size of the cohort.
func (v *View) SeatCount() int { return v.scope.Header.Cohorts[v.scope.Index].Size }
