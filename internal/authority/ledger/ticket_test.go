package ledger

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

func TestReleasedSlotsAreReusedUpToABound(t *testing.T) {
	t.Parallel()
	p := epoch.DefaultParameters()
	checkReleasedSlots(t, epoch.MinProtocolVersion, 8, p.MaxLease)
	checkReleasedSlots(t, epoch.Version3, 2+6*7, p.MaxLease+p.HeaderLifetime) // the same 6 further topics per longest lease
}

func checkReleasedSlots(t *testing.T, protocolVersion, maxTicketCount int, shortLifetime int64) {
	c := newChainOfVersion(t, protocolVersion, testAuthorityCount, func(p *epoch.Parameters) { p.TopicSlotCount = 2 })
	topics := listTestTopics(maxTicketCount+1, 0)
	for _, topic := range topics[1:] {
		expectEqual(t, "outcome of a request", c.submitClaim(newTicketClaim(0, topic, 1)), message.OutcomeGranted)
		expectEqual(t, "outcome of a release", c.submitClaim(newTicketClaim(0, topic, 0)), message.OutcomeGranted)
	}
	expectEqual(t, "topics that still count as demand", len(c.demand.topics), len(topics)-1)
	expectEqual(t, "outcome beyond the bound", c.submitClaim(newTicketClaim(0, topics[0], 1)), message.OutcomeTopicLimit)
	c.advanceTime(shortLifetime)
	claim := newTicketClaim(0, topics[0], 1)
	expectEqual(t, "outcome after the short tickets expired", c.submitClaim(claim), message.OutcomeGranted)

	c.advanceTime(c.Parameters().MaxLease / 2)
	expectEqual(t, "outcome of a renewal", c.submitClaim(claim), message.OutcomeGranted)
	expectEqual(t, "ExpiresAt after a renewal", c.GetTicket(&claim).ExpiresAt, c.now+c.Parameters().TicketLifetime)
}

func TestTicketBeyondTheRegularSlotsOutlastsTheHeader(t *testing.T) {
	t.Parallel()
	c, topics := newChain(t, func(p *epoch.Parameters) { p.TopicSlotCount = 1 }), listTestTopics(2, 0)
	c.submitClaim(newTicketClaim(0, topics[0], 1))
	c.submitClaim(newTicketClaim(0, topics[0], 0))
	claim := newTicketClaim(0, topics[1], 1)
	expectEqual(t, "outcome", c.submitClaim(claim), message.OutcomeGranted)
	expectEqual(t, "lifetime", c.GetTicket(&claim).ExpiresAt-c.now, c.Parameters().HeaderLifetime+c.Parameters().MaxLease)
}

func TestUnitsOfASlotGrowButNeverShrink(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	for _, step := range []struct{ requested, expected uint8 }{{1, 1}, {3, 3}, {2, 3}, {200, 4}} {
		claim := newTicketClaim(0, getTestTopic(), step.requested)
		expectEqual(t, "outcome", c.submitClaim(claim), message.OutcomeGranted)
		expectEqual(t, "UnitCount", c.GetTicket(&claim).UnitCount, step.expected)
		expectEqual(t, "units of the topic", c.demand.topics[getTestTopic()], int(step.expected))
	}
}

func TestFullCohortDefersNewTicketsButNoRenewal(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	c := newChain(t, nil)
	claim := newTicketClaim(0, getTestTopic(), 1)
	expectEqual(t, "outcome of a request", c.submitClaim(claim), message.OutcomeGranted)
	expiresAt := c.GetTicket(&claim).ExpiresAt
	c.advanceTime(c.Parameters().MinLease)
	expectEqual(t, "outcome of a release", c.submitClaim(newTicketClaim(0, getTestTopic(), 0)), message.OutcomeGranted)
	expectEqual(t, "outcome of a second request", c.submitClaim(claim), message.OutcomeGranted)
	expectEqual(t, "ExpiresAt", c.GetTicket(&claim).ExpiresAt, expiresAt)
}
