package ledger

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/knownissue"
)

const keysPerSubnet = epoch.DefaultMaxKeysPerSubnet

// newSubnetClaim returns the claim of the key at keyIndex. Each 256 keys share a /24, and each 16 share an address.
func newSubnetClaim(keyIndex int, topic record.TopicID, unitCount uint8) Claim {
	claim, subnet := newTicketClaim(100_000+keyIndex, topic, unitCount), keyIndex/keysPerSubnet
	claim.Address = netip.AddrFrom4([4]byte{198, byte(18 + subnet/256), byte(subnet), byte(1 + keyIndex%keysPerSubnet/16)})
	return claim
}

// newUnusedClaims returns the claims of keyCount keys of a subnet for topicCount topics each.
func newUnusedClaims(subnet, keyCount, topicCount int) (claims []Claim) {
	for index := range keyCount * topicCount {
		claims = append(claims, newSubnetClaim(subnet*keysPerSubnet+index/topicCount, codec.ComputeDigest("unused topic", subnet, index, topicCount), 4))
	}
	return claims
}

// commitUntilDecided commits claims until each is granted or refused, and returns the number of granted ones.
func (c *chain) commitUntilDecided(claims []Claim) (grantedCount int) {
	claims = slices.Clone(claims)
	for deadline := c.now + 600_000; len(claims) > 0 && c.now < deadline; {
		waiting := c.commitClaims(claims)
		grantedCount += len(claims) - len(waiting)
		claims = slices.DeleteFunc(waiting, func(claim Claim) bool {
			outcome := c.EvaluateClaim(&claim)
			return outcome != message.OutcomePending && outcome != message.OutcomeDeferred
		})
	}
	return grantedCount
}

// newDefaultNetwork returns a network with the default parameters and 2,000 hosts.
func newDefaultNetwork(t *testing.T) *chain {
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { *p = epoch.DefaultParameters() })
	c.startNetwork(2_000)
	return c
}

// One subnet after the other takes all the tickets that it can, with few large keys and then with many small ones.
// A provider without a ticket sends no write, so no member would flag the new topic.
func TestGreedySubnetsKeepNoProviderOutOfNewTopic(t *testing.T) {
	t.Parallel()
	const honestCount = 400
	for _, subnetCount := range []int{27, 50} {
		t.Run(fmt.Sprint("subnetCount=", subnetCount), func(t *testing.T) {
			t.Parallel()
			c := newDefaultNetwork(t)
			for _, topic := range listTestTopics(4, 0) {
				c.commitUntilDecided(newTicketClaims(0, honestCount, topic, 1))
			}
			for subnet := range subnetCount {
				c.commitUntilDecided(slices.Concat(newUnusedClaims(subnet, 20, 64), newUnusedClaims(subnet, keysPerSubnet, 4), newUnusedClaims(subnet, keysPerSubnet, 1)))
			}
			t.Logf("unitCount=%d, cohortCount=%d", c.demand.unitCount, c.GetLatestHeader().Layout.CohortCount)
			expectEqual(t, "waiting honest claims", len(c.commitClaims(newTicketClaims(0, honestCount, getTestTopic(), 1))), 0)
			expectEqual(t, "tickets of a further subnet", c.commitUntilDecided(newUnusedClaims(subnetCount, 20, 1)), 20)
		})
	}
}

// The limit of the first host's subnet then falls below its units, because other subnets fill the network.
func TestOneHostKeepsNoOtherHostOfItsSubnetOut(t *testing.T) {
	t.Parallel()
	const keysPerAddress = 16
	c := newDefaultNetwork(t)
	expectEqual(t, "tickets of the first host", c.commitUntilDecided(newUnusedClaims(0, keysPerAddress, 64)) >= 512, true)
	newHostClaims := func(hostIndex, topicCount int) (claims []Claim) {
		for _, topic := range listTestTopics(topicCount, 0) {
			claims = append(claims, newSubnetClaim(hostIndex*keysPerAddress, topic, 4))
		}
		return claims
	}
	expectEqual(t, "tickets of a second host", c.commitUntilDecided(newHostClaims(1, 30)), 30)
	for subnet := range 30 {
		c.commitUntilDecided(newUnusedClaims(1+subnet, keysPerAddress, 64))
	}
	expectEqual(t, "tickets of a third host", c.commitUntilDecided(newHostClaims(2, 8)), 8)
}

