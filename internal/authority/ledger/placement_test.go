package ledger

import (
	"fmt"
	"slices"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/long"
)

func getTestTopic() record.TopicID { return record.TopicID{1} }

// firstProviderIndex separates the keys of providers from those of seat holders.
const firstProviderIndex = 1_000_000

func newTicketClaim(providerIndex int, topic record.TopicID, unitCount uint8) Claim {
	claim := newClaim(firstProviderIndex + providerIndex)
	claim.Topic = &topic
	claim.UnitCount = unitCount
	return claim
}

// newTicketClaims returns the claims of the providers in [start, end). With unitCount 0 they are releases.
func newTicketClaims(start, end int, topic record.TopicID, unitCount uint8) (claims []Claim) {
	for index := start; index < end; index++ {
		claims = append(claims, newTicketClaim(index, topic, unitCount))
	}
	return claims
}

// commitClaims commits one block with one batch of claims, and returns the claims that are not granted.
func (c *chain) commitClaims(claims []Claim) []Claim { return c.commitClaimsWith(Batch{}, claims) }

func (c *chain) commitClaimsWith(batch Batch, claims []Claim) []Claim {
	for i := range claims {
		if len(batch.Claims) < rules.MaxClaimCount && c.EvaluateClaim(&claims[i]) == message.OutcomePending {
			batch.Claims = append(batch.Claims, claims[i])
		}
	}
	c.commitUnanimously(batch)
	return slices.DeleteFunc(claims, func(claim Claim) bool { return c.EvaluateClaim(&claim) == message.OutcomeGranted })
}

// newRosterBatch admits peerCount reachable peers, which share one seat key.
func newRosterBatch(peerCount int) (batch Batch) {
	seatKey := deriveSeatKey(record.PublicKey{}).PublicKey()
	for index := range peerCount {
		addPeer(&batch, newClaim(index), seatKey)
	}
	return batch
}

// startNetwork commits newRosterBatch and returns the first header.
func (c *chain) startNetwork(peerCount int) *epoch.Header {
	c.commitUnanimously(newRosterBatch(peerCount))
	return c.commitUntilHeader()
}

func (c *chain) commitUntilEpoch() *epoch.Header {
	for previous := c.GetLatestHeader().Epoch; ; {
		if header := c.commitUntilHeader(); header.Epoch > previous {
			return header
		}
	}
}

func (c *chain) commitFor(duration int64) {
	for end := c.now + duration; c.now < end; {
		c.commitBlock(Batch{})
	}
}

func (c *chain) expectLeafCount(header *epoch.Header, expectedEpoch uint64, expectedLeafCount int) {
	c.t.Helper()
	expectEqual(c.t, "Epoch", header.Epoch, expectedEpoch)
	expectEqual(c.t, "leaf count", len(header.Layout.ListLeaves(getTestTopic())), expectedLeafCount)
	expectEqual(c.t, "split count", len(header.Layout.Splits), (expectedLeafCount-1)/3)
}

// checkHandovers checks, for consecutive headers and each record of claims, that a record changes its
// shard or its cohort only through a handover of which both sides know.
func (c *chain) checkHandovers(claims []Claim) {
	c.t.Helper()
	for i := 1; i < len(c.Headers()); i++ {
		previous, header := &c.Headers()[i-1].Header, &c.Headers()[i].Header
		isChecked := make(map[[2]epoch.CohortID]bool)
		for _, claim := range claims {
			position := epoch.ComputePosition(*claim.Topic, claim.Key)
			previousShard, shard := previous.Layout.FindShard(*claim.Topic, position), header.Layout.FindShard(*claim.Topic, position)
			source, owner := previous.FindOwner(previousShard), header.FindOwner(shard)
			if source == owner && previousShard == shard || isChecked[[2]epoch.CohortID{source, owner}] {
				continue
			}
			isChecked[[2]epoch.CohortID{source, owner}] = true
			if header.HasCohort(source) || !header.IsCreatorOf(owner.Index) ||
				!slices.Contains(header.ListPredecessors(owner.Index, previous), source) || !slices.Contains(header.ListSuccessors(source.Index, previous), owner) {
				c.t.Fatalf("shard=%s of cohort=%s became shard=%s of cohort=%s without a handover", previousShard, source, shard, owner)
			}
		}
	}
}

