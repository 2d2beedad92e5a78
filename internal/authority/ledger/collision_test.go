package ledger

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

// A claim names a topic by its ID, so an attacker chooses IDs without computing any hash.
func TestAdjacentTopicIDsDoNotDeferTicketsOfATopic(t *testing.T) {
	t.Parallel()
	const attackerKeyCount, commonPrefixLength = 32, 28
	c := newChain(t, func(p *epoch.Parameters) {
		*p = epoch.DefaultParameters()
		p.CohortSize, p.MinRosterSize, p.ReplicaPoolSize = 4, 400, 0
	})
	c.startNetwork(400)
	c.commitFor(minGenerationDuration)
	topics := listTestTopics(1+attackerKeyCount*c.Parameters().TopicSlotCount, commonPrefixLength)
	var claims []Claim
	for index, topic := range topics[1:] {
		claims = append(claims, newTicketClaim(1+index%attackerKeyCount, topic, 4))
	}
	c.requestTickets(claims, testBlockInterval)
	c.commitFor(60_000)
	expectEqual(t, "outcome for an honest provider", c.submitClaim(newTicketClaim(0, topics[0], 1)), message.OutcomeGranted)
}
