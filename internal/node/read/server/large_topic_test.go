//go:build long

package server_test

import (
	"flag"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

var isLargeTopicStriped = flag.Bool("large.striped", false, "give the topics of TestSampleOfLargeTopicStaysSmall their default stripes")

// sampleCost is the mean of returning seekers' samples, in both directions and with parity, probes and hedges.
type sampleCost struct{ byteCount, datagramCount int }

// startLargeTopic returns a topic of full-size cohorts whose servers are 80 ms from every seeker. At that
// distance a seeker asks three of them for the snapshot.
func startLargeTopic(t *testing.T, providerCount, depth int) *readnet.TopicNetwork {
	var stripeDepth uint8
	if *isLargeTopicStriped {
		stripeDepth = epoch.ComputeStripeDepth(providerCount, epoch.DefaultStripeCapacity, 0)
	}
	network := readnet.StartTopics(t, readnet.TopicOptions{
		ProviderCounts: []int{providerCount}, Depth: depth, StripeDepth: stripeDepth, PeerCount: 200, CohortCount: 4, CohortSize: 160, PoolSize: 8, MaxListLength: 8,
		IsLiar: func(int) bool { return false }, ProtocolVersion: epoch.Version4,
		Links: &readnet.Links{RoundTrips: [][]time.Duration{{80 * time.Millisecond}}, Loss: 0.002},
	})
	hasReplicas := func() bool {
		readyCount := 0
		for _, service := range network.Services {
			if age, isReady := service.GetReplicaAge(network.Topics[0]); isReady && age < 3*time.Second {
				readyCount++
			}
		}
		return depth == 0 || readyCount >= 4<<stripeDepth
	}
	startedAt := time.Now()
	for ; !hasReplicas(); time.Sleep(time.Second) {
		if time.Since(startedAt) > time.Minute {
			t.Fatal("the replicas have not started")
		}
	}
	t.Logf("stripeCount=%d: the replicas are ready within %s", 1<<stripeDepth, 15*time.Second+time.Since(startedAt))
	return network
}

func measureSampleCost(t *testing.T, network *readnet.TopicNetwork) (cost sampleCost) {
	const seekerCount, warmupCount, measuredCount, interval = 8, 2, 5, 2 * time.Second
	var clients []readnet.LinkedSeeker
	for range seekerCount {
		clients = append(clients, network.NewLinkedSeeker(0, netem.AccessLink{UplinkBitsPerSecond: 10e6, DownlinkBitsPerSecond: 50e6}))
	}
	runRounds := func(roundCount int) (total sampleCost) {
		for index := range roundCount * seekerCount {
			startedAt := time.Now()
			if result, err := clients[index%seekerCount].Sample(t.Context(), network.Topics[0], seeker.SampleOptions{Count: 50}); err != nil || len(result.Providers) != 50 {
				t.Fatalf("sample=%d: err=%v", index, err)
			}
			time.Sleep(interval/seekerCount - time.Since(startedAt)) // No pin is reused.
		}
		time.Sleep(interval / seekerCount)
		for _, client := range clients {
			statistics := client.GetStatistics()
			total.byteCount += int(statistics.SentBytes + statistics.ReceivedBytes)
			total.datagramCount += int(statistics.SentDatagrams + statistics.ReceivedDatagrams)
		}
		return total
	}
	before := runRounds(warmupCount)
	after := runRounds(measuredCount)
	return sampleCost{(after.byteCount - before.byteCount) / seekerCount / measuredCount, (after.datagramCount - before.datagramCount) / seekerCount / measuredCount}
}

func TestSampleOfLargeTopicStaysSmall(t *testing.T) {
	for _, test := range []struct{ providerCount, depth, maxByteCount int }{{2_000, 0, 55_000}, {30_000, 2, 55_000}, {250_000, 3, 55_000}, {500_000, 4, 65_000}} {
		t.Run(fmt.Sprintf("providerCount=%d", test.providerCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startLargeTopic(t, test.providerCount, test.depth)
				cost := measureSampleCost(t, network)
				if t.Logf("byteCount=%d, datagramCount=%d", cost.byteCount, cost.datagramCount); cost.byteCount > test.maxByteCount {
					t.Errorf("expected at most %d bytes", test.maxByteCount)
				}
			})
		})
	}
}
