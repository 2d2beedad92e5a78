package scenario

import (
	"math"
	"testing"
	"time"

	"example.com/cohortnet/internal/testing/netem"
)

// 10,000 draws with a fixed seed. The tolerance of five standard deviations has a false-failure probability of 6e-7.
func TestAccessLinksFollowWeights(t *testing.T) {
	s := parseMinimal(t, `network.links=[{"weight":1,"uplink_mbit_s":2,"downlink_mbit_s":0.5,"queue":"100ms","burst_loss":0.01},{"weight":9}]`)
	countByLink := map[netem.AccessLink]int{}
	for index := range 10_000 {
		countByLink[s.DrawAccessLink(index)]++
	}
	slow := netem.AccessLink{UplinkBitsPerSecond: 2e6, DownlinkBitsPerSecond: 5e5, QueueDelay: 100 * time.Millisecond, BurstLoss: 0.01}
	if len(countByLink) != 2 || math.Abs(float64(countByLink[slow]-1000)) > 5*30 {
		t.Errorf("countByLink=%v, expected two links and about 1000 of %v", countByLink, slow)
	}
}
