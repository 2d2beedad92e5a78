package overload

import (
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// lookupCost holds means per lookup.
type lookupCost struct {
	completeShare, sentCount, receivedCount, retransmissionCount, byteCount float64
	// requestCounts holds the requests that reached a handler, by method.
	requestCounts map[string]float64
}

func (c lookupCost) countDatagrams() float64 { return c.sentCount + c.receivedCount }

// addCost adds weight times other to c.
func (c *lookupCost) addCost(other lookupCost, weight float64) {
	c.completeShare += weight * other.completeShare
	c.sentCount += weight * other.sentCount
	c.receivedCount += weight * other.receivedCount
	c.retransmissionCount += weight * other.retransmissionCount
	c.byteCount += weight * other.byteCount
	if c.requestCounts == nil {
		c.requestCounts = map[string]float64{}
	}
	for name, count := range other.requestCounts {
		c.requestCounts[name] += weight * count
	}
}

func (c lookupCost) String() string {
	return fmt.Sprintf("completeShare=%.2f datagramCount=%.1f sentCount=%.1f retransmissionCount=%.1f byteCount=%.0f requestCounts=%v",
		c.completeShare, c.countDatagrams(), c.sentCount, c.retransmissionCount, c.byteCount, c.requestCounts)
}

// measureLookupCost gives each of seekers one lookup while rewrite, which can be nil, changes all responses.
func measureLookupCost(network *readnet.Network, seekers []readnet.LinkedSeeker, rewrite readnet.Rewrite) lookupCost {
	var mutex sync.Mutex
	cost := lookupCost{requestCounts: map[string]float64{}}
	weight := 1 / float64(len(seekers))
	methods := map[string]func([]byte) bool{
		rpc.Pin.Name: rpc.Pin.Matches, rpc.FetchRanks.Name: rpc.FetchRanks.Matches, rpc.ProbeServer.Name: rpc.ProbeServer.Matches, rpc.Resolve.Name: rpc.Resolve.Matches,
	}
	network.Intercept(func(peerIndex int, request, response []byte) []byte {
		for name, matches := range methods {
			if !matches(request) {
				continue
			}
			mutex.Lock()
			cost.requestCounts[name] += weight
			mutex.Unlock()
			if rewrite != nil {
				return rewrite(peerIndex, request, response)
			}
		}
		return response
	})
	addStatistics := func(factor float64) {
		for _, client := range seekers {
			statistics := client.GetStatistics()
			cost.sentCount += factor * float64(statistics.SentDatagrams)
			cost.receivedCount += factor * float64(statistics.ReceivedDatagrams)
			cost.byteCount += factor * float64(readnet.CountBytes(client))
			cost.retransmissionCount += factor * float64(statistics.Retransmissions)
		}
	}
	addStatistics(-weight)
	var outcomes readnet.Outcomes
	outcomes.StartSamples(network, seekers, time.Second)
	completeCount, _ := outcomes.CountComplete()
	time.Sleep(2 * time.Second) // Responses to abandoned calls count too.
	addStatistics(weight)
	network.Intercept(nil)
	synctest.Wait()
	cost.completeShare = weight * float64(completeCount)
	return cost
}

// replaceResponses answers with reply, or not at all if it is nil, to the requests that match.
func replaceResponses(matches func(request []byte) bool, reply []byte) readnet.Rewrite {
	return func(_ int, request, response []byte) []byte {
		if matches(request) {
			return reply
		}
		return response
	}
}

func delayResponses(delay time.Duration) readnet.Rewrite {
	return func(_ int, _, response []byte) []byte {
		time.Sleep(delay)
		return response
	}
}

func TestFailingLookupCostsAboutAsMuchAsSuccessfulOne(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const seekerCount, cohortSize, poolSize = 16, 16, 64
	matchesAll := func([]byte) bool { return true }
	for name, test := range map[string]struct {
		rewrite       readnet.Rewrite
		condition     readnet.Condition
		isPartitioned bool
		// maxFactor bounds the datagrams, as a multiple of those of a lookup in a healthy network.
		maxFactor, expectedCompleteShare float64
		// networkCount, if above 1, is the number of networks whose costs are averaged: a power of 2, so that shares stay exact.
		// With silent records, the factor of a single network is 1.89 with a standard deviation of 0.07.
		networkCount int
	}{
		"silent":              {rewrite: replaceResponses(matchesAll, nil), maxFactor: 1},
		"records silent":      {rewrite: replaceResponses(rpc.FetchRanks.Matches, nil), maxFactor: 2, networkCount: 16},
		"overloaded":          {rewrite: replaceResponses(matchesAll, rpc.EncodeError(rpc.ErrOverloaded)), maxFactor: 1.2},
		"records overloaded":  {rewrite: replaceResponses(rpc.FetchRanks.Matches, rpc.EncodeError(rpc.ErrOverloaded)), maxFactor: 1.3, networkCount: 4},
		"unavailable":         {rewrite: replaceResponses(matchesAll, rpc.EncodeError(rpc.ErrUnavailable)), maxFactor: 1.7},
		"records unavailable": {rewrite: replaceResponses(rpc.FetchRanks.Matches, rpc.EncodeError(rpc.ErrUnavailable)), maxFactor: 1.7},
		"responses lost":      {isPartitioned: true, maxFactor: 1},
		"stale":               {condition: readnet.Condition{IsStalled: true}, maxFactor: 1.7},
		"incomplete":          {condition: readnet.Condition{IsRecovering: true}, maxFactor: 2},
		"delay of 300 ms":     {rewrite: delayResponses(300 * time.Millisecond), maxFactor: 2, expectedCompleteShare: 1},
		"delay of 1 s":        {rewrite: delayResponses(time.Second), maxFactor: 4, expectedCompleteShare: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var healthy, failing, recovered lookupCost
			networkCount := max(test.networkCount, 1)
			weight := 1 / float64(networkCount)
			for range networkCount {
				synctest.Test(t, func(t *testing.T) {
					links := readnet.NewRegions()
					network := readnet.Start(t, readnet.Options{ProviderCount: 600, Depth: 2, CohortSize: cohortSize, PoolSize: poolSize, Links: links})
					seekers := network.NewLinkedSeekers(seekerCount, len(links.RoundTrips))
					measureLookupCost(network, seekers, nil)
					measureLookupCost(network, seekers, nil)
					healthy.addCost(measureLookupCost(network, seekers, nil), weight)

					network.SetCondition(test.condition)
					network.GetEmulator().SetPartition(func(_, to netip.AddrPort) bool {
						return test.isPartitioned && to.Addr() != linknet.GetAddress(0).Addr() // All servers share one host.
					})
					time.Sleep(visibilityBound)
					failing.addCost(measureLookupCost(network, seekers, test.rewrite), weight)
					network.SetCondition(readnet.Condition{})
					network.GetEmulator().SetPartition(nil)
					time.Sleep(visibilityBound)
					recovered.addCost(measureLookupCost(network, seekers, nil), weight)
				})
			}

			t.Logf("healthy: %v\nfailing: %v\nrecovered: %v", healthy, failing, recovered)
			if recovered.completeShare != 1 || recovered.countDatagrams() > 1.4*healthy.countDatagrams() {
				t.Error("expected complete lookups after the failure, with at most 1.4 times the datagrams")
			}
			if healthy.completeShare != 1 || failing.completeShare != test.expectedCompleteShare {
				t.Errorf("expected completeShare=1 and then %v", test.expectedCompleteShare)
			}
			if failing.countDatagrams() > test.maxFactor*healthy.countDatagrams() {
				t.Errorf("expected at most %v times the datagrams", test.maxFactor)
			}
			if failing.completeShare == 0 && failing.byteCount > 1.5*healthy.byteCount {
				t.Error("expected at most 1.5 times the bytes")
			}
		})
	}
}
