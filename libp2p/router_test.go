package cohortp2p

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/discovery"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/routing"
	routingdiscovery "github.com/libp2p/go-libp2p/p2p/discovery/routing"
	"github.com/libp2p/go-libp2p/p2p/discovery/util"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"golang.org/x/sync/errgroup"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/frontend/cidtopic"
	"example.com/cohortnet/internal/testing/testnet"
)

const lease = 30 * time.Second

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startHost(t *testing.T, options ...libp2p.Option) host.Host {
	started := must(libp2p.New(append(options, libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))...))
	t.Cleanup(func() { requireNoError(t, started.Close()) })
	return started
}

func startRouter(t *testing.T, network *testnet.Network) *Router {
	router := must(New(startHost(t), cohortnet.Config{
		Genesis: network.Genesis, Mode: cohortnet.ModeProvide, DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0",
	}))
	t.Cleanup(func() { requireNoError(t, router.Close()) })
	return router
}

// waitForPeers waits up to one lease for a complete lookup that returns exactly the expected hosts.
func waitForPeers(t *testing.T, discoverer discovery.Discoverer, namespace string, expected ...*Router) {
	t.Helper()
	testnet.WaitUntil(t, lease, "the expected peers in "+namespace, func() bool {
		found, err := util.FindPeers(t.Context(), discoverer, namespace)
		return err == nil && slices.EqualFunc(found, expected, func(info peer.AddrInfo, router *Router) bool {
			return info.ID == router.host.ID() &&
				slices.EqualFunc(multiaddr.Unique(info.Addrs), multiaddr.Unique(router.host.Addrs()), multiaddr.Multiaddr.Equal)
		})
	})
}

func TestRouter(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Parameters: func(p *epoch.Parameters) { p.DefaultLease = lease.Milliseconds() }})
	for name, test := range map[string]func(t *testing.T, provider, seeker *Router){
		"GossipSubExchangesAMessage":    testGossipSub,
		"NamespacesMatchTheirCIDs":      testNamespacesMatchCIDs,
		"CanceledWriteChangesNothing":   testCanceledWrite,
		"OtherHashFunctions":            testOtherHashFunctions,
		"UnrepeatedAdvertisementEnds":   testAdvertisementEnds,
		"LongerLifetimeRemains":         testLongerLifetimeRemains,
		"AddressChangeIsPublished":      testAddressChange,
		"FailedCallHidesNoChange":       testAddressChangeAfterFailedCall,
		"RegistrationByNameIsKept":      testRegistrationByName,
		"PublicNetworkOmitsPrivateAddr": testPrivateAddresses,
	} {
		provider, seeker := startRouter(t, network), startRouter(t, network)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, provider, seeker)
		})
	}
}

func testGossipSub(t *testing.T, sender, receiver *Router) {
	ctx := testnet.NewContext(t)
	joinTopic := func(router *Router) (*pubsub.Topic, *pubsub.Subscription) {
		topic := must(must(pubsub.NewGossipSub(ctx, router.host, pubsub.WithDiscovery(router))).Join("chat"))
		return topic, must(topic.Subscribe())
	}
	topic, _ := joinTopic(sender)
	_, subscription := joinTopic(receiver)
	requireNoError(t, topic.Publish(ctx, []byte("hello"), pubsub.WithReadiness(pubsub.MinTopicSize(1))))
	if message := must(subscription.Next(ctx)); string(message.Data) != "hello" || message.GetFrom() != sender.host.ID() {
		t.Errorf("received %q from %s", message.Data, message.GetFrom())
	}
}

func testNamespacesMatchCIDs(t *testing.T, provider, seeker *Router) {
	const namespace = "sha256:\x00 is not a valid topic name"
	must(routingdiscovery.NewRoutingDiscovery(provider).Advertise(t.Context(), namespace))
	waitForPeers(t, seeker, namespace, provider)
	waitForPeers(t, routingdiscovery.NewRoutingDiscovery(seeker), namespace, provider)
	requireNoError(t, provider.Withdraw(t.Context(), namespace))
	waitForPeers(t, seeker, namespace)
}