// Each of the subnet's 256 addresses takes what it can, after one of them has taken the limit of large hosts.
func TestHostsOfOneSubnetHoldAtMostOneCohort(t *testing.T) {
	t.Parallel()
	c, claims := newDefaultNetwork(t), newUnusedClaims(0, keysPerSubnet, 64)
	for index := range claims {
		claims[index].Address = netip.AddrFrom4([4]byte{198, 18, 0, byte(max(index/64-7, 0))})
	}
	c.commitUntilDecided(claims)
	t.Logf("unitCount=%d", c.demand.unitCount)
	expectAtMost(t, "units of the subnet", c.demand.unitCount, c.Parameters().CohortCapacity)
}

func TestOneSubnetCausesNoHeader(t *testing.T) {
	t.Parallel()
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) {
		*p = epoch.DefaultParameters()
		p.CohortCount = 1
	})
	first := c.startNetwork(2_000)
	c.commitUntilDecided(newUnusedClaims(0, keysPerSubnet/2, 64))
	expectEqual(t, "first tickets of the subnet's other keys", c.commitUntilDecided(newUnusedClaims(0, keysPerSubnet, 1)[keysPerSubnet/2:]), keysPerSubnet/2)
	rotated := c.commitUntilEpoch()
	expectEqual(t, "generation of the first rotation", rotated.Generation, first.Generation+1)
	expectEqual(t, "CohortCount", rotated.Layout.CohortCount, 1)
}

// The attackers take their tickets for a new topic first. Their 16,000 keys then flood its cohort, and repeat
// their claims in every block, ahead of the honest ones. Until an honest ticket is issued, they have its share.
func TestFloodDelaysNoOtherSubnetBeyondTheVisibilityDelay(t *testing.T) {
	t.Parallel()
	const subnetCount, honestCount, maxDelay = 63, 400, 3_000
	for _, floodDuration := range []int64{testBlockInterval, 10_000} {
		t.Run(fmt.Sprint("floodDuration=", floodDuration), func(t *testing.T) {
			t.Parallel()
			c := newDefaultNetwork(t)
			var flood []Claim
			for keyIndex := range subnetCount * keysPerSubnet {
				topic := getTestTopic()
				topic[30], topic[31] = byte(keyIndex>>8), byte(keyIndex)
				flood = append(flood, newSubnetClaim(keyIndex%subnetCount*keysPerSubnet+keyIndex/subnetCount, topic, 4))
			}
			for end := c.now + floodDuration; c.now < end; {
				flood = c.commitClaims(flood)
			}
			honest, delay := newTicketClaims(0, honestCount, getTestTopic(), 1), int64(0)
			expectEqual(t, "deferred honest claims", len(c.commitClaims(slices.Clone(honest))), 0)
			for index := 0; index < honestCount && !t.Failed(); index++ {
				delay = max(delay, c.GetIssueTime(&honest[index])-c.now)
			}
			t.Logf("delay=%d ms", delay)
			expectAtMost(t, "delay of the last honest ticket", int(delay), maxDelay)
		})
	}
}

// newInterleavedClaims returns claimCount claims for topic, in which subnetCount subnets take turns.
func newInterleavedClaims(firstSubnet, subnetCount, claimCount int, topic record.TopicID, unitCount uint8) (claims []Claim) {
	for index := range claimCount {
		claims = append(claims, newSubnetClaim((firstSubnet+index%subnetCount)*keysPerSubnet+index/subnetCount, topic, unitCount))
	}
	return claims
}

