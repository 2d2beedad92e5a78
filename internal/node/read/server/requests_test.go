package server

import (
	"net/netip"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/limit"
)

func newClaimOfHost(index int) claim {
	return claim{replicaCount: 100, claimant: limit.GetHost(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), 1))}
}

// Three hosts claim topics that have records, before and between the claims of four hosts for the hot topic.
func TestFloodFromFewerHostsDisplacesNoHotTopic(t *testing.T) {
	const feigningHostCount, topicCount = 3, 200
	var table requestTable
	hot, now := record.TopicID{0, 1}, time.Now()
	for host := range feigningHostCount + 1 {
		for index := range topicCount * feigningHostCount {
			table.addClaim(record.TopicID{byte(index / feigningHostCount)}, newClaimOfHost(index%feigningHostCount), false, now)
			if index%50 == 0 {
				table.selectTopics(now)
			}
			now = now.Add(time.Millisecond)
		}
		if len(table.requests) > maxRequestedCount+maxPendingCount {
			t.Fatalf("requestCount=%d, expected at most %d", len(table.requests), maxRequestedCount+maxPendingCount)
		}
		table.addClaim(hot, newClaimOfHost(100+host), false, now)
	}
	if counts, displaced := table.selectTopics(now); counts[hot] == 0 || len(counts) != maxRequestedCount || len(displaced) != 1 {
		t.Errorf("hotCount=%d, topicCount=%d, displacedCount=%d, expected the hot topic in the place of one other", counts[hot], len(counts), len(displaced))
	}
}

func TestTopicWithOwnListIsFollowedBesideAllRequestedOnes(t *testing.T) {
	var table requestTable
	split, now := record.TopicID{0, 1}, time.Now()
	for index := range maxRequestedCount * maxClaimantCount {
		table.addClaim(record.TopicID{byte(index / maxClaimantCount)}, newClaimOfHost(index%maxClaimantCount), false, now)
	}
	table.addClaim(split, claim{replicaCount: 1}, true, now)
	if counts, _ := table.selectTopics(now); counts[split] != 1 || len(counts) != maxRequestedCount+1 {
		t.Errorf("splitCount=%d, topicCount=%d, expected 1 and %d", counts[split], len(counts), maxRequestedCount+1)
	}
}
