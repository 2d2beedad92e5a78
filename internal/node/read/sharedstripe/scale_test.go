//go:build long

package sharedstripe_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

var scaleServerCount = flag.Int("scale.servers", 16, "number of servers that the reported demand calls for")

// TestLargeStripeStaysCurrent is also a benchmark in virtual time: 1,000 topics in 72 cohorts, with home links and the mix of liars. See journal/shared-stripes.md.
func TestLargeStripeStaysCurrent(t *testing.T) {
	const topicCount, providerCount = 1000, 50_000
	var counts []int
	for rank := range topicCount {
		counts = append(counts, min(int(1.2*providerCount/math.Log(1.8*topicCount))/(rank+1), 2000))
	}
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, readnet.TopicOptions{
			ProviderCounts: counts, PeerCount: 300 + 10**scaleServerCount, CohortCount: 72, CohortSize: 160, ProtocolVersion: epoch.Version4, Links: readnet.NewHomeLinks(),
			IsLiar: func(peerIndex int) bool { return rand.NewPCG(6, uint64(peerIndex)).Uint64()>>32%5 == 0 },
		})
		network.ReportDemand(2, 12**scaleServerCount, *scaleServerCount)
		const startTime, checkCount, checkInterval = 48 * time.Second, 4, 4 * time.Second
		time.Sleep(startTime)
		usage, faultCount, offerCount := network.MeasureUsage(), 0, 0
		for range checkCount {
			time.Sleep(checkInterval)
			for _, replica := range network.ListSharedReplicas() {
				for _, topic := range network.Topics {
					if !replica.IsReady() {
						break // A new header has given its host a slot.
					}
					proof := replica.GetIndexProof(topic)
					if offerCount++; proof == nil || !proof.IsComplete(time.Now().UnixMilli()) {
						faultCount++
					}
				}
			}
		}
		t.Logf("faultCount=%d, offerCount=%d; with one lookup for each second: %s", faultCount, offerCount, network.MeasureUsage().FormatSince(usage, int(checkCount*checkInterval/time.Second)))
		if offerCount < checkCount*topicCount**scaleServerCount/4 || 20*faultCount > offerCount {
			t.Errorf("faultCount=%d of offerCount=%d, expected at most 5%% of the offers of most servers", faultCount, offerCount)
		}
	})
}
