package cohortnet_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/testnet"
)

const (
	hotTopic      = "transcode-av1"
	providerCount = 60
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startNode(t testing.TB, network *testnet.Network, mode cohortnet.Mode) *cohortnet.Node {
	t.Helper()
	genesis, err := cohortnet.LoadGenesis(network.GenesisPath())
	requireNoError(t, err)
	node, err := cohortnet.New(cohortnet.Config{Genesis: genesis, Mode: mode, DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0"})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, node.Close()) })
	return node
}

// startSplitTopic returns a network in which hotTopic has split, and a seek-only node that has seen that.
func startSplitTopic(t testing.TB, count, splitThreshold int) (*testnet.Network, *cohortnet.Node) {
	t.Helper()
	network := testnet.Start(t, testnet.Options{PeerCount: 10, AuthorityCount: 4, Parameters: func(p *epoch.Parameters) { p.SplitThreshold = splitThreshold }})
	network.AddProviders(hotTopic, count)
	node := startNode(t, network, cohortnet.ModeSeek)
	testnet.WaitUntil(t, testnet.Timeout, "the topic has split", func() bool {
		topic, err := node.DescribeTopic(t.Context(), hotTopic)
		return err == nil && topic.Status == cohortnet.StatusComplete && topic.Population == uint64(count) &&
			!slices.ContainsFunc(topic.Shards, func(shard cohortnet.Shard) bool { return shard.Count > uint64(splitThreshold) })
	})
	return network, node
}

func TestSplitTopic(t *testing.T) {
	t.Parallel()
	network, node := startSplitTopic(t, providerCount, 40)
	t.Run("Sample", func(t *testing.T) { checkSamples(t, node) })
	t.Run("Filter", func(t *testing.T) { checkFilter(t, node) })
	t.Run("ReusedFilter", func(t *testing.T) { checkReusedFilter(t, node) })
	t.Run("List", func(t *testing.T) { checkList(t, node) })
	t.Run("Lifecycle", func(t *testing.T) { checkLifecycle(t, network, node) })
	t.Run("Replica", func(t *testing.T) {
		replica, err := node.Replicate(testnet.NewContext(t), hotTopic)
		requireNoError(t, err)
		defer replica.Close()
		checkSamples(t, node)
	})
}

// checkSamples draws 20 samples. They miss one of the providers with probability 60 * (1/6)^20 = 2e-14.
func TestClosedNodeIsNotReady(t *testing.T) {
	node := startNode(t, testnet.Start(t, testnet.Options{}), cohortnet.ModeSeek)
	requireNoError(t, node.WaitReady(testnet.NewContext(t)))
	wasReady := node.Status().Ready
	requireNoError(t, node.Close())
	if status := node.Status(); !wasReady || status.Ready {
		t.Errorf("ready=%t before Close and %t after it, problem=%q", wasReady, status.Ready, status.Problem)
	}
	expectError(t, node.WaitReady(testnet.NewContext(t)), cohortnet.ErrClosed, "closed")
}

func TestCallerCanEraseItsIdentityKey(t *testing.T) {
	network := testnet.Start(t, testnet.Options{})
	_, key, _ := ed25519.GenerateKey(nil)
	node, err := cohortnet.New(cohortnet.Config{
		Genesis: network.Genesis, Mode: cohortnet.ModeProvide, DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", IdentityKey: key,
	})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, node.Close()) })
	expected := node.ID()
	clear(key)
	if node.ID() != expected {
		t.Fatalf("ID=%s, expected %s", node.ID(), expected)
	}
	_, err = node.Advertise(testnet.NewContext(t), hotTopic, cohortnet.Advertisement{})
	requireNoError(t, err)
}

func checkSamples(t *testing.T, node *cohortnet.Node) {
	isSeen := map[string]bool{}
	for range 20 {
		sample, err := node.Sample(t.Context(), hotTopic, cohortnet.SampleOptions{Count: 50})
		requireNoError(t, err)
		isDrawn, shardCounts := map[string]bool{}, map[string]float64{}
		for _, provider := range sample.Providers {
			if !ed25519.Verify(provider.PublicKey(), provider.SignedBytes(), provider.Signature()) || provider.ExpiresAt().Before(time.Now()) {
				t.Fatalf("provider=%s is forged or expired", provider.ID())
			}
			isDrawn[provider.ID()], isSeen[provider.ID()] = true, true
			shardCounts[provider.Shard()]++
		}
		if sample.Status != cohortnet.StatusComplete || len(isDrawn) != 50 {
			t.Fatalf("status=%s, distinctCount=%d", sample.Status, len(isDrawn))
		}
		for _, shard := range sample.Shards {
			if deviation := shardCounts[shard.Prefix] - 50*float64(shard.Count)/providerCount; deviation*deviation >= 1 {
				t.Fatalf("shard=%q deviates by %.2f providers from its share", shard.Prefix, deviation)
			}
		}
	}
	if len(isSeen) != providerCount {
		t.Fatalf("the samples covered %d of %d providers", len(isSeen), providerCount)
	}
}

