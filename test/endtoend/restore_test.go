package endtoend

import (
	"fmt"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet"
)

const (
	restorePeerCount = 4
	restoreLifetime  = 24 * time.Second
	restoreLease     = 20 * time.Second
)

// startRestorableNetwork returns a network whose peers all advertise, and a function that takes its
// stopped authorities back by at least three generations.
func startRestorableNetwork(t *testing.T) (_ *testnet.Network, restore func()) {
	n := testnet.Start(t, testnet.Options{PeerCount: restorePeerCount, Parameters: func(p *epoch.Parameters) {
		p.CohortSize, p.CohortCount, p.EpochDuration, p.CheckInInterval = restorePeerCount, 1, 8_000, 2_000
		p.HeaderLifetime, p.DefaultLease, p.MaxLease = restoreLifetime.Milliseconds(), restoreLease.Milliseconds(), restoreLease.Milliseconds()
	}})
	n.StopAuthorities()
	restore, generation := n.BackUpAuthorities(), n.Peers[0].Resolver().GetLatestGeneration()
	n.StartAuthorities()
	for _, p := range n.Peers {
		advertiseTopic(t, p, restoreLease)
	}
	testnet.WaitUntil(t, testnet.Timeout, "the backup is old", func() bool { return n.Peers[0].Resolver().GetLatestGeneration() > generation+3 })
	return n, restore
}

// requireRestart returns once every observer has a complete sample from a generation after lastGeneration. It
// fails on a complete sample without all providers from a generation after trustedGeneration.
func requireRestart(t *testing.T, observers []*node.Peer, trustedGeneration, lastGeneration uint64) {
	t.Helper()
	start := time.Now()
	var outcome string
	defer func() { t.Logf("after %v: %s", time.Since(start), outcome) }()
	testnet.WaitUntil(t, restoreLifetime+restoreLease+testnet.Timeout, "all samples are complete again", func() bool {
		recoveredCount := 0
		for _, observer := range observers {
			result, err := observer.Seeker().Sample(t.Context(), topicID, seeker.SampleOptions{Count: restorePeerCount})
			if outcome = fmt.Sprintf("generation=%d, err=%v", observer.Resolver().GetLatestGeneration(), err); err != nil {
				continue
			}
			generation := result.Generation
			if generation > trustedGeneration && len(result.Providers) < restorePeerCount {
				t.Fatalf("a complete sample of generation=%d has providerCount=%d, expected %d", generation, len(result.Providers), restorePeerCount)
			}
			if generation > lastGeneration+1 {
				recoveredCount++
			}
		}
		return recoveredCount == len(observers)
	})
}

func TestNetworkRecoversAfterAllAuthoritiesAreRestored(t *testing.T) {
	long.Require(t)
	t.Parallel()
	n, restore := startRestorableNetwork(t)
	n.StopAuthorities()
	restore()
	// A second history would also restore complete samples, once it is longer. Only a barrier skips generations.
	hasSkipped := make(chan struct{})
	go func(headers *resolver.Resolver, previous uint64) {
		for request.Sleep(t.Context(), 100*time.Millisecond) == nil {
			generation := headers.GetLatestGeneration()
			if generation > previous+2 {
				close(hasSkipped)
				return
			}
			previous = generation
		}
	}(n.Peers[0].Resolver(), n.Peers[0].Resolver().GetLatestGeneration())
	n.StartAuthorities()
	requireRestart(t, []*node.Peer{n.Peers[0], n.AddSeeker()}, 0, n.Peers[0].Resolver().GetLatestGeneration())
	select {
	case <-hasSkipped:
	case <-time.After(time.Second):
		t.Error("the samples are complete, but no header skipped the generations of the lost history")
	}
}

// No peer can show the later history before the restored authorities have started a second one.
func TestTwoHistoriesBecomeOneWhenTheirPeersMeet(t *testing.T) {
	long.Require(t)
	t.Parallel()
	n, restore := startRestorableNetwork(t)
	n.StopAuthorities()
	lastGeneration := n.Peers[0].Resolver().GetLatestGeneration()
	for _, p := range n.Peers {
		requireNoError(t, p.Close())
	}
	restore()
	n.StartAuthorities()
	newcomer := n.AddPeer(nil)
	for range restorePeerCount - 1 {
		n.AddPeer(nil)
	}
	// The second history overtakes the first, so no generation that a peer states reveals the first.
	testnet.WaitUntil(t, testnet.Timeout, "the second history is longer", func() bool { return newcomer.Resolver().GetLatestGeneration() > lastGeneration })
	for index := range n.Peers {
		n.RestartPeer(index)
	}
	secondGeneration := newcomer.Resolver().GetLatestGeneration()
	testnet.WaitUntil(t, testnet.Timeout, "a header follows both histories", func() bool {
		generation := newcomer.Resolver().GetLatestGeneration()
		hasSkipped := generation > secondGeneration+2
		if !hasSkipped {
			secondGeneration = generation
		}
		return hasSkipped
	})
	requireRestart(t, []*node.Peer{n.Peers[0], newcomer}, secondGeneration, secondGeneration)
}

func TestCohortServesItsProvidersUntilABarrierSealsIt(t *testing.T) {
	parameters := newOutageParameters()
	runVirtualTest(t, parameters, restorePeerCount, func(t *testing.T, n *virtualNetwork) {
		lead := 2 * time.Duration(parameters.DefaultLease) * time.Millisecond
		n.AnnounceBarrier(lead, listIndexes(restorePeerCount, 2*restorePeerCount))
		time.Sleep(time.Second) // the members receive it
		for _, p := range n.providers {
			requireNoError(t, p.Resolver().Refresh(t.Context()))
		}
		activatesAt := time.UnixMilli(n.providers[0].Resolver().GetLatestHeader().ActivatesAt)
		_, err := n.providers[0].Advertise(testnet.NewContext(t), "another-topic", provider.Advertisement{})
		requireNoError(t, err)
		if failedAfter := n.observeListings(time.Until(activatesAt) - headerLead); failedAfter > 0 {
			t.Errorf("a listing failed after %v, before the barrier", failedAfter)
		}
		n.observeListings(2 * headerLead)
		if stats := n.Peers[0].Status().Cohorts; stats.SealedSeatCount != 1 {
			t.Errorf("status=%+v, expected a sealed seat", stats)
		}
	})
}
