package seeker_test

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The topic has 1.3 MB, which takes over 40 s at 256 kbit/s. Ten providers renew per second.
func TestSlowDownloadOutlastsItsSnapshots(t *testing.T) {
	const providerCount = 1_000
	operations := map[string]func(context.Context, *seeker.Seeker, record.TopicID) error{
		"watch": func(ctx context.Context, client *seeker.Seeker, topic record.TopicID) error {
			return client.WaitForProviders(ctx, topic, providerCount, sampling.Filter{})
		},
		"download": func(ctx context.Context, client *seeker.Seeker, topic record.TopicID) error {
			_, err := client.Download(ctx, topic)
			return err
		},
	}
	for name, operation := range operations {
		for _, depth := range []int{0, 2} {
			t.Run(fmt.Sprintf("%s/depth=%d", name, depth), func(t *testing.T) {
				links := &readnet.Links{RoundTrips: [][]time.Duration{{20 * time.Millisecond}}, Jitter: time.Millisecond}
				runOnNetwork(t, readnet.Options{Depth: depth, Links: links, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
					content := record.Content{Tags: slices.Repeat([]string{fmt.Sprintf("%064d", 0)}, record.MaxTagCount)}
					for index := range providerCount {
						network.Register(index, 5*time.Minute, content)
					}
					time.Sleep(5 * time.Second)
					go func() {
						for index := 0; request.Sleep(t.Context(), 100*time.Millisecond) == nil; index++ {
							network.Register(index%providerCount, 5*time.Minute, content)
						}
					}()
					client := network.NewLinkedSeeker(0, netem.AccessLink{UplinkBitsPerSecond: 256e3, DownlinkBitsPerSecond: 256e3})
					ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
					defer cancel()
					startedAt := time.Now()
					if err := operation(ctx, client.Seeker, network.Topic); err != nil {
						t.Fatal(err)
					}
					t.Logf("duration=%s, byteCount=%d", time.Since(startedAt), readnet.CountBytes(client))
				})
			})
		}
	}
}

func TestSlowDownloadOutlastsAChangeOfAllRecords(t *testing.T) {
	for _, depth := range []int{0, 2} {
		for _, changeDelay := range []time.Duration{11 * time.Second, 17 * time.Second} {
			t.Run(fmt.Sprintf("depth=%d/changeDelay=%s", depth, changeDelay), func(t *testing.T) {
				duration, err := downloadDuringChanges(t, depth, changeDelay, 1, 0)
				if err != nil {
					t.Fatal(err)
				}
				t.Logf("duration=%s", duration)
			})
		}
	}
}

func TestSlowDownloadOutlastsTheGrowthOfItsTopic(t *testing.T) {
	for _, depth := range []int{0, 2} {
		t.Run(fmt.Sprintf("depth=%d", depth), func(t *testing.T) {
			duration, err := downloadDuringChanges(t, depth, 5*time.Second, 1, 380)
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("duration=%s", duration)
		})
	}
}

func TestDownloadOfATopicThatChangesFasterThanTheLinkIsRefused(t *testing.T) {
	duration, err := downloadDuringChanges(t, 0, 5*time.Second, 1_000, 0)
	t.Logf("duration=%s", duration)
	if _ = requireRefusal(t, err, seeker.ReasonUnavailable); duration > 4*time.Minute {
		t.Errorf("the refusal took %s", duration)
	}
}

// downloadDuringChanges downloads 0.55 MB at 256 kbit/s, which takes about 20 s, while all records
// change changeCount times, and addedCount providers join each time.
func downloadDuringChanges(t *testing.T, depth int, changeInterval time.Duration, changeCount, addedCount int) (duration time.Duration, err error) {
	const providerCount = 420
	links := &readnet.Links{RoundTrips: [][]time.Duration{{20 * time.Millisecond}}, Jitter: time.Millisecond}
	runOnNetwork(t, readnet.Options{Depth: depth, Links: links, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		registerAll := func(changeIndex int) {
			for index := range providerCount + changeIndex*addedCount {
				network.Register(index, 5*time.Minute, record.Content{Capacity: uint64(changeIndex), Tags: slices.Repeat([]string{fmt.Sprintf("%064d", 0)}, record.MaxTagCount)})
			}
		}
		registerAll(0)
		time.Sleep(5 * time.Second)
		go func() {
			for index := 1; index <= changeCount && request.Sleep(t.Context(), changeInterval) == nil; index++ {
				registerAll(index)
			}
		}()
		client := network.NewLinkedSeeker(0, netem.AccessLink{UplinkBitsPerSecond: 256e3, DownlinkBitsPerSecond: 256e3})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		startedAt := time.Now()
		_, err = client.Download(ctx, network.Topic)
		duration = time.Since(startedAt)
	})
	return duration, err
}

