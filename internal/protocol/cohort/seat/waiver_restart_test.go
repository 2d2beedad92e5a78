package seat_test

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

// Seat 0 lies. Seats 1 and 2 sign the waiver, and then restart from backups one after the other, so at most f=2 seats are
// faulty at any time. Seats 3 and 4 have reported no waiver to them, so they must not sign it, even after a restart.
func TestRestartedMemberSignsNoWaiverThatItsStatusOmitted(t *testing.T) {
	t.Parallel()
	const liarCount, quorumSize = 1, 5
	for _, isRestarted := range []bool{false, true} {
		l, nodes := newWaiverProposer(t, 7)
		backups := [][][]byte{slices.Clone(nodes[1].log), slices.Clone(nodes[2].log)}
		waiver := overdue.Waiver{Timestamp: l.now, Age: 46_750, Extension: overdue.MaxWaiverExtension}
		signerCount := liarCount + l.countWaiverVotes(waiver, nodes[1:3]...)
		recordVote := l.isDelivered
		l.isDelivered = func(from, to *node, body *message.SeatMessage) bool {
			return recordVote(from, to, body) && (body.LaneStatus == nil || from != nodes[2] || to != nodes[1])
		}
		for index, restored := range nodes[1:3] {
			restored.log = backups[index]
			startNodes(restored)
			l.waitUntil(6_000, "the catch-up", func() bool { return !restored.seat.View().IsCatchingUp })
		}
		if isRestarted {
			startNodes(nodes[3:5]...)
		}
		l.runFor(5_000) // Their own catch-up query follows at 5,001 ms.
		if signerCount += l.countWaiverVotes(waiver, nodes[3:5]...); signerCount < quorumSize {
			continue
		}
		completeVoters := map[[32]byte]map[*node]bool{}
		maxVoterCount := 0
		l.isDelivered = func(from, _ *node, body *message.SeatMessage) bool {
			if vote := body.Vote; vote != nil && !vote.IsIncomplete {
				if completeVoters[vote.Checkpoint] == nil {
					completeVoters[vote.Checkpoint] = map[*node]bool{}
				}
				completeVoters[vote.Checkpoint][from] = true
				maxVoterCount = max(maxVoterCount, len(completeVoters[vote.Checkpoint]))
			}
			return true
		}
		if l.runUntil(waiver.GetExpiry() - 1); maxVoterCount+liarCount >= quorumSize {
			t.Errorf("isRestarted=%t: the waiver has signerCount=%d, and a checkpoint before its expiry has completeVoteCount=%d, quorumSize=%d",
				isRestarted, signerCount, maxVoterCount+liarCount, quorumSize)
		}
	}
}