func checkFilter(t *testing.T, node *cohortnet.Node) {
	filter := cohortnet.Filter{RequiredTags: []string{"even"}, ExcludedTags: []string{"odd"}, MinCapacity: 50}
	for expectedCount := 5; expectedCount > 0; expectedCount-- {
		sample, err := node.Sample(t.Context(), hotTopic, cohortnet.SampleOptions{Count: 50, Filter: filter})
		requireNoError(t, err)
		if len(sample.Providers) != expectedCount || sample.Providers[0].Capacity() < 50 || sample.Providers[0].Tags()[0] != "even" {
			t.Fatalf("providerCount=%d, expected %d matching providers", len(sample.Providers), expectedCount)
		}
		filter.ExcludedIDs = append(filter.ExcludedIDs, sample.Providers[0].ID())
	}
}

func checkReusedFilter(t *testing.T, node *cohortnet.Node) {
	tags := []string{"even"}
	events, err := node.Watch(testnet.NewContext(t), hotTopic, cohortnet.Filter{RequiredTags: tags})
	requireNoError(t, err)
	tags[0] = "absent"
	for event := range events {
		if event.Kind == cohortnet.EventSynchronized && event.Population == providerCount/2 {
			return
		}
	}
	t.Error("the watch followed a later change of its caller's slice")
}

func checkList(t *testing.T, node *cohortnet.Node) {
	var ids []string
	for options := (cohortnet.ListOptions{Limit: 7}); ; {
		page, err := node.List(t.Context(), hotTopic, options)
		requireNoError(t, err)
		for _, provider := range page.Providers {
			ids = append(ids, provider.ID())
		}
		if options.Cursor = page.NextCursor; options.Cursor == "" {
			break
		}
	}
	if slices.Sort(ids); len(ids) != providerCount || len(slices.Compact(ids)) != providerCount {
		t.Fatalf("listed %d providers, expected %d distinct ones", len(ids), providerCount)
	}
}

// checkLifecycle follows one endorsed provider from its advertisement to its withdrawal.
func checkLifecycle(t *testing.T, network *testnet.Network, seeker *cohortnet.Node) {
	const topic = "verify-proofs"
	ctx, provider := testnet.NewContext(t), startNode(t, network, cohortnet.ModeProvide)
	issuer, issuerKey, _ := ed25519.GenerateKey(nil)
	filter := cohortnet.Filter{Issuers: []ed25519.PublicKey{issuer}}
	events, err := seeker.Watch(ctx, topic, filter)
	requireNoError(t, err)
	endorsement, err := cohortnet.Endorse(network.Genesis, issuerKey, provider.ID(), time.Now().Add(time.Hour))
	requireNoError(t, err)

	receipt, err := provider.Advertise(ctx, topic, cohortnet.Advertisement{Payload: []byte("v2"), Endorsements: []cohortnet.Endorsement{endorsement}})
	if err != nil || 3*receipt.AckCount <= 2*receipt.CohortSize {
		t.Fatalf("receipt=%+v, err=%v", receipt, err)
	}
	waitForEvent(t, events, cohortnet.EventAdded, provider.ID())
	unreadEvents, err := seeker.Watch(ctx, topic, filter)
	requireNoError(t, err)
	requireNoError(t, seeker.WaitForProviders(ctx, topic, 1, filter))
	testnet.WaitUntil(t, testnet.Timeout, "the provider is found with its payload and external address", func() bool {
		found, err := seeker.FindProvider(ctx, topic, provider.ID())
		return err == nil && string(found.Payload()) == "v2" && strings.HasPrefix(found.Addresses()[0], "/ip4/127.0.0.1/udp/")
	})

	_, err = provider.Withdraw(ctx, topic)
	requireNoError(t, err)
	waitForEvent(t, events, cohortnet.EventRemoved, provider.ID())
	testnet.WaitUntil(t, testnet.Timeout, "the provider is proven absent", func() bool {
		_, err := seeker.FindProvider(ctx, topic, provider.ID())
		return errors.Is(err, cohortnet.ErrNotFound)
	})
	if event := <-unreadEvents; event.Population != 0 {
		t.Errorf("a receiver that starts reading after the withdrawal gets kind=%s, population=%d", event.Kind, event.Population)
	}
}

func waitForEvent(t *testing.T, events <-chan cohortnet.Event, kind cohortnet.EventKind, providerID string) {
	t.Helper()
	for event := range events {
		if event.Kind == kind && event.Provider.ID() == providerID {
			return
		}
	}
	t.Fatalf("the watch ended without an event of kind=%s", kind)
}

func BenchmarkSampleFromLocalReplica(b *testing.B) {
	_, node := startSplitTopic(b, 250, 40)
	replica, err := node.Replicate(testnet.NewContext(b), hotTopic)
	requireNoError(b, err)
	defer replica.Close()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := node.Sample(b.Context(), hotTopic, cohortnet.SampleOptions{Count: 50}); err != nil {
			b.Fatal(err)
		}
	}
}
