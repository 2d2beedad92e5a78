package ledger

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

func TestWithdrawalOutlastsTheAdmissionUntilTheNextTicket(t *testing.T) {
	c := newChain(t, nil)
	c.Policy().ProtocolVersion = epoch.Version3
	claim := newTicketClaim(0, getTestTopic(), 1)
	expectEqual(t, "outcome of the claim", c.submitClaim(claim), message.OutcomeGranted)
	expectEqual(t, "withdrawnAt with a ticket", c.FindWithdrawal(claim.Key, *claim.Topic), 0)
	expectEqual(t, "outcome of the release", c.submitClaim(newTicketClaim(0, getTestTopic(), 0)), message.OutcomeGranted)
	releasedAt := c.Time()

	c.advanceTime(100 * c.Parameters().TicketLifetime)
	restored, err := Decode(c.genesis, c.Encode())
	requireSuccess(t, err)
	expectEqual(t, "member count", restored.MemberCount(), 0)
	expectEqual(t, "withdrawnAt in a snapshot", restored.FindWithdrawal(claim.Key, *claim.Topic), releasedAt)

	expectEqual(t, "outcome of the next claim", c.submitClaim(claim), message.OutcomeGranted)
	expectEqual(t, "withdrawnAt with the next ticket", c.FindWithdrawal(claim.Key, *claim.Topic), 0)
}

func TestFloodOfWithdrawalsEvictsOnlyItsOwnOrigins(t *testing.T) {
	const maxCount, honestCount, floodOriginCount, floodCount = 64, 10, 4, 255
	var withdrawals withdrawalSet
	for index := range byte(honestCount) {
		withdrawals.addWithdrawal(registrationID{0, index}, withdrawal{Origin: floodOriginCount}, maxCount)
	}
	for index := range byte(floodCount) {
		withdrawals.addWithdrawal(registrationID{1, index}, withdrawal{Origin: origin(index % floodOriginCount), WithdrawnAt: 1 + int64(index)}, maxCount)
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
