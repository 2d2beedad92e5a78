package ledger

import (
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

func newWithdrawalClaim(withdrawnAt int64) Claim {
	claim := newTicketClaim(0, getTestTopic(), 0)
	claim.WithdrawnAt = withdrawnAt
	return claim
}

func TestLatestWithdrawalOutlastsTicketsAndAdmissionUntilItsRetentionEnds(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.Version3, 4, nil)
	claim := newTicketClaim(0, getTestTopic(), 1)
	for _, next := range []Claim{claim, newWithdrawalClaim(5), newWithdrawalClaim(7), claim, newWithdrawalClaim(6)} {
		expectEqual(t, "outcome", c.submitClaim(next), message.OutcomeGranted)
	}
	c.advanceTime(message.WithdrawalRetention)
	restored, err := Decode(c.genesis, c.Encode())
	requireSuccess(t, err)
	expectEqual(t, "member count", restored.MemberCount(), 0)
	expectEqual(t, "withdrawnAt in a snapshot", restored.FindWriteTimes(claim.Key, *claim.Topic).WithdrawnAt, 7)
	c.advanceTime(2 * withdrawalSweepInterval)
	expectEqual(t, "withdrawal count after the retention", len(c.state.Withdrawals), 0)
}

func TestLatestChangeIsRecordedBesideTheWithdrawalAndKeepsTheTicket(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.Version3, 4, nil)
	claim := newTicketClaim(0, getTestTopic(), 1)
	expectEqual(t, "outcome", c.submitClaim(newWithdrawalClaim(5)), message.OutcomeGranted)
	expectEqual(t, "outcome", c.submitClaim(claim), message.OutcomeGranted)
	expiresAt := c.GetTicket(&claim).ExpiresAt
	for _, claim.WithdrawnAt = range []int64{7, 9, 8} {
		expectEqual(t, "outcome", c.submitClaim(claim), message.OutcomeGranted)
	}
	expectEqual(t, "times", c.FindWriteTimes(claim.Key, *claim.Topic), message.WriteTimes{WithdrawnAt: 5, ChangedAt: 9})
	expectEqual(t, "expiry of the ticket", c.GetTicket(&claim).ExpiresAt, expiresAt)
}

func TestLateReportOfAChangeBindsNoSlot(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.Version3, 4, nil)
	ticketClaim, report := newTicketClaim(0, getTestTopic(), 1), newTicketClaim(0, getTestTopic(), 1)
	report.WithdrawnAt = 5
	for _, next := range []Claim{ticketClaim, newWithdrawalClaim(7), report} {
		expectEqual(t, "outcome", c.submitClaim(next), message.OutcomeGranted)
	}
	expectEqual(t, "bound slot count", c.state.Members[report.Key].countBoundSlots(c.Time()), 0)
}

func TestVotesMustAgreeOnTheTimeOfAWithdrawal(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.Version3, 4, nil)
	honest := newWithdrawalClaim(5)
	c.commitBlock(Batch{Claims: []Claim{honest}}, 0)
	c.commitBlock(Batch{Claims: []Claim{newWithdrawalClaim(9)}}, 1)
	c.commitBlock(Batch{Claims: []Claim{honest}}, 2)
	expectEqual(t, "withdrawnAt", c.FindWriteTimes(honest.Key, *honest.Topic).WithdrawnAt, 5)
}

func TestVersion2KeepsItsBatchFormat(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.MinProtocolVersion, 4, nil)
	batch := Batch{Claims: []Claim{newWithdrawalClaim(5)}}
	expectEqual(t, "encoding", string(c.encodeBatch(&batch)), string(codec.Encode(Batch{Claims: []Claim{newWithdrawalClaim(0)}})))
	if c.decodeBatch(codec.Encode(datedBatch[Batch]{Batch: batch, WithdrawalTimes: []int64{5}}), new(Batch)) == nil {
		t.Error("a ledger of version 2 has decoded a dated batch")
	}
	expectEqual(t, "outcome", c.submitClaim(batch.Claims[0]), message.OutcomeGranted)
}

func TestFloodOfWithdrawalsEvictsOnlyItsOwnOrigins(t *testing.T) {
	t.Parallel()
	const maxCount, honestCount, floodOriginCount, floodCount = 64, 10, 4, 255
	var withdrawals withdrawalSet
	for index := range byte(honestCount) {
		withdrawals.addWithdrawal(registrationID{0, index}, withdrawal{Origin: floodOriginCount}, maxCount)
	}
	for index := range byte(floodCount) {
		withdrawals.addWithdrawal(registrationID{1, index}, withdrawal{Origin: origin(index % floodOriginCount), RecordedAt: 1 + int64(index)}, maxCount)
		expectAtMost(t, "withdrawal count", len(withdrawals), maxCount)
	}
	for index := range byte(honestCount) {
		for _, id := range []registrationID{{0, index}, {1, floodCount - 1 - index}} {
			if _, isKept := withdrawals[id]; !isKept {
				t.Errorf("id=%x is evicted", id)
			}
		}
	}
}

func TestLedgerDatesTheEndOfAReturnToVersion2(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.Version3, 4, nil)
	c.enact(newVersionProposal(ActionSet, epoch.MinProtocolVersion))
	revertedAt := c.Time()
	expectEqual(t, "reactivation time under version 2", c.GetReactivationTime(), 0)
	c.enact(newVersionProposal(ActionSet, epoch.Version3))
	expectEqual(t, "the reactivation follows the return", c.GetReactivationTime() > revertedAt, true)
}