func TestTopicSplitsAtOnceAndMergesWithHysteresis(t *testing.T) {
	t.Parallel()
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.EpochDuration = 300_000 }) // split_threshold=100
	c.startNetwork(8)
	c.commitClaims(newTicketClaims(0, 100, getTestTopic(), 1))
	c.expectLeafCount(c.commitUntilEpoch(), 2, 1)
	previous := c.GetLatestHeader()
	c.commitClaims(newTicketClaims(100, 500, getTestTopic(), 1))
	split := c.commitUntilHeader()
	c.expectLeafCount(split, 2, 16)
	expectEqual(t, "descriptor after a split", split.Cohorts[0].Descriptor, previous.Cohorts[0].Descriptor)
	expectEqual(t, "term after a split", split.Cohorts[0].Term, previous.Cohorts[0].Term)

	c.commitClaims(newTicketClaims(400, 500, getTestTopic(), 0))
	c.expectLeafCount(c.commitUntilEpoch(), 3, 16)
	c.commitClaims(newTicketClaims(51, 400, getTestTopic(), 0))
	c.expectLeafCount(c.commitUntilEpoch(), 4, 4)
	c.commitClaims(newTicketClaims(50, 51, getTestTopic(), 0))
	c.expectLeafCount(c.commitUntilEpoch(), 5, 1)
	c.checkHandovers(newTicketClaims(0, 500, getTestTopic(), 1))
}

func TestNearlyFullLeavesSplitInTheSameGeneration(t *testing.T) {
	t.Parallel()
	c := newSingleAuthorityChain(t, nil)
	c.startNetwork(8)
	c.commitClaims(newTicketClaims(0, 401, getTestTopic(), 1)) // at least one of four leaves exceeds 100
	c.expectLeafCount(c.commitUntilHeader(), 1, 16)
}

// An outage lets all leases expire. A layout that followed live records would merge and then split again.
func TestLayoutOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	c := newSingleAuthorityChain(t, nil)
	c.startNetwork(8)
	c.commitClaims(newTicketClaims(0, 500, getTestTopic(), 1))
	before := c.commitUntilHeader()
	c.advanceTime(2 * c.Parameters().HeaderLifetime)
	after := c.commitUntilHeader()
	expectEqual(t, "changed cohort count", len(after.Layout.ListChangedCohorts(&before.Layout)), 0)
	expectEqual(t, "the header after the outage activates in the future", after.ActivatesAt > c.now, true)

	c.commitFor(c.Parameters().MaxLease)
	expectEqual(t, "oldest generation while gaps can be open", c.Headers()[0].Header.Generation, before.Cohorts[0].Term.Generation)
}

func listTestTopics(count int, prefixLength int) []record.TopicID {
	topics := make([]record.TopicID, count)
	for index := range topics {
		topics[index] = codec.ComputeDigest("topic", index)
		clear(topics[index][:prefixLength])
	}
	return topics
}

func TestCapacityFollowsFastGrowthAndDecline(t *testing.T) {
	long.Require(t)
	t.Parallel()
	for name, test := range map[string]struct {
		peerCount, cohortCount, providerCount, ticketCount int
		topics                                             []record.TopicID
		unitCount                                          uint8
		// All tickets are requested within arrivalDuration, and must be issued maxDelay after it.
		arrivalDuration, maxDelay int64
	}{
		"one topic in a minute":              {200, 16, 30_000, 30_000, listTestTopics(1, 0), 1, 60_000, 0},
		"one topic at once, short leases":    {400, 1, 30_000, 30_000, listTestTopics(1, 0), 4, testBlockInterval, 45_000},
		"16 topics per key, small roster":    {16, 1, 320, 5120, listTestTopics(16, 0), 4, 50_000, 0},
		"topics with a chosen 2-byte prefix": {400, 16, 16_000, 16_000, listTestTopics(16_000, 2), 4, 10_000, 45_000},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSingleAuthorityChain(t, func(p *epoch.Parameters) {
				*p = epoch.DefaultParameters()
				p.CohortSize, p.CohortCount, p.MinRosterSize, p.ReplicaPoolSize = 4, test.cohortCount, test.peerCount, 0
				p.TicketLifetime = 1_200_000
			})
			c.startNetwork(test.peerCount)
			c.commitFor(minGenerationDuration)
			claims := make([]Claim, test.ticketCount)
			for i := range claims {
				claims[i] = newTicketClaim(i*test.providerCount/test.ticketCount, test.topics[i%len(test.topics)], test.unitCount)
			}
			delay, peakUnitCount := c.requestTickets(claims, test.arrivalDuration)
			c.commitFor(2 * minGenerationDuration)
			header, capacity := c.GetLatestHeader(), c.Parameters().CohortCapacity
			t.Logf("delay=%d ms, peakUnitCount=%d, headerCount=%d, cohortCount=%d, splitCount=%d, headerLength=%d",
				delay, peakUnitCount, header.Generation-1, len(header.Cohorts), len(header.Layout.Splits), len(codec.Encode(header)))
			if fullest := slices.Max(c.ListCohortLoads()); delay > test.maxDelay || peakUnitCount > deferralFactor*capacity || fullest > capacity {
				t.Errorf("delay=%d, limit is %d; peakUnitCount=%d and final unitCount=%d with capacity=%d", delay, test.maxDelay, peakUnitCount, fullest, capacity)
			}

			for range 10 {
				c.advanceTime(c.Parameters().EpochDuration)
				c.startNetwork(test.peerCount) // renews the admissions of the seat holders
			}
			expectEqual(t, "cohort count after the tickets expired", len(c.GetLatestHeader().Cohorts), test.cohortCount)
			expectEqual(t, "split count after the tickets expired", len(c.GetLatestHeader().Layout.Splits), 0)
			expectEqual(t, "demand entries after the tickets expired", len(c.demand.shards)+len(c.demand.topics)+c.sharedUnitCount, 0)
			c.checkHandovers(claims)
		})
	}
}

