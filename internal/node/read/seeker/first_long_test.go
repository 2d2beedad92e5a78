//go:build long

package seeker_test

import (
	"flag"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The flags of TestTailOfFirstLookups, which also takes those of the links, the cohorts and the liars from TestTailOfReturningSeekers.
var (
	firstSeekerCount = flag.Int("first.seekers", 4000, "number of first-time seekers")
	firstRate        = flag.Int("first.rate", 50, "new seekers per second")
	firstDepth       = flag.Int("first.depth", 2, "number of times that the topic is split")
	firstSampleSize  = flag.Int("first.count", 50, "providers per sample")
	firstCohortSize  = flag.Int("first.seats", 160, "seats per cohort")
	firstRotation    = flag.Int("first.rotation", 0, "index of the region of the first of the four authorities")
	firstUplink      = flag.Int64("first.uplink", 0, "uplink of each authority in Mbit/s, or 0 for no limit")
	firstIsLegacy    = flag.Bool("first.legacy", false, "take the header from an authority")
)

// TestTailOfFirstLookups is a benchmark in virtual time, in which computing is free. See journal/introductions.md.
func TestTailOfFirstLookups(t *testing.T) {
	behaviors, err := adversary.ParseBehaviors(strings.Split(*tailLiars, ",")...)
	if err != nil {
		t.Fatal(err)
	}
	options := readnet.TopicOptions{
		ProviderCounts: []int{500 << *firstDepth}, Depth: *firstDepth, StripeDepth: uint8(*tailStripeDepth), PeerCount: 1000 + *firstRotation, CohortCount: *tailCohortCount, CohortSize: *firstCohortSize,
		PoolSize: 512, IsLiar: isTailLiar, ProtocolVersion: *tailVersion, AuthorityCount: 4, Links: newTailLinks(),
	}
	options.Links.AuthorityLink = netem.AccessLink{UplinkBitsPerSecond: *firstUplink * 1_000_000}
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, options)
		network.Coalition.SetBehaviors(behaviors...)
		lookups, clients := make([]tracedLookup, *firstSeekerCount), make([]readnet.LinkedSeeker, *firstSeekerCount)
		startedAt, initialBytes := time.Now(), network.ListAuthorityBytes()
		var running sync.WaitGroup
		for index := range lookups {
			region := options.Links.GetRegion(index)
			clients[index] = network.NewClockedSeeker(region, options.Links.DrawAccessLink(options.PeerCount+index), 0, func(config *seeker.Config) {
				if *firstIsLegacy {
					config.Introducer = nil
				}
			})
			running.Go(func() {
				lookups[index] = traceLookup(t, clients[index], network.Topics[0], *firstSampleSize)
				lookups[index].region = region
			})
			time.Sleep(time.Second / time.Duration(*firstRate))
		}
		byteCount, elapsed := slices.Max(network.ListAuthorityBytes())-slices.Max(initialBytes), time.Since(startedAt)
		running.Wait()
		t.Logf("busiest authority: %.2f Mbit/s, %d bytes per lookup; seekers: %d bytes, %.1f datagrams per lookup", 8e-6*float64(byteCount)/elapsed.Seconds(),
			byteCount/len(clients), readnet.CountBytes(clients...)/len(clients), float64(countDatagrams(clients))/float64(len(clients)))
		logTail(t, "first", lookups)
		for _, slow := range lookups[len(lookups)-*tailSlowCount:] {
			t.Logf("%d ms, region=%d:%s", slow.latency.Milliseconds(), slow.region, formatPhases([]tracedLookup{slow}))
		}
	})
}
