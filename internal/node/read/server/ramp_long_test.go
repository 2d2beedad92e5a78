//go:build long

package server_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

var (
	rampRate           = flag.Int("ramp.rate", 0, "runs TestMeasureRamp, whose load starts at this many lookups/s; 100 is in proportion to the scenario")
	rampWarmupDuration = flag.Int("ramp.warmup", 40, "the seconds of first lookups, after which the same seekers return")
	rampDuration       = flag.Int("ramp.duration", 40, "the seconds for which the load then rises, by 4.6% of ramp.rate per second")
)

const rampRegionCount = 4

// countLog collects the replica counts that servers state.
type countLog struct {
	mutex  sync.Mutex
	counts []int
}

func (l *countLog) addCount(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.counts = append(l.counts, count)
}

// takeQuartiles empties l.
func (l *countLog) takeQuartiles() (quartiles []int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slices.Sort(l.counts)
	for index := 1; index < 4 && len(l.counts) > 0; index++ {
		quartiles = append(quartiles, l.counts[index*len(l.counts)/4])
	}
	l.counts = nil
	return quartiles
}

// delayActivations makes each replica seem to need startDuration for its download, and a fifth of the peers lie.
func delayActivations(network *readnet.Network, startDuration time.Duration, referred, surveyed *countLog) {
	var activationTimes sync.Map
	network.Intercept(func(peerIndex int, request, response []byte) []byte {
		if rpc.ActivateReplica.Matches(request) {
			activatedAt := time.Now()
			if len(response) > 0 && response[0] == 0 {
				activatedAt = time.Time{} // It ran before its first activation.
			}
			if first, _ := activationTimes.LoadOrStore(peerIndex, activatedAt); time.Since(first.(time.Time)) < startDuration {
				return nil
			}
		}
		if rpc.Pin.Matches(request) {
			if decoded, err := rpc.Pin.DecodeResponse(response); err == nil && len(decoded.Referrals.Replicas) > 0 {
				referred.addCount(int(decoded.Referrals.ReplicaCount))
			}
		} else if rpc.DescribeReplica.Matches(request) && peerIndex%rampRegionCount == 0 {
			if decoded, err := rpc.DescribeReplica.DecodeResponse(response); err == nil {
				surveyed.addCount(int(decoded.ReplicaCount))
			}
		}
		return readnet.FalsifyResponse(peerIndex, request, response)
	})
}

// formatEgress returns the mean kbit/s of the candidates in ranges of indexes that double.
func formatEgress(before, after []int, duration time.Duration) (text string) {
	for start, end := 0, 16; start < len(after); start, end = end, min(2*end, end+64, len(after)) {
		byteCount := 0
		for index := start; index < end; index++ {
			byteCount += after[index] - before[index]
		}
		text += fmt.Sprintf(" <%d:%.0f", end, 8e-3*float64(byteCount)/float64(end-start)/duration.Seconds())
	}
	return text
}

// TestMeasureRamp is the benchmark in virtual time of journal/replica-capacity.md. It loads one region of scenarios/meshwork-half.json,
// with half of its replicas and half of their budget. The topic has fewer records, but the same share of the budget for its updates.
func TestMeasureRamp(t *testing.T) {
	const providerCount, renewalsPerSecond, regionCount, windowSeconds = 8_400, 350, rampRegionCount, 10
	if *rampRate == 0 {
		t.Skip("needs -ramp.rate")
	}
	links := readnet.NewHomeLinks()
	links.BandwidthBudget, links.RoundTrips = 2_200_000, links.RoundTrips[:regionCount]
	for region := range links.RoundTrips {
		links.RoundTrips[region] = links.RoundTrips[region][:regionCount]
	}
	options := readnet.Options{
		ProviderCount: providerCount, Depth: 2, StripeDepth: 1, CohortCount: 4, CohortSize: 64, PoolSize: 416, RosterSize: 2_560, AuthorityCount: 4,
		CertificationDelay: 2 * time.Second, Links: links,
	}
	runWithReplicas(t, options, func(t *testing.T, network *readnet.Network) {
		time.Sleep(10 * time.Second)
		var referred, surveyed countLog
		delayActivations(network, 10*time.Second, &referred, &surveyed)
		var clients []readnet.LinkedSeeker
		lookupCount := 0
		for start := -*rampWarmupDuration; start < *rampDuration; start += windowSeconds {
			var outcomes readnet.Outcomes
			initialBytes, initialLookupCount := network.ListCandidateBytes(0), lookupCount
			for second := start; second < start+windowSeconds; second++ {
				registerRange(network, renewalsPerSecond*(second+*rampWarmupDuration), renewalsPerSecond, providerCount, 5*time.Minute)
				rate, startedAt := *rampRate+*rampRate*max(second, 0)*46/1000, time.Now()
				for index := range rate {
					if second < 0 {
						clients = append(clients, network.NewClockedSeeker(0, links.DrawAccessLink(rand.Int()), 0))
					}
					outcomes.StartSample(network, clients[lookupCount%len(clients)])
					lookupCount++
					time.Sleep(time.Until(startedAt.Add(time.Duration(index+1) * time.Second / time.Duration(rate)).Round(links.TickInterval)))
				}
			}
			offeredCount, replicaCount := lookupCount-initialLookupCount, network.CountReadyReplicas()
			egress := formatEgress(initialBytes, network.ListCandidateBytes(0), windowSeconds*time.Second)
			egress += fmt.Sprintf("; counts: referred=%v surveyed=%v", referred.takeQuartiles(), surveyed.takeQuartiles())
			time.AfterFunc(readnet.WindowDuration, func() {
				completeCount, _ := outcomes.CountComplete()
				getMillis := func(quantile float64) int64 {
					return min(outcomes.ComputeQuantile(quantile), time.Minute).Milliseconds()
				}
				t.Logf("%3d s: offered=%d/s complete=%.2f%% p50=%d p90=%d p99=%d ms replicas=%d kbit/s by index:%s", start, offeredCount/windowSeconds,
					100*float64(completeCount)/float64(offeredCount), getMillis(0.5), getMillis(0.9), getMillis(0.99), replicaCount, egress)
			})
		}
		time.Sleep(2 * readnet.WindowDuration)
	})
}
