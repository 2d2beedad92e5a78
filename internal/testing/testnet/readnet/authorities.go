package readnet

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/clock"
	"example.com/cohortnet/internal/node/discovery/introduction"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/linknet"
)

// authoritySet holds the servers of the genesis authorities, which share one cache of headers and descriptors.
type authoritySet struct {
	endpoints []*transport.Endpoint
	rewrite   atomic.Pointer[Rewrite]
}

// listAuthorities returns count authorities, or one for a count of 0, at the addresses from firstIndex on.
func listAuthorities(firstIndex, count int) (authorities []epoch.Authority) {
	for index := range max(count, 1) {
		authorities = append(authorities, epoch.Authority{Key: record.GetPublicKey(fixture.DeriveKey("authority", index)), Address: linknet.GetAddress(firstIndex + index)})
	}
	return authorities
}

func (n *Network) signHeader(header *epoch.Header) epoch.SignedHeader {
	header.HasSections = header.HasVersion4()
	signed := epoch.SignedHeader{Header: *header}
	for index := range epoch.AuthoritySet(n.Genesis.Authorities).QuorumSize() {
		signed.Signatures = append(signed.Signatures, epoch.SignAsAuthority(index, fixture.DeriveKey("authority", index), header.ComputeDigest()))
	}
	return signed
}

// startAuthorities also creates n.directory.
func (n *Network) startAuthorities() {
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	n.t.Cleanup(func() { cancel(); tasks.Wait() })
	network := n.Genesis.NetworkID()
	directoryMux := rpc.NewMux(network)
	n.directory = resolver.New(resolver.Config{Genesis: n.Genesis, Now: time.Now, Mux: directoryMux})
	for index, authority := range n.Genesis.Authorities {
		mux, key := rpc.NewMux(network), fixture.DeriveKey("authority", index)
		selectMux := func(request []byte) *rpc.Mux {
			if rpc.Resolve.Matches(request) || rpc.GetListPages.Matches(request) {
				return directoryMux
			}
			return mux
		}
		endpoint := n.links.OpenEndpoint(authority.Address, n.options.Links.AuthorityLink, transport.Config{
			GetProfile: func(prefix []byte) transport.RequestProfile { return selectMux(prefix).GetProfile(prefix) },
			Handler: func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
				response := selectMux(request).Serve(ctx, from, request)
				if rewrite := n.authorities.rewrite.Load(); rewrite != nil && *rewrite != nil {
					return (*rewrite)(index, request, response)
				}
				return response
			},
		})
		n.authorities.endpoints = append(n.authorities.endpoints, endpoint)
		clock.Serve(mux, network, key, time.Now)
		introducer := introduction.NewServer(introduction.ServerConfig{
			Network: network, Key: key, Now: time.Now, Resolver: n.directory, Client: rpc.NewClient(endpoint, network), Mux: mux,
		})
		tasks.Go(func() { introducer.Run(ctx) })
	}
}

// InterceptAuthorities is Intercept for the authorities. rewrite receives their indexes in the genesis, and must not wait.
func (n *Network) InterceptAuthorities(rewrite Rewrite) { n.authorities.rewrite.Store(&rewrite) }

// ReplaceCohortsUnannounced activates a header that replaces every cohort and that only the authorities have. The
// members continue to certify under the previous one. The functions in edit can modify the header before it is signed.
func (n *Network) ReplaceCohortsUnannounced(edit ...func(*epoch.Header)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	header, served := *n.directory.GetLatestHeader(), n.directory
	n.directory = n.resolvers[0]
	header.Generation++
	header.ActivatesAt, header.Cohorts = time.Now().UnixMilli(), slices.Clone(header.Cohorts)
	for index := range header.Cohorts {
		header.Cohorts[index].Generation, header.Cohorts[index].ActivatesAt = header.Generation, header.ActivatesAt
	}
	for _, modify := range edit {
		modify(&header)
	}
	_, err := served.AddHeader(new(n.signHeader(&header)))
	n.requireSuccess(err)
}

// ListAuthorityBytes returns the bytes that each authority has sent, with UDP and IPv4 headers.
func (n *Network) ListAuthorityBytes() (byteCounts []int) {
	const headerLength = 28
	for _, endpoint := range n.authorities.endpoints {
		statistics := endpoint.Statistics()
		byteCounts = append(byteCounts, int(statistics.SentBytes+headerLength*statistics.SentDatagrams))
	}
	return byteCounts
}

// NewClockedSeeker is NewLinkedSeeker with a clock that the authorities must verify, as in a real node. Its
// system clock is wrong by clockError. The functions in configure can modify its configuration.
func (n *Network) NewClockedSeeker(region int, access netem.AccessLink, clockError time.Duration, configure ...func(*seeker.Config)) LinkedSeeker {
	endpoint := n.links.OpenEndpoint(n.links.NewClientAddress(region), access, transport.Config{})
	client := rpc.NewEndpointClient(endpoint, endpoint, n.Genesis.NetworkID())
	verified := clock.New(clock.Config{
		Network: n.Genesis.NetworkID(), Client: client, Now: func() time.Time { return time.Now().Add(clockError) }, IsLookupOnly: true,
		GetAuthorities: func() epoch.AuthoritySet { return n.Genesis.Authorities },
		ResolveCohort:  func(context.Context) (*epoch.Cohort, error) { return nil, resolver.ErrNotFound }, // These members serve no time.
	})
	n.t.Cleanup(verified.Close)
	cache := resolver.New(resolver.Config{Genesis: n.Genesis, Now: verified.Now, Client: client, CheckClock: verified.Synchronize, IsLookupOnly: true})
	config := seeker.Config{
		Genesis: n.Genesis, Client: client, Resolver: cache, Now: verified.ReadLookupTime, CheckClock: verified.Synchronize, ClockObserver: verified,
		Introducer: introduction.NewClient(introduction.Config{Genesis: n.Genesis, Client: client, Resolver: cache, Clock: verified}), Options: n.options.Lookup,
	}
	for _, modify := range configure {
		modify(&config)
	}
	return LinkedSeeker{n.startSeeker(config), endpoint}
}