func testOtherHashFunctions(t *testing.T, provider, seeker *Router) {
	key := cid.NewCidV1(cid.Raw, must(multihash.Sum([]byte("content"), multihash.SHA2_512, -1)))
	isFound := func() bool { return (<-seeker.FindProvidersAsync(t.Context(), key, 0)).ID == provider.host.ID() }
	requireNoError(t, provider.Provide(t.Context(), key, true))
	testnet.WaitUntil(t, lease, "the provider is found", isFound)
	requireNoError(t, provider.StopProviding(t.Context(), key))
	testnet.WaitUntil(t, lease, "the provider is absent", func() bool { return !isFound() })
}

func testCanceledWrite(t *testing.T, provider, _ *Router) {
	must(provider.Advertise(t.Context(), "kept", discovery.TTL(time.Hour)))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	key := cid.NewCidV1(cid.Raw, must(multihash.Sum([]byte("canceled"), multihash.SHA2_256, -1)))
	if provider.Provide(canceled, key, true) == nil || provider.Withdraw(canceled, "kept") == nil {
		t.Error("a write with a canceled context succeeded")
	}
	time.Sleep(2 * maintenanceInterval)
	if registrations := provider.Status().Registrations; len(registrations) != 1 || !registrations[0].Saved {
		t.Errorf("registrations=%+v, expected the first one only", registrations)
	}
}

func testAdvertisementEnds(t *testing.T, provider, seeker *Router) {
	const lifetime = lease / 2
	if ttl := must(provider.Advertise(t.Context(), "short", discovery.TTL(lifetime))); ttl != lifetime {
		t.Errorf("ttl=%s, expected %s", ttl, lifetime)
	}
	endsAt := time.Now().Add(lifetime)
	waitForPeers(t, seeker, "short", provider)
	time.Sleep(time.Until(endsAt))
	waitForPeers(t, seeker, "short")
}

func testLongerLifetimeRemains(t *testing.T, provider, seeker *Router) {
	must(provider.Advertise(t.Context(), "shared", discovery.TTL(time.Hour)))
	must(provider.Advertise(t.Context(), "shared", discovery.TTL(time.Millisecond)))
	time.Sleep(gracePeriod + 3*maintenanceInterval)
	if registrations := provider.Status().Registrations; len(registrations) != 1 || registrations[0].Withdrawing {
		t.Errorf("registrations=%+v, expected the first call's to remain", registrations)
	}
	waitForPeers(t, seeker, "shared", provider)
}

func testAddressChange(t *testing.T, provider, seeker *Router) {
	must(provider.Advertise(t.Context(), "mobile"))
	requireNoError(t, provider.host.Network().Listen(multiaddr.StringCast("/ip4/127.0.0.1/tcp/0")))
	testnet.WaitUntil(t, lease, "the host has two addresses", func() bool { return len(provider.host.Addrs()) == 2 })
	waitForPeers(t, seeker, "mobile", provider)
}

func testAddressChangeAfterFailedCall(t *testing.T, provider, seeker *Router) {
	must(provider.Advertise(t.Context(), "failed", discovery.TTL(time.Hour)))
	topic := cidtopic.HashNamespace("failed")
	provider.mutex.Lock()
	current := provider.advertisements[topic]
	current.runningCallCount++ // The address changes during a call that then has no effect.
	provider.mutex.Unlock()
	requireNoError(t, provider.host.Network().Listen(multiaddr.StringCast("/ip4/127.0.0.1/tcp/0")))
	testnet.WaitUntil(t, lease, "the host has two addresses", func() bool { return len(provider.host.Addrs()) == 2 })
	if err := provider.saveAdvertisement(expiredContext{t.Context()}, topic, current); err == nil || errors.Is(err, cohortnet.ErrNotSaved) {
		t.Fatalf("err=%v, expected a failure without effect", err)
	}
	provider.mutex.Lock()
	current.runningCallCount--
	provider.mutex.Unlock()
	waitForPeers(t, seeker, "failed", provider)
}

// expiredContext ends after the router has waited for its lock, and before the node starts a write.
type expiredContext struct{ context.Context } //nolint:containedctx // it is a context