// measureDelaysInFullCohort returns the delays of the last honest grant and ticket. Four subnets almost fill a cohort with released
// tickets, which cause no relief. Many subnets then ask for a new topic of that cohort, in every block and ahead of the honest claims.
// The large ones fill it to maxReservedLoad, and each small one takes 4 of the 819 units above that.
func measureDelaysInFullCohort(t *testing.T, largeSubnetCount, smallSubnetCount, honestCount int) (grantDelay, issueDelay int) {
	const releasingSubnetCount, releasedTopicCount, ticketsPerTopic = 4, 19, 90
	c := newDefaultNetwork(t)
	for index := range byte(releasedTopicCount) {
		topic := getTestTopic()
		topic[31] ^= 1 + index
		for _, unitCount := range []uint8{4, 0} {
			expectEqual(t, "granted claims", c.commitUntilDecided(newInterleavedClaims(0, releasingSubnetCount, ticketsPerTopic, topic, unitCount)), ticketsPerTopic)
		}
	}
	expectEqual(t, "generation before the flood", c.GetLatestHeader().Generation, 1)
	c.commitUntilHeader() // No relief starts before this rotation has activated.
	flood := c.commitClaims(slices.Concat(
		newInterleavedClaims(0, largeSubnetCount, max(2*ticketsPerTopic, 10*largeSubnetCount), getTestTopic(), 4),
		newInterleavedClaims(largeSubnetCount, smallSubnetCount, smallOriginFactor*smallSubnetCount, getTestTopic(), 4),
	))
	honest, startedAt := newTicketClaims(0, honestCount, getTestTopic(), 1), c.now
	for waiting := slices.Clone(honest); len(waiting) > 0 && c.now < startedAt+120_000; {
		flood = c.commitClaims(slices.Concat(flood, waiting))
		waiting = slices.DeleteFunc(waiting, func(claim Claim) bool { return c.EvaluateClaim(&claim) == message.OutcomeGranted })
		flood = flood[:len(flood)-len(waiting)]
	}
	issuedAt := c.now
	for index := range honest {
		issuedAt = max(issuedAt, c.GetIssueTime(&honest[index]))
	}
	return int(c.now - startedAt), int(issuedAt - startedAt)
}

// If no unit is left, honest claims wait for one relief, but not for a second.
func TestSmallSubnetsDelayTicketsOnlyUntilCohortIsRelieved(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ largeSubnetCount, smallSubnetCount, honestCount, maxGrantDelay int }{
		{4, 100, 400, testBlockInterval}, {4, 203, 1, testBlockInterval}, {4, 205, 400, 18_000}, {250, 410, 400, 18_000},
	} {
		t.Run(fmt.Sprint("smallSubnetCount=", test.smallSubnetCount), func(t *testing.T) {
			t.Parallel()
			grantDelay, issueDelay := measureDelaysInFullCohort(t, test.largeSubnetCount, test.smallSubnetCount, test.honestCount)
			t.Logf("grantDelay=%d ms, issueDelay=%d ms", grantDelay, issueDelay)
			expectAtMost(t, "delay of the last honest grant", grantDelay, test.maxGrantDelay)
			originCount := test.largeSubnetCount + test.smallSubnetCount + test.honestCount
			expectAtMost(t, "further delay of the last honest ticket", issueDelay-grantDelay, maxSharedDelay+originCount*ticketInterval)
		})
	}
}

// No cohort knows of a provider without a ticket, so its results are complete meanwhile.
func TestKnownIssueProviderWithoutTicketIsDelayed(t *testing.T) {
	t.Parallel()
	const visibilityDelay = 10_000
	var failure error
	if _, issueDelay := measureDelaysInFullCohort(t, 4, 205, 400); issueDelay > visibilityDelay {
		failure = fmt.Errorf("209 subnets delay an honest provider's first ticket by %d ms, expected at most %d", issueDelay, visibilityDelay)
	}
	knownissue.Report(t, "A6", failure)
}
