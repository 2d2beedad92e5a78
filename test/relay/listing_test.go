package relay

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/relay"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// forwardedNetwork sends every call through a relay that only looks up, as one with an HTTP port can.
type forwardedNetwork struct {
	forwarder *relay.Forwarder
	// rejection is the last error of a forwarded method whose destination the relay has rejected, or nil.
	rejection atomic.Pointer[error]
}

func newForwardedNetwork(network *readnet.Network) *forwardedNetwork {
	config := network.NewSeeker().Fetcher().Config()
	return &forwardedNetwork{forwarder: relay.NewForwarder(relay.ForwarderConfig{Client: config.Client, Resolver: config.Resolver, BandwidthBudget: 1_000_000_000})}
}

func (n *forwardedNetwork) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	response, err := n.forwarder.ForwardRead(ctx, netip.MustParseAddrPort("198.51.100.1:1"), to, frame)
	if errors.Is(err, rpc.ErrRejected) && (rpc.Pin.Matches(frame) || rpc.FetchRanks.Matches(frame) || rpc.GetListPages.Matches(frame)) {
		n.rejection.Store(&err)
	}
	return response, err
}

func (n *forwardedNetwork) CallStream(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	return n.Call(ctx, to, frame)
}

func (*forwardedNetwork) Send(netip.AddrPort, []byte, transport.Class) {}

func (n *forwardedNetwork) newClient(network *readnet.Network) *rpc.Client {
	return rpc.NewClient(n, network.Genesis.NetworkID())
}

func TestRelayWithoutTheWholeAnnouncedHeaderForwardsToItsMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := readnet.Start(t, readnet.Options{ProviderCount: 8})
		network.AnnounceEpoch(0, time.Minute)
		client := newForwardedNetwork(network).newClient(network)
		query := &message.ResolveRequest{Padding: new(message.HeaderQuery).EncodeAsPadding()}
		if _, err := rpc.Resolve.Call(t.Context(), client, linknet.GetAddress(0), query); err != nil {
			t.Error(err)
		}
	})
}

// The replicas of a split topic come from the whole roster, and most are in no cohort's pool.
func TestRelayForwardsToTheHostsOfReplicaLists(t *testing.T) {
	const sampleCount = 5
	synctest.Test(t, func(t *testing.T) {
		network := readnet.Start(t, readnet.Options{ProviderCount: 40, Depth: 1, RosterSize: 200, PoolSize: 16})
		forwarded := newForwardedNetwork(network)
		client := forwarded.newClient(network)
		cache := resolver.New(resolver.Config{Genesis: network.Genesis, Now: time.Now, Client: client, IsLookupOnly: true})
		relayed := network.NewSeeker(func(config *seeker.Config) { config.Client, config.Resolver = client, cache })
		if result, err := relayed.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: sampleCount}); err != nil || len(result.Providers) != sampleCount {
			t.Fatalf("err=%v, expected providerCount=%d", err, sampleCount)
		}
		id := epoch.ListID{Stripe: cache.GetLatestView().ListStripes(network.Topic)[0]}
		info, _ := cache.GetLatestView().FindListInfo(id)
		hosts, err := cache.Lists().FetchPrefix(t.Context(), id, info, info.Length)
		if err != nil || len(hosts) <= epoch.ListPageLength {
			t.Errorf("hostCount=%d, err=%v, expected several pages", len(hosts), err)
		}
		query := &message.PinRequest{Topic: network.Topic, Padding: cache.PrependHeaderQuery(nil)}
		for _, host := range hosts {
			_, _ = rpc.Pin.Call(t.Context(), client, host, query) // Only a rejection by the relay matters.
		}
		if rejection := forwarded.rejection.Load(); rejection != nil {
			t.Error(*rejection)
		}
		if _, err := rpc.Pin.Call(t.Context(), client, linknet.GetAddress(5_000), query); !errors.Is(err, rpc.ErrRejected) {
			t.Errorf("err=%v for an address outside the roster, expected ErrRejected", err)
		}
	})
}

func TestRelayForwardsToTheReplicasOfEveryStripe(t *testing.T) {
	const sampleCount = 40
	synctest.Test(t, func(t *testing.T) {
		network := readnet.Start(t, readnet.Options{ProviderCount: sampleCount, Depth: 1, StripeDepth: 2, RosterSize: 80, PoolSize: 16})
		forwarded := newForwardedNetwork(network)
		client := forwarded.newClient(network)
		cache := resolver.New(resolver.Config{Genesis: network.Genesis, Now: time.Now, Client: client, IsLookupOnly: true})
		relayed := network.NewSeeker(func(config *seeker.Config) { config.Client, config.Resolver = client, cache })
		if result, err := relayed.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: sampleCount}); err != nil || len(result.Providers) != sampleCount {
			t.Fatalf("err=%v, expected providerCount=%d", err, sampleCount)
		}
		if rejection := forwarded.rejection.Load(); rejection != nil || relayed.Stats().Fallbacks > 0 {
			t.Errorf("rejection=%v, fallbackCount=%d, expected none", rejection, relayed.Stats().Fallbacks)
		}
	})
}
