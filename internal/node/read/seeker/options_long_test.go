//go:build long

package seeker_test

import (
	"flag"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

var (
	optionProviderCount = flag.Int("option-providers", 30_000, "population of TestOptionsOnALargeTopic")
	optionDepth         = flag.Int("option-depth", 2, "number of splits of that topic")
)

// The log has the cost of each option. The test asserts only that an impossible one ends without reading the topic.
func TestOptionsOnALargeTopic(t *testing.T) {
	long.Require(t)
	runOnNetwork(t, readnet.Options{Depth: *optionDepth, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		const operatorCount = 101
		registerWorkers(t, network, *optionProviderCount, operatorCount)
		var byteCount, callCount atomic.Int64
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.FetchRanks.Matches(request) || rpc.FetchTag.Matches(request) {
				byteCount.Add(int64(len(request) + len(response)))
				callCount.Add(1)
			}
			return response
		})
		client := network.NewSeeker()
		runSample := func(name string, options seeker.SampleOptions) (*seeker.Result, error) {
			time.Sleep(10 * time.Second) // refills the servers' allowance
			byteCount.Store(0)
			callCount.Store(0)
			startedAt := time.Now()
			result, err := client.Sample(t.Context(), network.Topic, options)
			t.Logf("%s: duration=%s, byteCount=%d, callCount=%d, err=%v", name, time.Since(startedAt), byteCount.Load(), callCount.Load(), err)
			return result, err
		}
		cases := listSampleOptions(50)
		cases["0 first"], cases["1 none"] = seeker.SampleOptions{Count: 50}, seeker.SampleOptions{Count: 50}
		cases["absent any_tag"] = seeker.SampleOptions{Count: 50, Filter: sampling.Filter{AnyTags: []string{"absent", "unused"}}}
		for _, name := range slices.Sorted(maps.Keys(cases)) {
			result, err := runSample(name, cases[name])
			requireComplete(t, result, err)
		}

		tooFewOperators := cases["max_per_operator"]
		tooFewOperators.Count, tooFewOperators.AllowPartial = 1_000, true
		result, err := runSample("too few operators", tooFewOperators)
		if err != nil || len(result.Faults) != 1 || result.Faults[0].Reason != seeker.ReasonRareMatches || len(result.Providers) != operatorCount {
			t.Errorf("err=%v, expected a partial result with reason=%s and one provider of each operator", err, seeker.ReasonRareMatches)
		}
		_, err = runSample("excessive cap", seeker.SampleOptions{Count: 50, Options: sampling.Options{WeightCap: 1 << 40}})
		if requireRefusal(t, err, seeker.ReasonRareMatches).Lookup == nil {
			t.Error("the refused sample cannot be resumed")
		}
	})
}