func TestDownloadWithoutProgressIsRefused(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 10}, func(t *testing.T, network *readnet.Network) {
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.FetchShardDelta.Matches(request) {
				return nil
			}
			return response
		})
		startedAt := time.Now()
		_, err := network.NewSeeker().Download(t.Context(), network.Topic)
		if _ = requireRefusal(t, err, seeker.ReasonUnavailable); time.Since(startedAt) > 2*fetch.MaxTimeout+time.Second {
			t.Errorf("the refusal took %s", time.Since(startedAt))
		}
	})
}

func TestDownloadIsRefusedWhileOnlyOtherShardsGrow(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 20, Depth: 1, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		network.Intercept(func(_ int, request, response []byte) []byte {
			if delta, err := rpc.FetchShardDelta.DecodeRequest(request); err == nil && delta.Shard.Prefix == epoch.RootPrefix.Children()[0] {
				return nil
			}
			return response
		})
		go func() {
			for index := 20; request.Sleep(t.Context(), time.Second) == nil; index++ {
				network.Register(index, 5*time.Minute, record.Content{})
			}
		}()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		startedAt := time.Now()
		_, err := network.NewSeeker().Download(ctx, network.Topic)
		if _ = requireRefusal(t, err, seeker.ReasonUnavailable); time.Since(startedAt) > 5*fetch.MaxTimeout+time.Second {
			t.Errorf("the refusal took %s", time.Since(startedAt))
		}
	})
}

func TestWatchFindsTheCohortThatReplacedAllItsServers(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 1}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		events := startWatch(t, client, network.Topic, 1)
		former := client.Fetcher().Config().Resolver.FindCachedCohort(requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 1}, 1).Pin.GetCohortID())
		network.Intercept(func(peerIndex int, _, response []byte) []byte {
			if slices.ContainsFunc(former.Members, func(member epoch.Member) bool { return member.Address == memnet.GetAddress(peerIndex) }) {
				return nil
			}
			return response
		})
		network.AdvanceEpoch(0)
		network.Register(1, 5*time.Minute, record.Content{})
		requireEvent(t, events, seeker.EventStale, 1)
		requireEvent(t, events, seeker.EventAdded, 2)
		requireEvent(t, events, seeker.EventSynchronized, 2)
	})
}

func TestFalseReplicasInANetworkWithoutAnyOnlyDelaySamples(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 40, Depth: 1, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		const firstLiar, secondLiar = 0, readnet.CohortSize
		network.Intercept(func(peerIndex int, request, frame []byte) []byte {
			if rpc.FetchRanks.Matches(request) && (peerIndex == firstLiar || peerIndex == secondLiar) {
				return rpc.EncodeError(rpc.ErrOverloaded)
			}
			response, err := rpc.Pin.DecodeResponse(frame)
			if err != nil || !rpc.Pin.Matches(request) {
				return frame
			}
			response.Referrals.Replicas = []netip.AddrPort{memnet.GetAddress(firstLiar), memnet.GetAddress(secondLiar)}
			response.Referrals.ReplicaCount = 2
			return rpc.Pin.EncodeResponse(response)
		})
		client := network.NewSeeker()
		for range 5 {
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
			time.Sleep(5 * time.Second)
		}
	})
}

func TestPartialListingContinuesBehindAnUnavailableShard(t *testing.T) {
	const providerCount = 60
	for name, healthyPageCount := range map[string]int{"whole shard": 0, "cursor in the shard": 1} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: providerCount, Depth: 1, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
				client, options := network.NewSeeker(), seeker.ListOptions{Limit: 4, AllowPartial: true}
				unavailable, listedCount, lastPage := epoch.RootPrefix.Children()[0], 0, &seeker.Result{}
				for pageIndex := 0; pageIndex == 0 || options.Cursor != ""; pageIndex++ {
					if pageIndex == healthyPageCount {
						network.Intercept(withholdShard(unavailable))
					}
					var err error
					if lastPage, err = client.List(t.Context(), network.Topic, options); err != nil {
						t.Fatal(err)
					}
					if isPartial := lastPage.Status == seeker.StatusPartial; isPartial != (pageIndex == healthyPageCount) || isPartial && lastPage.Faults[0].Prefix != unavailable {
						t.Fatalf("page=%d has faults=%v", pageIndex, lastPage.Faults)
					}
					listedCount, options.Cursor = listedCount+len(lastPage.Providers), lastPage.NextCursor
				}
				if expected := providerCount - int(lastPage.Shards[0].Count) + healthyPageCount*options.Limit; listedCount != expected {
					t.Errorf("listedCount=%d, expected %d", listedCount, expected)
				}
			})
		})
	}
}

func withholdShard(prefix epoch.Prefix) readnet.Rewrite {
	return func(_ int, request, response []byte) []byte {
		if ranks, err := rpc.FetchRanks.DecodeRequest(request); err == nil && ranks.Shards[0].Prefix == prefix {
			return nil
		}
		if key, err := rpc.FetchKey.DecodeRequest(request); err == nil && key.Shard.Prefix == prefix {
			return nil
		}
		return response
	}
}
