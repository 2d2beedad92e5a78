package seeker_test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"gonum.org/v1/gonum/mathext"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

var fairnessSampleCount = flag.Int("fairness-samples", 300, "number of samples for each case of TestSamplesAreUniformOverTheMatches")

// drawTally counts the draws of the eligible providers, by shard.
type drawTally struct {
	shards                     map[epoch.Prefix]*shardTally
	sampleCount, providerCount float64
}

type shardTally struct {
	drawCounts map[record.PublicKey]float64
	// variance is that of one provider's draw count, given the number of the shard's providers in each sample.
	variance float64
	// The sums, over samples, of the shard's providers beyond its share, and of the squares.
	excessSum, excessSquareSum float64
}

func newDrawTally(topic record.TopicID, depth int, eligible []record.PublicKey) *drawTally {
	tally := &drawTally{shards: map[epoch.Prefix]*shardTally{}, providerCount: float64(len(eligible))}
	for _, key := range eligible {
		prefix := epoch.GetPrefix(epoch.ComputePosition(topic, key), depth)
		if tally.shards[prefix] == nil {
			tally.shards[prefix] = &shardTally{drawCounts: map[record.PublicKey]float64{}}
		}
		tally.shards[prefix].drawCounts[key] = 0
	}
	return tally
}

func (d *drawTally) addSample(t *testing.T, keys []record.PublicKey) {
	d.sampleCount++
	ineligibleCount := len(keys)
	for _, shard := range d.shards {
		drawCount, size := 0.0, float64(len(shard.drawCounts))
		for _, key := range keys {
			if _, isEligible := shard.drawCounts[key]; isEligible {
				shard.drawCounts[key]++
				drawCount++
				ineligibleCount--
			}
		}
		excess := drawCount - float64(len(keys))*size/d.providerCount
		shard.variance += drawCount / size * (1 - drawCount/size)
		shard.excessSum, shard.excessSquareSum = shard.excessSum+excess, shard.excessSquareSum+excess*excess
	}
	if ineligibleCount > 0 {
		t.Fatalf("ineligibleCount=%d, expected only matching providers", ineligibleCount)
	}
}

// computeStatistics returns the two-sided p-value of uniformity within shards, and the largest z-score of a shard's share.
//
// Given its number of providers in each sample, a shard of m providers is sampled without replacement, with or without
// strata. Its squared z-scores, times (m-1)/m, then add up to a chi-square variable with m-1 degrees of freedom.
func (d *drawTally) computeStatistics() (pValue, maxShareZScore float64) {
	var chiSquare, degreeCount float64
	for _, shard := range d.shards {
		if shard.excessSquareSum > 0 {
			maxShareZScore = max(maxShareZScore, math.Abs(shard.excessSum)/math.Sqrt(shard.excessSquareSum))
		}
		if shard.variance == 0 {
			continue
		}
		size, total := float64(len(shard.drawCounts)), 0.0
		for count := range maps.Values(shard.drawCounts) {
			total += count
		}
		for count := range maps.Values(shard.drawCounts) {
			chiSquare += (count - total/size) * (count - total/size) / shard.variance * (size - 1) / size
		}
		degreeCount += size - 1
	}
	return 2 * min(mathext.GammaIncReg(degreeCount/2, chiSquare/2), mathext.GammaIncRegComp(degreeCount/2, chiSquare/2)), maxShareZScore
}

// checkUniformity rejects a fair sampler for about one set of seeds in 400,000.
func (d *drawTally) checkUniformity(t *testing.T, name string) error {
	const minPValue, zScoreLimit = 1e-6, 5.3
	pValue, maxShareZScore := d.computeStatistics()
	summary := fmt.Sprintf("%s: sampleCount=%.0f, providerCount=%.0f, pValue=%.3g, maxShareZScore=%.2f", name, d.sampleCount, d.providerCount, pValue, maxShareZScore)
	if t.Log(summary); pValue > minPValue && maxShareZScore < zScoreLimit {
		return nil
	}
	return errors.New(summary)
}

func deriveSeed(label string, index int) *sampling.Seed {
	return new(sampling.Seed(sha256.Sum256(fmt.Append(nil, label, index))))
}

