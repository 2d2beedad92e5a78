//go:build long

package seeker_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The flags of TestTailOfReturningSeekers. The defaults imitate scenarios/five-regions.json.
var (
	tailSeekerCount    = flag.Int("tail.seekers", 1000, "number of returning seekers")
	tailLookupCount    = flag.Int("tail.lookups", 5, "lookups per seeker, of which the first is not measured")
	tailCohortCount    = flag.Int("tail.cohorts", 4, "number of cohorts")
	tailPeerCount      = flag.Int("tail.peers", 1000, "number of peers")
	tailInterval       = flag.Duration("tail.interval", 40*time.Second, "time between two lookups of a seeker")
	tailRamp           = flag.Duration("tail.ramp", 0, "time over which the first lookups are spread, if that is not tail.interval")
	tailAuthorityCount = flag.Int("tail.authorities", 1, "number of authorities")
	tailTopicCount     = flag.Int("tail.topics", 60, "number of small topics")
	tailRecordCount    = flag.Int("tail.records", 900, "providers of all small topics")
	tailRegion         = flag.Int("tail.region", -1, "region of all seekers, whose shared servers then start beforehand; -1 for all regions")
	tailLiars          = flag.String("tail.liars", "mix", "comma-separated behaviors of the liars, from the second lookup on")
	tailVersion        = flag.Int("tail.version", epoch.Version4, "protocol version of the headers")
	tailLinks          = flag.String("tail.links", "five", "five, four (as in scenarios/regions.json), wan (80 ms) or lan (2 ms)")
	tailProviderCount  = flag.Int("tail.providers", 2000, "providers of the hot topic")
	tailShardDepth     = flag.Int("tail.depth", 2, "the hot topic has 4^tail.depth shards")
	tailStripeDepth    = flag.Int("tail.stripes", 0, "the hot topic has 2^tail.stripes stripes")
	tailSlowCount      = flag.Int("tail.slowest", 0, "number of slow lookups to list")
)

func newTailLinks() *readnet.Links {
	links := readnet.NewHomeLinks()
	for _, row := range links.RoundTrips {
		for index := range row {
			row[index] -= 6 * time.Millisecond // NewHomeLinks includes the mean jitter.
		}
	}
	links.Jitter, links.TickInterval = 7500*time.Microsecond, time.Millisecond
	return map[string]*readnet.Links{
		"five": links, "four": readnet.NewRegions(),
		"wan": {RoundTrips: [][]time.Duration{{80 * time.Millisecond}}, Jitter: time.Millisecond, Loss: 0.002},
		"lan": {RoundTrips: [][]time.Duration{{2 * time.Millisecond}}},
	}[*tailLinks]
}

// isTailLiar selects a fifth of the peers, independently of their regions.
func isTailLiar(peerIndex int) bool { return rand.NewPCG(6, uint64(peerIndex)).Uint64()>>32%5 == 0 }

type tracedLookup struct {
	trace.Summary
	latency       time.Duration
	region, round int
}

// TestTailOfReturningSeekers is a benchmark in virtual time, in which computing is free. See journal/lookup-tail.md.
func TestTailOfReturningSeekers(t *testing.T) {
	var smallCounts, smallDraws []int // Both follow Zipf's law.
	for rank := range *tailTopicCount {
		smallCounts = append(smallCounts, int(float64(*tailRecordCount)/math.Log(1.8*float64(*tailTopicCount)))/(rank+1))
		smallDraws = append(smallDraws, slices.Repeat([]int{rank}, smallCounts[rank])...)
	}
	t.Run("hot", func(t *testing.T) {
		measureTail(t, readnet.TopicOptions{ProviderCounts: []int{*tailProviderCount}, Depth: *tailShardDepth, StripeDepth: uint8(*tailStripeDepth), PoolSize: 256}, []int{0}, []int{50})
	})
	t.Run("small", func(t *testing.T) {
		measureTail(t, readnet.TopicOptions{ProviderCounts: smallCounts, PoolSize: 256}, smallDraws, []int{5, 5, 5, 5, 5, 20, 20, 20, 50, 50})
	})
}

