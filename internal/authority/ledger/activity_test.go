package ledger

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func newActivityBatch(claims []Claim, isInactive bool) (batch Batch) {
	for _, claim := range claims {
		batch.Activity = append(batch.Activity, ActivityVote{Key: claim.Key, IsInactive: isInactive})
	}
	return batch
}

func TestInactivityNeedsQuorumAndEndsWithOneVoteOrClaim(t *testing.T) {
	t.Parallel()
	c, claims := newChain(t, nil), newTicketClaims(0, 1, getTestTopic(), 2)
	c.commitClaims(slices.Clone(claims))
	expectDemand := func(name string, expected shardDemand) {
		restored, err := Decode(c.genesis, c.Encode())
		requireSuccess(t, err)
		for _, l := range []*Ledger{c.Ledger, restored} {
			expectEqual(t, name, l.demand.shards[epoch.GetRootShard(getTestTopic())], expected)
		}
	}
	used, unused := shardDemand{providerCount: 1, usedUnitCount: 2, unitCount: 2}, shardDemand{unitCount: 2}
	c.commitBlock(newActivityBatch(claims, true), 0, 1)
	expectDemand("demand after two votes", used)
	c.commitBlock(newActivityBatch(claims, true), 2)
	expectDemand("demand after three votes", unused)
	c.commitBlock(newActivityBatch(claims, false), 1)
	expectDemand("demand after a withdrawn vote", used)
	c.commitUnanimously(newActivityBatch(claims, true))
	c.submitClaim(newTicketClaim(0, listTestTopics(1, 0)[0], 1))
	expectDemand("demand after a claim for another topic", used)
}

// Liars can stop checking in and still use their tickets.
func TestTicketsOfInactiveKeysAreBoundedAndDeferNoOthers(t *testing.T) {
	t.Parallel()
	const capacity, stepCount, stepLength = 100, 30, 10
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) {
		p.CohortCapacity, p.CohortCount, p.EpochDuration = capacity, 1, p.HeaderLifetime/2
	})
	c.startNetwork(40)
	for step := range stepCount {
		claims := newTicketClaims(step*stepLength, (step+1)*stepLength, getTestTopic(), 1)
		expectEqual(t, "deferred claim count", len(c.commitClaims(slices.Clone(claims))), 0)
		c.commitUnanimously(newActivityBatch(claims, true))
		c.commitFor(minGenerationDuration)
		expectAtMost(t, "units of a cohort", slices.Max(c.demand.sumCohorts(c.GetLatestHeader().Layout).unitCounts), deferralFactor*capacity)
	}
}
