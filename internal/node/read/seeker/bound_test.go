package seeker_test

import (
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func requirePartial(t *testing.T, client *seeker.Seeker, topic record.TopicID, options seeker.SampleOptions) *seeker.Result {
	t.Helper()
	options.AllowPartial = true
	result, err := client.Sample(t.Context(), topic, options)
	if err != nil || result.Status != seeker.StatusPartial {
		t.Fatalf("result=%+v, err=%v, expected a partial result", result, err)
	}
	return result
}

// registerLeases registers providerCount providers. Every fifth has the longest lease, and the others have lease.
func registerLeases(network *readnet.Network, providerCount int, lease time.Duration) {
	for index := range providerCount {
		network.Register(index, map[bool]time.Duration{true: 10 * time.Minute, false: lease}[index%5 == 0], readnet.NewContent(index))
	}
}

func listLiveKeys(providers []seeker.Provider, timestamp int64) []record.PublicKey {
	return listKeys(slices.DeleteFunc(slices.Clone(providers), func(p seeker.Provider) bool { return !p.Record.IsLive(timestamp) }))
}

// Under one seed, a sample of a frozen snapshot only loses the members whose leases end.
func TestLongLeasesDoNotFillPartialSamples(t *testing.T) {
	for name, test := range map[string]struct {
		providerCount, depth int
		filter               sampling.Filter
	}{
		"unsplit": {20, 0, sampling.Filter{}}, "census": {60, 1, sampling.Filter{}}, "split": {150, 1, sampling.Filter{}},
		"filtered": {150, 1, sampling.Filter{MinCapacity: 50}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{Depth: test.depth}, func(t *testing.T, network *readnet.Network) {
				registerLeases(network, test.providerCount, time.Minute)
				time.Sleep(visibilityBound)
				network.SetCondition(readnet.Condition{IsStalled: true})
				time.Sleep(visibilityBound)
				client, options := network.NewSeeker(), seeker.SampleOptions{Count: 10, Seed: &sampling.Seed{3}, Filter: test.filter}
				early := requirePartial(t, client, network.Topic, options)
				time.Sleep(time.Minute)
				late := requirePartial(t, client, network.Topic, options)
				if expected := listLiveKeys(early.Providers, late.CheckedAt); len(early.Providers) != 10 || len(expected) == 0 || !slices.Equal(listKeys(late.Providers), expected) {
					t.Errorf("providerCount=%d, then %d, expected 10, then the %d with long leases", len(early.Providers), len(late.Providers), len(expected))
				}
				if !late.IsBounded || late.Coverage != 1 || late.SnapshotAge != time.Now().UnixMilli()-late.SnapshotTime {
					t.Errorf("isBounded=%t, coverage=%g, snapshotAge=%d ms", late.IsBounded, late.Coverage, late.SnapshotAge)
				}
			})
		})
	}
}

// The snapshot is complete at the call, and most of its leases end before the sample is resumed.
func TestLongLeasesDoNotFillResumedSamples(t *testing.T) {
	for name, depth := range map[string]int{"unsplit": 0, "census": 1} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{Depth: depth}, func(t *testing.T, network *readnet.Network) {
				registerLeases(network, 60, 30*time.Second)
				time.Sleep(12 * time.Second)
				network.SetCondition(readnet.Condition{IsStalled: true})
				client, options := network.NewSeeker(), seeker.SampleOptions{Count: 10, Seed: &sampling.Seed{1}}
				complete := requireSample(t, client, network.Topic, options, 10)
				network.Intercept(func(_ int, request, response []byte) []byte {
					if rpc.FetchRanks.Matches(request) {
						return nil
					}
					return response
				})
				lookup := requirePartial(t, client, network.Topic, options).Lookup
				network.Intercept(nil)
				time.Sleep(14 * time.Second)
				resumed, err := client.Resume(t.Context(), lookup)
				if err != nil {
					t.Fatal(err)
				}
				if expected := listLiveKeys(complete.Providers, resumed.CheckedAt); len(expected) == 10 || !slices.Equal(listKeys(resumed.Providers), expected) {
					t.Errorf("providerCount=%d, expected the %d with long leases", len(resumed.Providers), len(expected))
				}
			})
		})
	}
}

