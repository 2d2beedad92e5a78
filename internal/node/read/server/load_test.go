package server_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// newLimitedLinks gives each server a tenth of the default budget, so that few seekers overload it.
func newLimitedLinks() *readnet.Links {
	links := readnet.NewRegions()
	links.BandwidthBudget = 500_000
	return links
}

// measureGoodput offers lookupsPerSecond for duration, and returns the complete lookups per second.
func measureGoodput(network *readnet.Network, clients []readnet.LinkedSeeker, lookupsPerSecond int, duration time.Duration) func() float64 {
	var outcomes readnet.Outcomes
	for index := range lookupsPerSecond * int(duration.Seconds()) {
		outcomes.StartSample(network, clients[index%len(clients)])
		time.Sleep(time.Second / time.Duration(lookupsPerSecond))
	}
	return func() float64 {
		completeCount, _ := outcomes.CountComplete()
		return float64(completeCount) / duration.Seconds()
	}
}

// The budgets of the 8 replicas suffice for about 24 lookups per second.
func TestGoodputHoldsUnderOverloadAndRecoversAfterIt(t *testing.T) {
	long.Require(t)
	const capacity, normalRate = 24, 10
	for _, factor := range []int{2, 10} {
		t.Run(fmt.Sprintf("factor=%d", factor), func(t *testing.T) {
			runWithReplicas(t, readnet.Options{ProviderCount: 300, Depth: 1, PoolSize: 8, Links: newLimitedLinks()}, func(t *testing.T, network *readnet.Network) {
				clients := network.NewLinkedSeekers(2*capacity*factor, 4)
				burst := measureGoodput(network, clients, factor*capacity, 5*time.Second)
				overload := measureGoodput(network, clients, factor*capacity, 10*time.Second)
				transition := measureGoodput(network, clients, normalRate, 5*time.Second)
				recovery := measureGoodput(network, clients, normalRate, 5*time.Second)
				t.Logf("complete lookups per second: burst=%.0f, overload=%.0f, transition=%.0f, recovery=%.0f", burst(), overload(), transition(), recovery())
				if overload() < 0.8*capacity || recovery() < normalRate {
					t.Errorf("expected at least %.0f during the overload and %d after it", 0.8*capacity, normalRate)
				}
			})
		})
	}
}

func TestBusyServersOmitAnnouncedHeader(t *testing.T) {
	runWithReplicas(t, readnet.Options{ProviderCount: 300, Depth: 1, PoolSize: 1, Links: newLimitedLinks()}, func(t *testing.T, network *readnet.Network) {
		network.AnnounceEpoch(1, time.Minute)
		pin := &message.PinRequest{Topic: network.Topic, KnownGeneration: 1, KnownCohorts: []message.KnownCohort{{Generation: 1}}, Padding: new(message.HeaderQuery).EncodeAsPadding()}
		frame := rpc.Pin.EncodeRequest(rpc.NewClient(nil, network.Genesis.NetworkID()), pin)
		clients := network.NewLinkedSeekers(60, 4)
		for _, test := range []struct{ lookupsPerSecond, expected int }{{0, 1}, {20, 0}} {
			waitForLookups := measureGoodput(network, clients, test.lookupsPerSecond, 3*time.Second)
			response, err := rpc.Pin.DecodeResponse(network.ServeRequest(t.Context(), readnet.MemberCount, frame))
			waitForLookups()
			if err != nil {
				t.Fatal(err)
			}
			if len(response.Headers) != test.expected {
				t.Errorf("lookupsPerSecond=%d: headerCount=%d, expected %d", test.lookupsPerSecond, len(response.Headers), test.expected)
			}
		}
	})
}

// The seekers' own region has a quarter of the replicas, whose budgets cover half of the load.
func TestRegionWithFewReplicasSpillsOver(t *testing.T) {
	const lookupsPerSecond = 40
	runWithReplicas(t, readnet.Options{ProviderCount: 300, Depth: 1, Links: newLimitedLinks()}, func(t *testing.T, network *readnet.Network) {
		clients := network.NewLinkedSeekers(5*lookupsPerSecond, 1)
		defer measureGoodput(network, clients, lookupsPerSecond, 10*time.Second)() // lets the whole pool start
		var outcomes readnet.Outcomes
		for range 2 {
			outcomes.StartSamples(network, clients, 5*time.Second)
		}
		completeCount, err := outcomes.CountComplete()
		t.Logf("completeCount=%d, p50=%s, p99=%s of virtual time", completeCount, outcomes.ComputeQuantile(0.5), outcomes.ComputeQuantile(0.99))
		if outcomes.ComputeQuantile(0.95) > time.Second {
			t.Errorf("err=%v, expected p95 within 1 s", err)
		}
	})
}

// The servers' budgets cannot supply all seekers within one lookup timeout. Each program repeats a refused lookup after a second.
func TestSeekersThatStartAtOnceAreAllServed(t *testing.T) {
	const seekerCount, capacity = 500, 24
	runWithReplicas(t, readnet.Options{ProviderCount: 300, Depth: 1, PoolSize: 8, Links: newLimitedLinks()}, func(t *testing.T, network *readnet.Network) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*seekerCount/capacity*time.Second)
		defer cancel()
		var programs errgroup.Group
		startedAt := time.Now()
		for _, client := range network.NewLinkedSeekers(seekerCount, 4) {
			programs.Go(func() error {
				for {
					_, err := client.Sample(ctx, network.Topic, seeker.SampleOptions{Count: 50})
					if err == nil || request.Sleep(ctx, time.Second) != nil {
						return err
					}
				}
			})
		}
		if err := programs.Wait(); err != nil {
			t.Error(err)
		}
		t.Logf("duration=%s of virtual time", time.Since(startedAt))
	})
}
