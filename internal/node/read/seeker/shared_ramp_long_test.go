//go:build long

package seeker_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The flags of TestMeasureSharedServers, which also reads those of TestTailOfReturningSeekers.
var (
	rampPeakRate = flag.Int("ramp.rate", 0, "lookups per second at the end of the ramp; 0 skips TestMeasureSharedServers")
	rampWarmup   = flag.Duration("ramp.warmup", time.Minute, "time over which each seeker makes its first lookup")
	rampDuration = flag.Duration("ramp.duration", 100*time.Second, "measured time")
	rampDepth    = flag.Int("ramp.depth", 0, "depth of the shards of the most popular topic")
	rampBurst    = flag.Float64("ramp.burst", 1, "factor by which the rate exceeds ramp.rate from 60 to 80 s")
)

// TestMeasureSharedServers is a benchmark in virtual time. It has the stream "other" of scenarios/meshwork-target.json: after a
// warmup, the rate triples within 60 s. See journal/shared-servers-under-load.md.
func TestMeasureSharedServers(t *testing.T) {
	if *rampPeakRate == 0 {
		t.Skip("set -ramp.rate")
	}
	const rampTime, windowLength = time.Minute, 20 * time.Second
	options := readnet.TopicOptions{
		Depth: *rampDepth, PeerCount: *tailPeerCount, CohortCount: *tailCohortCount, CohortSize: 160, IsLiar: isTailLiar,
		AuthorityCount: 7, ProtocolVersion: epoch.Version4, Links: newTailLinks(),
	}
	var topicDraws []int
	for rank := range *tailTopicCount {
		options.ProviderCounts = append(options.ProviderCounts, int(float64(*tailRecordCount)/math.Log(1.8*float64(*tailTopicCount)))/(rank+1))
		topicDraws = append(topicDraws, slices.Repeat([]int{rank}, options.ProviderCounts[rank])...)
	}
	countDraws := []int{5, 5, 5, 5, 5, 20, 20, 20, 50, 50}
	synctest.Test(t, func(t *testing.T) {
		network, random := readnet.StartTopics(t, options), rand.New(rand.NewPCG(5, 0))
		clients := make([]readnet.LinkedSeeker, int(float64(*rampPeakRate)*tailInterval.Seconds()))
		var running sync.WaitGroup
		var mutex sync.Mutex
		lookupsByName, refusalCounts := map[string][]tracedLookup{}, map[string]int{}
		startLookup := func(client readnet.LinkedSeeker, windowName string) {
			rank, count := topicDraws[random.IntN(len(topicDraws))], countDraws[random.IntN(len(countDraws))]
			running.Go(func() {
				ctx, recorder := trace.WithRecorder(t.Context())
				startedAt := time.Now()
				_, err := client.Sample(ctx, network.Topics[rank], seeker.SampleOptions{Count: count})
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil && refusalCounts[windowName] < 3 {
					t.Logf("%s, rank=%d: %v", windowName, rank, err)
				}
				names := []string{windowName}
				if windowName != "warmup" {
					names = append(names, "all", fmt.Sprint("isMostPopular=", rank == 0))
				}
				for _, name := range names {
					if lookupsByName[name] = append(lookupsByName[name], tracedLookup{Summary: recorder.Summarize(), latency: time.Since(startedAt)}); err != nil {
						refusalCounts[name]++
					}
				}
			})
		}
		for index := range clients {
			region := *tailRegion
			if region < 0 {
				region = options.Links.GetRegion(index)
			}
			clients[index] = network.NewLinkedSeeker(region, options.Links.DrawAccessLink(options.PeerCount+index))
			startLookup(clients[index], "warmup")
			time.Sleep(*rampWarmup / time.Duration(len(clients)))
		}
		names, turn, startedAt := []string{"warmup"}, 0, time.Now()
		for windowStart := time.Duration(0); windowStart < *rampDuration; windowStart += windowLength {
			name, usage, firstTurn := fmt.Sprint("from ", windowStart), network.MeasureUsage(), turn
			for ; time.Since(startedAt) < windowStart+windowLength; turn++ {
				rate := float64(*rampPeakRate) * (1 + 2*min(time.Since(startedAt).Seconds()/rampTime.Seconds(), 1)) / 3
				if windowStart == rampTime {
					rate *= *rampBurst
				}
				startLookup(clients[turn%len(clients)], name)
				time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
			}
			t.Logf("%s: %s", name, network.MeasureUsage().FormatSince(usage, turn-firstTurn))
			names = append(names, name)
		}
		running.Wait()
		for _, name := range append(names, "isMostPopular=true", "isMostPopular=false", "all") {
			logTail(t, fmt.Sprintf("%s, refusalCount=%d of %d", name, refusalCounts[name], len(lookupsByName[name])), lookupsByName[name])
		}
	})
}
