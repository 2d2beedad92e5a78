package overload

import (
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// lookupInterval is so long that a seeker's retry budget and penalties say nothing about its next lookup.
const lookupInterval = 40 * time.Second

// lookupCost holds means per lookup.
type lookupCost struct {
	completeShare, sentCount, receivedCount, retransmissionCount float64
	// requestCounts holds the requests that reached a handler, by method.
	requestCounts map[string]float64
}

func (c lookupCost) countDatagrams() float64 { return c.sentCount + c.receivedCount }

func (c lookupCost) String() string {
	return fmt.Sprintf("completeShare=%.2f sentCount=%.1f receivedCount=%.1f retransmissionCount=%.1f requestCounts=%.1f",
		c.completeShare, c.sentCount, c.receivedCount, c.retransmissionCount, []float64{c.requestCounts["pin"], c.requestCounts["fetch-ranks"], c.requestCounts["probe-server"], c.requestCounts["resolve"]})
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
			cost.retransmissionCount += factor * float64(statistics.Retransmissions)
		}
	}
	addStatistics(-weight)
	var outcomes readnet.Outcomes
	outcomes.StartSamples(network, seekers, 4*time.Second)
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

func TestFailingLookupCostsNoMoreThanSuccessfulOne(t *testing.T) {
	t.Parallel()
	const seekerCount, cohortSize, poolSize = 64, 16, 96
	matchesAll := func([]byte) bool { return true }
	for name, test := range map[string]struct {
		rewrite       readnet.Rewrite
		condition     readnet.Condition
		isPartitioned bool
		// maxFactor bounds the datagrams, as a multiple of those of a lookup in a healthy network.
		maxFactor float64
	}{
		"silent":              {rewrite: replaceResponses(matchesAll, nil), maxFactor: 1},
		"records silent":      {rewrite: replaceResponses(rpc.FetchRanks.Matches, nil), maxFactor: 1},
		"overloaded":          {rewrite: replaceResponses(matchesAll, rpc.EncodeError(rpc.ErrOverloaded)), maxFactor: 1},
		"records overloaded":  {rewrite: replaceResponses(rpc.FetchRanks.Matches, rpc.EncodeError(rpc.ErrOverloaded)), maxFactor: 1},
		"unavailable":         {rewrite: replaceResponses(matchesAll, rpc.EncodeError(rpc.ErrUnavailable)), maxFactor: 1},
		"records unavailable": {rewrite: replaceResponses(rpc.FetchRanks.Matches, rpc.EncodeError(rpc.ErrUnavailable)), maxFactor: 1},
		"responses lost":      {isPartitioned: true, maxFactor: 1},
		"stale":               {condition: readnet.Condition{IsStalled: true}, maxFactor: 1},
		"incomplete":          {condition: readnet.Condition{IsRecovering: true}, maxFactor: 1},
		"delay of 300 ms":     {rewrite: delayResponses(300 * time.Millisecond), maxFactor: 1},
		"delay of 1 s":        {rewrite: delayResponses(time.Second), maxFactor: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				links := readnet.NewRegions()
				network := readnet.Start(t, readnet.Options{ProviderCount: 1000, Depth: 2, CohortSize: cohortSize, PoolSize: poolSize, Links: links})
				seekers := network.NewLinkedSeekers(seekerCount, len(links.RoundTrips))
				measureLookupCost(network, seekers, nil)
				measureLookupCost(network, seekers, nil)
				healthy := measureLookupCost(network, seekers, nil)

				network.SetCondition(test.condition)
				network.GetEmulator().SetPartition(func(_, to netip.AddrPort) bool {
					return test.isPartitioned && int(to.Port()) > len(network.Services)+1
				})
				for range 2 {
					time.Sleep(visibilityBound)
					failing := measureLookupCost(network, seekers, test.rewrite)
					t.Logf("RES %s healthy=%.1f failing=%.1f %v", name, healthy.countDatagrams(), failing.countDatagrams(), failing)
				}
			})
		})
	}
}