// requestTickets lets claims arrive evenly within duration, and repeats each until it is granted. It
// returns how long after duration the last ticket is issued, and the most units that an active cohort had.
func (c *chain) requestTickets(claims []Claim, duration int64) (delay int64, peakUnitCount int) {
	var waiting []Claim
	startedAt, arrivedCount := c.now, 0
	for (arrivedCount < len(claims) || len(waiting) > 0) && c.now < startedAt+c.Parameters().EpochDuration {
		dueCount := min(int((c.now+testBlockInterval-startedAt)*int64(len(claims))/duration), len(claims))
		waiting = c.commitClaims(append(waiting, claims[arrivedCount:dueCount]...))
		arrivedCount = dueCount
		active := c.listUpcomingHeaders()[0]
		peakUnitCount = max(peakUnitCount, slices.Max(c.demand.sumCohorts(active.Layout).unitCounts))
	}
	endsAt := c.now
	for index := range claims {
		if c.EvaluateClaim(&claims[index]) == message.OutcomeGranted {
			endsAt = max(endsAt, c.GetIssueTime(&claims[index]))
		}
	}
	return endsAt - startedAt - duration, peakUnitCount
}

func TestSplitRecreatesOnlyTheCohortsThatItChanges(t *testing.T) {
	t.Parallel()
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortCount, p.EpochDuration = 16, 300_000 })
	c.startNetwork(8)
	c.commitClaims(newTicketClaims(0, 101, getTestTopic(), 1))
	expectEqual(t, "recreated cohorts", fmt.Sprint(listCreatedCohorts(c.commitUntilHeader())), "[0 1 2 3]")
}

func listCreatedCohorts(header *epoch.Header) []int {
	return slices.DeleteFunc(listIndexes(0, len(header.Cohorts)), func(index int) bool { return !header.IsCreatorOf(index) })
}

func TestKeysChosenForOneLeafDeferNoOtherSubnet(t *testing.T) {
	t.Parallel()
	const capacity = 16
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortCapacity, p.CohortCount = capacity, 1 })
	c.startNetwork(8)
	claims := slices.DeleteFunc(newTicketClaims(0, 4000, getTestTopic(), 4), func(claim Claim) bool {
		return epoch.ComputePosition(getTestTopic(), claim.Key)[0] != 0
	})
	// Each key obtains its ticket from one address, and then moves to another subnet.
	for _, moved := range claims[1:] {
		claim := moved
		claim.Address = claims[1].Address
		if waiting := c.commitClaims([]Claim{claim}); len(waiting) == 0 {
			c.commitClaims([]Claim{moved})
		}
	}
	expectEqual(t, "units of the flood", c.demand.topics[getTestTopic()], capacity)
	restored, err := Decode(c.genesis, c.Encode())
	requireSuccess(t, err)
	expectEqual(t, "outcome from another subnet", restored.EvaluateClaim(&claims[0]), message.OutcomePending)
	claims[0].Address = claims[1].Address.Next()
	expectEqual(t, "outcome from the flooding subnet", restored.EvaluateClaim(&claims[0]), message.OutcomeDeferred)
}

func TestKeysChosenForOneLeafDeferNoOtherShard(t *testing.T) {
	t.Parallel()
	const capacity = 16
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortCapacity, p.CohortCount = capacity, 1 })
	c.startNetwork(8)
	var flood, others []Claim
	for _, claim := range newTicketClaims(0, 4000, getTestTopic(), 4) {
		if epoch.ComputePosition(getTestTopic(), claim.Key)[0] == 0 {
			flood = append(flood, claim)
		} else {
			others = append(others, claim)
		}
	}
	for _, topic := range listTestTopics(100, 0) {
		others = append(others, newTicketClaim(-1, topic, 4))
	}
	waiting := c.commitClaims(flood)
	c.commitFor(3 * minGenerationDuration)
	expectEqual(t, "outcome in the flooded leaf", c.EvaluateClaim(&waiting[0]), message.OutcomeDeferred)
	deferred := slices.DeleteFunc(others, func(claim Claim) bool { return c.EvaluateClaim(&claim) == message.OutcomePending })
	expectEqual(t, "deferred claims of other shards", len(deferred), 0)
}