// The servers have applied changes of all tags, withdrawals and expirations since they loaded the topic.
func TestSamplesAreUniformOverTheMatches(t *testing.T) {
	const sampleSize, lease = 10, time.Hour
	for name, test := range map[string]struct {
		providerCount, depth int
		route                string
		isLocal              bool
	}{
		"one shard":         {providerCount: 200, route: fetch.RouteReplica},
		"small split topic": {providerCount: 100, depth: 1, route: fetch.RouteDirect},
		"replicas":          {providerCount: 200, depth: 2, route: fetch.RouteReplica},
		"local replica":     {providerCount: 200, depth: 2, route: fetch.RouteReplica, isLocal: true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{Depth: test.depth, Lookup: seeker.Options{Route: test.route}}, func(t *testing.T, network *readnet.Network) {
				client, issuerKey := network.NewSeeker(), fixture.DeriveKey("issuer", 0)
				if test.isLocal {
					defer client.Follow(network.Topic).Close()
				}
				var excluded []record.PublicKey
				for index := range test.providerCount + 20 {
					network.Register(index, lease, record.Content{Tags: []string{fmt.Sprint("tag-", (index+1)%3)}})
					if index%2 == 0 {
						excluded = append(excluded, readnet.GetProviderKey(index))
					}
				}
				time.Sleep(visibilityBound)
				requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 1, Filter: sampling.Filter{RequiredTags: []string{"tag-0"}}}, 1)
				for index := range test.providerCount {
					content := record.Content{Tags: []string{fmt.Sprint("tag-", index%3)}, Capacity: uint64(index % 5)}
					if index%4 != 0 {
						expiresAt := time.Now().Add(lease).UnixMilli()
						content.Endorsements = []record.Endorsement{record.Endorse(issuerKey, network.Genesis.NetworkID(), readnet.GetProviderKey(index), expiresAt)}
					}
					network.Register(index, lease, content)
				}
				for index := range 10 {
					network.Register(test.providerCount+index, 0, record.Content{})
					network.Register(test.providerCount+10+index, shortLease, record.Content{Tags: []string{"tag-0"}})
				}
				time.Sleep(shortLease + visibilityBound)

				for _, condition := range []struct {
					name    string
					filter  sampling.Filter
					isMatch func(index int) bool
				}{
					{"no filter", sampling.Filter{}, func(int) bool { return true }},
					{"required tag", sampling.Filter{RequiredTags: []string{"tag-0"}}, func(index int) bool { return index%3 == 0 }},
					{"excluded tag and capacity", sampling.Filter{ExcludedTags: []string{"tag-0"}, MinCapacity: 2}, func(index int) bool { return index%3 != 0 && index%5 >= 2 }},
					{"excluded IDs", sampling.Filter{ExcludedProviders: excluded}, func(index int) bool { return index%2 != 0 }},
					{"issuer", sampling.Filter{Issuers: []record.PublicKey{record.GetPublicKey(issuerKey)}}, func(index int) bool { return index%4 != 0 }},
				} {
					var eligible []record.PublicKey
					for index := range test.providerCount {
						if condition.isMatch(index) {
							eligible = append(eligible, readnet.GetProviderKey(index))
						}
					}
					tally := newDrawTally(network.Topic, test.depth, eligible)
					for index := range *fairnessSampleCount {
						result, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: sampleSize, Filter: condition.filter, Seed: deriveSeed(name+condition.name, index)})
						if err != nil || len(result.Providers) != sampleSize {
							t.Fatalf("%s: err=%v, expected %d providers", condition.name, err, sampleSize)
						}
						tally.addSample(t, listKeys(result.Providers))
					}
					if err := tally.checkUniformity(t, condition.name); err != nil {
						t.Error(err)
					}
				}
			})
		})
	}
}

// One of 12 providers stops renewing, and its lease ends between each sample and its resumption.
func TestResumedSamplesAreUniformAfterALeaseEnded(t *testing.T) {
	const providerCount, sampleSize, sampleCount = 11, 4, 400
	for _, depth := range []int{0, 1} {
		t.Run(fmt.Sprint("depth=", depth), func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: providerCount, Depth: depth}, func(t *testing.T, network *readnet.Network) {
				const lease = 30 * time.Second
				network.Register(providerCount, lease, record.Content{})
				time.Sleep(lease - 14*time.Second)
				network.Intercept(func(_ int, request, response []byte) []byte {
					if rpc.FetchRanks.Matches(request) {
						return nil
					}
					return response
				})
				client := network.NewSeeker()
				refusals := make([]error, sampleCount)
				var group sync.WaitGroup
				for index := range refusals {
					group.Go(func() {
						_, refusals[index] = client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: sampleSize, Seed: deriveSeed("resume", index)})
					})
				}
				group.Wait()
				network.Intercept(nil)
				time.Sleep(9 * time.Second)

				var eligible []record.PublicKey
				for index := range providerCount {
					eligible = append(eligible, readnet.GetProviderKey(index))
				}
				results := make([]*seeker.Result, sampleCount)
				for index, refusal := range refusals {
					lookup := requireRefusal(t, refusal, seeker.ReasonUnavailable).Lookup
					group.Go(func() { results[index], _ = client.Resume(t.Context(), lookup) })
				}
				group.Wait()
				tally := newDrawTally(network.Topic, depth, eligible)
				for _, result := range slices.DeleteFunc(results, func(result *seeker.Result) bool { return result == nil }) {
					tally.addSample(t, listKeys(result.Providers))
				}
				if tally.sampleCount < sampleCount/2 {
					t.Fatalf("completeCount=%.0f of sampleCount=%d, expected about two thirds", tally.sampleCount, sampleCount)
				}
				if err := tally.checkUniformity(t, "resumed samples"); depth > 0 {
					knownissue.Report(t, "N140", err)
				} else if err != nil {
					t.Error(err)
				}
			})
		})
	}
}