// measureTail draws each lookup's topic index from topicDraws, and its sample size from countDraws.
func measureTail(t *testing.T, options readnet.TopicOptions, topicDraws, countDraws []int) {
	behaviors, err := adversary.ParseBehaviors(strings.Split(*tailLiars, ",")...)
	if err != nil {
		t.Fatal(err)
	}
	options.PeerCount, options.CohortCount, options.CohortSize = *tailPeerCount, *tailCohortCount, 160
	options.IsLiar, options.AuthorityCount = isTailLiar, *tailAuthorityCount
	options.ProtocolVersion, options.Links = *tailVersion, newTailLinks()
	options.HidesManifests = slices.Contains(behaviors, adversary.HideManifest)
	ramp := cmp.Or(*tailRamp, *tailInterval)
	synctest.Test(t, func(t *testing.T) {
		network, random := readnet.StartTopics(t, options), rand.New(rand.NewPCG(5, 0))
		var clients []readnet.LinkedSeeker
		getRegion := func(index int) int { return options.Links.GetRegion(index) }
		if *tailRegion >= 0 {
			getRegion = func(int) int { return *tailRegion }
			lookupsPerSecond := int(float64(*tailSeekerCount) / tailInterval.Seconds())
			stopDemand := network.ReportDemand(*tailRegion, lookupsPerSecond, lookupsPerSecond/10)
			time.Sleep(time.Minute)
			time.AfterFunc(ramp, stopDemand)
		}
		for index := range *tailSeekerCount {
			clients = append(clients, network.NewLinkedSeeker(getRegion(index), options.Links.DrawAccessLink(options.PeerCount+index)))
		}
		lookups := make([]tracedLookup, *tailLookupCount*len(clients))
		var running sync.WaitGroup
		var initialBytes, initialDatagrams int
		var initialUsage readnet.Usage
		for index := range lookups {
			if index == len(clients) {
				network.Coalition.SetBehaviors(behaviors...)
				initialBytes, initialDatagrams = readnet.CountBytes(clients...), countDatagrams(clients)
				initialUsage = network.MeasureUsage()
			}
			topic, count := network.Topics[topicDraws[random.IntN(len(topicDraws))]], countDraws[random.IntN(len(countDraws))]
			running.Go(func() {
				lookups[index] = traceLookup(t, clients[index%len(clients)], topic, count)
				lookups[index].region, lookups[index].round = getRegion(index%len(clients)), index/len(clients)
			})
			interval := *tailInterval
			if index < len(clients) {
				interval = ramp
			}
			time.Sleep(interval / time.Duration(len(clients)))
		}
		running.Wait()
		measured := lookups[len(clients):]
		t.Logf("per lookup: %d bytes, %.1f datagrams; first lookups: %d bytes, %.1f datagrams", (readnet.CountBytes(clients...)-initialBytes)/len(measured),
			float64(countDatagrams(clients)-initialDatagrams)/float64(len(measured)), initialBytes/len(clients), float64(initialDatagrams)/float64(len(clients)))
		t.Logf("peers: %s", network.MeasureUsage().FormatSince(initialUsage, len(measured)))
		logTail(t, "first", lookups[:len(clients)])
		logTail(t, "second", slices.Clone(measured[:len(clients)]))
		logTail(t, "returning", measured)
		for _, slow := range measured[len(measured)-*tailSlowCount:] {
			t.Logf("%d ms, region=%d, round=%d:%s", slow.latency.Milliseconds(), slow.region, slow.round, formatPhases([]tracedLookup{slow}))
		}
	})
}

func countDatagrams(clients []readnet.LinkedSeeker) (count int) {
	for _, client := range clients {
		count += int(client.GetStatistics().SentDatagrams + client.GetStatistics().ReceivedDatagrams)
	}
	return count
}

func traceLookup(t *testing.T, client readnet.LinkedSeeker, topic record.TopicID, count int) tracedLookup {
	ctx, recorder := trace.WithRecorder(t.Context())
	startedAt := time.Now()
	if _, err := client.Sample(ctx, topic, seeker.SampleOptions{Count: count}); err != nil {
		t.Error(err)
	}
	return tracedLookup{Summary: recorder.Summarize(), latency: time.Since(startedAt)}
}

// logTail sorts lookups by their latency.
func logTail(t *testing.T, name string, lookups []tracedLookup) {
	slices.SortFunc(lookups, func(a, b tracedLookup) int { return cmp.Compare(a.latency, b.latency) })
	getMillis := func(permille int) int64 { return lookups[len(lookups)*permille/1000].latency.Milliseconds() }
	t.Logf("%s: p50=%d p90=%d p98=%d p99=%d p99.9=%d ms", name, getMillis(500), getMillis(900), getMillis(980), getMillis(990), getMillis(999))
	t.Logf("  mean of all:%s", formatPhases(lookups))
	t.Logf("  slowest 2%%:%s", formatPhases(lookups[len(lookups)*98/100:]))
}

// formatPhases returns the mean milliseconds of each phase, and the shares of hedged requests and of distant servers.
func formatPhases(lookups []tracedLookup) (text string) {
	addMean := func(name string, getValue func(*tracedLookup) float64) {
		sum := 0.0
		for index := range lookups {
			sum += getValue(&lookups[index])
		}
		if mean := sum / float64(len(lookups)); mean >= 0.5 {
			text += fmt.Sprintf(" %s=%.0f", name, mean)
		}
	}
	addShare := func(name string, holds func(*tracedLookup) bool) {
		addMean(name+"%", func(l *tracedLookup) float64 { return map[bool]float64{true: 100}[holds(l)] })
	}
	for _, phase := range trace.ListPhases() {
		addMean(phase.String(), func(l *tracedLookup) float64 { return l.Durations[phase].Seconds() * 1000 })
	}
	addMean("calls_per_100", func(l *tracedLookup) float64 { return 100 * float64(l.CallCount) })
	const distantReplyTime = 95 * time.Millisecond
	addShare("pin_hedged", func(l *tracedLookup) bool { return l.Pin.IsHedged })
	addShare("pin_distant", func(l *tracedLookup) bool { return l.Pin.ReplyTime > distantReplyTime })
	addShare("fetch_hedged", func(l *tracedLookup) bool { return l.Fetch.IsHedged })
	addShare("fetch_distant", func(l *tracedLookup) bool { return l.Fetch.ReplyTime > distantReplyTime })
	return text
}