func TestPartialSampleShrinksWithItsCoverage(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 200, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{AreReportsMissing: true, ReportedPrefix: epoch.RootPrefix.Children()[1]})
		time.Sleep(visibilityBound)
		client := network.NewSeeker()
		for _, filter := range []sampling.Filter{{}, {MinCapacity: 20}} {
			result := requirePartial(t, client, network.Topic, seeker.SampleOptions{Count: 40, Filter: filter})
			if len(result.Providers) != 10 {
				t.Errorf("providerCount=%d, expected a quarter of count=40", len(result.Providers))
			}
			if result.IsBounded != filter.IsEmpty() || result.Coverage != 0.25 {
				t.Errorf("isBounded=%t, coverage=%g, expected isBounded=%t and coverage=0.25", result.IsBounded, result.Coverage, filter.IsEmpty())
			}
		}
	})
}

// The shard was empty when it stalled. Counting it would give its quarter of the draws to the other shards for ever.
func TestShardOlderThanTheLongestLeaseIsNotCovered(t *testing.T) {
	runOnNetwork(t, readnet.Options{Depth: 1, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{StalePrefix: epoch.RootPrefix.Children()[0]})
		time.Sleep(10 * time.Minute)
		registerLeases(network, 100, time.Minute)
		time.Sleep(visibilityBound)
		if result := requirePartial(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 40}); len(result.Providers) != 30 {
			t.Errorf("providerCount=%d, expected three quarters of count=40", len(result.Providers))
		}
	})
}

func TestIncompleteShardHasNoBound(t *testing.T) {
	runOnEachRoute(t, 30, func(t *testing.T, network *readnet.Network) {
		client, options := network.NewSeeker(), seeker.SampleOptions{Count: 10}
		if result := requireSample(t, client, network.Topic, options, 10); !result.IsBounded || result.Coverage != 1 {
			t.Errorf("complete result: isBounded=%t, coverage=%g", result.IsBounded, result.Coverage)
		}
		network.SetCondition(readnet.Condition{IsRecovering: true})
		time.Sleep(visibilityBound)
		if result := requirePartial(t, client, network.Topic, options); result.IsBounded || result.Coverage != 1 || len(result.Providers) != 10 {
			t.Errorf("isBounded=%t, coverage=%g, providerCount=%d, expected 10 providers without a bound", result.IsBounded, result.Coverage, len(result.Providers))
		}
	})
}

// 40 providers match in 16 shards. A liar that is the only match of the one listed shard has a chance of 1/16
// instead of 1/40 in a sample of one, and each further listed shard without a match adds 1/16.
func TestLiarsChoiceAmongSparseShardsHasNoBound(t *testing.T) {
	for name, test := range map[string]struct {
		providerCount int
		filter        sampling.Filter
	}{"small topic": {40, sampling.Filter{}}, "filter": {800, sampling.Filter{MinCapacity: 760}}} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: test.providerCount, Depth: 2, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
				network.SetCondition(readnet.Condition{AreReportsMissing: true, ReportedPrefix: epoch.RootPrefix.Children()[1].Children()[0]})
				time.Sleep(visibilityBound)
				if result := requirePartial(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 1, Filter: test.filter}); result.IsBounded {
					t.Errorf("isBounded=true for coverage=%g and population=%d", result.Coverage, result.Population)
				}
			})
		})
	}
}

func TestOnlyAnUnflaggedSettledGapIsBounded(t *testing.T) {
	runOnEachRoute(t, 30, func(t *testing.T, network *readnet.Network) {
		options := seeker.SampleOptions{Count: 10}
		for _, isFlagged := range []bool{false, true} {
			network.SetCondition(readnet.Condition{IsRecovering: true, IsGapSettled: true, IsFlagged: isFlagged})
			time.Sleep(2 * visibilityBound)
			result := requirePartial(t, network.NewSeeker(), network.Topic, options)
			if isFlagged && len(result.Shards) == 1 {
				continue // readnet flags only the entries of a manifest
			}
			if result.IsBounded == isFlagged || result.Coverage != 1 || len(result.Providers) != 10 {
				t.Errorf("isFlagged=%t: isBounded=%t, coverage=%g, providerCount=%d", isFlagged, result.IsBounded, result.Coverage, len(result.Providers))
			}
		}
	})
}