func (expiredContext) Err() error { return context.DeadlineExceeded }

func testRegistrationByName(t *testing.T, provider, _ *Router) {
	provider.mutex.Lock() // keeps the router from withdrawing the leftover before the call
	must(provider.node.Advertise(t.Context(), "named", cohortnet.Advertisement{}))
	provider.advertisements[cidtopic.HashNamespace("named")] = &advertisement{endsAt: time.Now().Add(time.Hour)}
	provider.mutex.Unlock()
	requireNoError(t, provider.reconcileTopic(t.Context(), "named"))
	if registrations := provider.node.Status().Registrations; len(registrations) != 1 || registrations[0].Withdrawing {
		t.Errorf("registrations=%+v, expected the advertised one", registrations)
	}
}

func TestAdvertiseIsNotSupersededByTheRouter(t *testing.T) {
	network := testnet.Start(t, testnet.Options{})
	provider := startRouter(t, network)
	requireNoError(t, provider.node.WaitReady(testnet.NewContext(t)))
	network.StopAuthorities() // Writes then wait for their ticket.
	var calls errgroup.Group
	advertise := func() error {
		_, err := provider.Advertise(t.Context(), "mobile")
		return err
	}
	calls.Go(advertise)
	testnet.WaitUntil(t, lease, "a write has started", func() bool { return len(provider.node.Status().Registrations) == 1 })
	requireNoError(t, provider.host.Network().Listen(multiaddr.StringCast("/ip4/127.0.0.1/tcp/0")))
	testnet.WaitUntil(t, lease, "the host has two addresses", func() bool { return len(provider.host.Addrs()) == 2 })
	_ = provider.reconcileTopic(t.Context(), cidtopic.HashNamespace("mobile"))
	calls.Go(advertise)
	network.StartAuthorities()
	if err := calls.Wait(); errors.Is(err, cohortnet.ErrSuperseded) {
		t.Fatal(err)
	}
	waitForPeers(t, provider, "mobile", provider)
}

func testPrivateAddresses(t *testing.T, provider, seeker *Router) {
	must(provider.Advertise(t.Context(), "private"))
	public := &Router{node: seeker.node, genesis: &cohortnet.Genesis{Parameters: epoch.DefaultParameters()}}
	testnet.WaitUntil(t, lease, "the provider is found without its loopback address", func() bool {
		found, err := util.FindPeers(t.Context(), public, "private")
		return err == nil && len(found) == 1 && len(found[0].Addrs) == 0
	})
}

func TestRefusalYieldsNoPeers(t *testing.T) {
	t.Parallel()
	router := startRouter(t, testnet.New(t, testnet.Options{PeerCount: 1})) // no authority runs
	if _, err := router.FindPeers(t.Context(), "chat"); !errors.Is(err, cohortnet.ErrRefused) {
		t.Errorf("err=%v, expected ErrRefused", err)
	}
}

func TestRefusedProviderLookupPublishesAQueryError(t *testing.T) {
	t.Parallel()
	router := startRouter(t, testnet.New(t, testnet.Options{PeerCount: 1})) // no authority runs
	ctx, events := routing.RegisterForQueryEvents(t.Context())
	if _, isOpen := <-router.FindProvidersAsync(ctx, cid.NewCidV1(cid.Raw, must(multihash.Sum([]byte("chat"), multihash.SHA2_256, -1))), 1); isOpen {
		t.Error("a refused lookup yielded a provider")
	}
	if len(events) != 1 || (<-events).Type != routing.QueryError {
		t.Error("the refusal published no QueryError")
	}
}

func TestNewRequiresAnEd25519Key(t *testing.T) {
	key, _, err := crypto.GenerateKeyPair(crypto.Secp256k1, 0)
	requireNoError(t, err)
	config := cohortnet.Config{Genesis: testnet.New(t, testnet.Options{PeerCount: 1}).Genesis, Mode: cohortnet.ModeSeek}
	if _, err := New(startHost(t, libp2p.Identity(key)), config); !errors.Is(err, cohortnet.ErrInvalidConfig) {
		t.Errorf("err=%v, expected ErrInvalidConfig", err)
	}
}
