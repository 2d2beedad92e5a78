package ledger

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

func TestReleasedSlotsAreReusedUpToABound(t *testing.T) {
	const slotCount = 2
	c := newChain(t, func(p *epoch.Parameters) { p.TopicSlotCount = slotCount })
	topics := listTestTopics(releasedSlotFactor*slotCount+1, 0)
	for _, topic := range topics[1:] {
		expectEqual(t, "outcome of a request", c.submitClaim(newTicketClaim(0, topic, 1)), message.OutcomeGranted)
		expectEqual(t, "outcome of a release", c.submitClaim(newTicketClaim(0, topic, 0)), message.OutcomeGranted)
	}
	expectEqual(t, "topics that still count as demand", len(c.demand.topics), len(topics)-1)
	expectEqual(t, "outcome beyond the bound", c.submitClaim(newTicketClaim(0, topics[0], 1)), message.OutcomeTopicLimit)
	c.advanceTime(c.Parameters().MaxLease)
	claim := newTicketClaim(0, topics[0], 1)
	expectEqual(t, "outcome one lease later", c.submitClaim(claim), message.OutcomeGranted)

	c.advanceTime(c.Parameters().MaxLease / 2)
	expectEqual(t, "outcome of a renewal", c.submitClaim(claim), message.OutcomeGranted)
	expectEqual(t, "ExpiresAt after a renewal", c.GetTicket(&claim).ExpiresAt, c.now+c.Parameters().TicketLifetime)
}

func TestUnitsOfASlotGrowButNeverShrink(t *testing.T) {
	c := newChain(t, nil)
	for _, step := range []struct{ requested, expected uint8 }{{1, 1}, {3, 3}, {2, 3}, {200, 4}} {
		claim := newTicketClaim(0, getTestTopic(), step.requested)
		expectEqual(t, "outcome", c.submitClaim(claim), message.OutcomeGranted)
		expectEqual(t, "UnitCount", c.GetTicket(&claim).UnitCount, step.expected)
		expectEqual(t, "units of the topic", c.demand.topics[getTestTopic()], int(step.expected))
	}
}

func TestFullCohortDefersNewTicketsButNoRenewal(t *testing.T) {
	const capacity = 10
	c := newChain(t, func(p *epoch.Parameters) { p.CohortSize, p.CohortCount, p.CohortCapacity = 8, 1, capacity })
	c.startNetwork(4) // too few peers for a second cohort
	waiting := c.commitClaims(newTicketClaims(0, deferralFactor*capacity+1, getTestTopic(), 1))
	expectEqual(t, "waiting claim count", len(waiting), 1)
	expectEqual(t, "outcome", c.EvaluateClaim(&waiting[0]), message.OutcomeDeferred)
	c.advanceTime(c.Parameters().TicketLifetime / 3)
	expectEqual(t, "outcome of a renewal", c.submitClaim(newTicketClaim(0, getTestTopic(), 1)), message.OutcomeGranted)
}

func TestVersion2KeepsReservedUnitsAfterSharedUnitsAreExhausted(t *testing.T) {
	c := newChainOfVersion(t, epoch.MinProtocolVersion, testAuthorityCount, func(p *epoch.Parameters) { p.CohortCapacity = 40 }) // 120 shared units
	takeUnits := func(providerIndex int) int {
		var claims []Claim
		for _, topic := range listTestTopics(64, 0) {
			claims = append(claims, newTicketClaim(providerIndex, topic, 4))
		}
		refused := c.commitClaims(claims)[0]
		expectEqual(t, "outcome", c.EvaluateClaim(&refused), message.OutcomeUnitLimit)
		return c.state.Members[refused.Key].countUnits()
	}
	for providerIndex, expected := range []int{64, 16, 16, 16, 16, 16, 4, 4} {
		expectEqual(t, "unit count of a key", takeUnits(providerIndex), expected)
	}
}

// A renewal with a later ticket is due but cannot be compressed, so frequent ones would saturate a cohort.
func TestRebindingReleasedSlotDoesNotExtendTicket(t *testing.T) {
	c := newChain(t, nil)
	claim := newTicketClaim(0, getTestTopic(), 1)
	expectEqual(t, "outcome of a request", c.submitClaim(claim), message.OutcomeGranted)
	expiresAt := c.GetTicket(&claim).ExpiresAt
	c.advanceTime(c.Parameters().MinLease)
	expectEqual(t, "outcome of a release", c.submitClaim(newTicketClaim(0, getTestTopic(), 0)), message.OutcomeGranted)
	expectEqual(t, "outcome of a second request", c.submitClaim(claim), message.OutcomeGranted)
	expectEqual(t, "ExpiresAt", c.GetTicket(&claim).ExpiresAt, expiresAt)
}
