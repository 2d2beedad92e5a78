package readnet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/server"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/linknet"
)

// rotationLead is the time from the announcement of a header to its activation.
const rotationLead = 15 * time.Second

// TopicOptions describes a TopicNetwork.
type TopicOptions struct {
	// ProviderCounts holds the population of each topic. The first topic has 4^Depth shards, and the others one.
	ProviderCounts []int
	Depth          int
	// StripeDepth gives the first topic 2^StripeDepth stripes, if it is split.
	StripeDepth uint8
	// Each cohort draws CohortSize members and PoolSize pool peers from PeerCount peers.
	PeerCount, CohortCount, CohortSize, PoolSize int
	// MaxListLength, unless it is 0, truncates each replica list, and so bounds the copies of a large topic.
	MaxListLength int
	// IsLiar reports whether the peer at peerIndex belongs to TopicNetwork.Coalition. It is called once per peer, in order.
	IsLiar func(peerIndex int) bool
	// HidesManifests certifies one more state between any two rounds, whose certificate only the liars receive.
	// Their behavior then starts as adversary.HideManifest.
	HidesManifests  bool
	ProtocolVersion int
	// AuthorityCount defaults to 1.
	AuthorityCount int
	Links          *Links
}

// TopicNetwork serves many topics from cohorts that rotate in turn, as the directory schedules them. Its liars are those of
// package adversary. All seats share one key, so that a certificate of a full-size cohort takes one signature.
// Of the methods of Network, only Intercept and those that create seekers apply.
type TopicNetwork struct {
	*Network
	Topics    []record.TopicID
	Coalition *adversary.Coalition

	topicOptions TopicOptions
	random       *rand.Rand
	// providers holds the topic of each provider.
	providers []record.TopicID
	isLiar    []bool
	isStalled atomic.Bool

	historyMutex sync.Mutex
	// seats holds the indexes of each cohort's members.
	seats   map[epoch.CohortID][]int
	history map[epoch.CohortID][]*certifiedState // newest first
}

// StartTopics returns a network whose replicas have loaded their topic.
func StartTopics(t testing.TB, options TopicOptions) *TopicNetwork {
	n := &TopicNetwork{
		Network:      &Network{t: t, options: Options{Links: options.Links}, peers: fixture.NewPeers(options.PeerCount)},
		topicOptions: options, random: rand.New(rand.NewPCG(4, 0)),
		seats: map[epoch.CohortID][]int{}, history: map[epoch.CohortID][]*certifiedState{},
	}
	for index, providerCount := range options.ProviderCounts {
		n.Topics = append(n.Topics, sha256.Sum256(fmt.Append(nil, "topic", index)))
		n.providers = append(n.providers, slices.Repeat(n.Topics[index:index+1], providerCount)...)
	}
	n.links = linknet.NewWithLinks(t, options.Links.buildConfig())
	n.Genesis = &epoch.Genesis{
		Version:     epoch.GenesisVersion,
		Authorities: listAuthorities(options.PeerCount, options.AuthorityCount),
		Parameters:  epoch.DefaultParameters(),
	}
	n.Genesis.Parameters.CohortCount = options.CohortCount
	n.requireSuccess(n.Genesis.Finalize())
	n.Coalition = adversary.NewCoalition(adversary.Config{Genesis: n.Genesis, IsAccomplice: func(key record.PublicKey) bool { return key[0]%5 == 0 }})
	if options.HidesManifests {
		n.Coalition.SetBehaviors(adversary.HideManifest)
	}
	n.SetStripes(Stripes{Depth: options.StripeDepth})
	n.startAuthorities()
	for index := range options.PeerCount {
		n.startPeer(index, options.IsLiar(index))
	}
	n.announceHeader(n.newFirstHeader())

	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	t.Cleanup(func() { cancel(); tasks.Wait() })
	tasks.Go(func() { n.runRounds(ctx) })
	tasks.Go(func() { n.runRotations(ctx) })
	time.Sleep(15 * time.Second)
	return n
}

func (n *TopicNetwork) startPeer(index int, isLiar bool) {
	mux := rpc.NewMux(n.Genesis.NetworkID())
	rpc.ObserveAddress.Handle(mux, func(_ context.Context, from netip.AddrPort, _ *rpc.Empty) (*netip.AddrPort, error) { return &from, nil })
	handler := n.addInterception(index, mux.Serve)
	if n.isLiar = append(n.isLiar, isLiar); isLiar {
		handler = n.Coalition.NewLiar(n.peers[index].IdentityKey, n.peers[index].SeatKey).WrapHandler(handler)
	}
	config := n.configureSeeker(n.connectServer(index, mux, handler, n.options.Links.BandwidthBudget), mux)
	service, err := server.New(server.Config{
		Address: func() netip.AddrPort { return linknet.GetAddress(index) }, Mux: mux, Resolver: config.Resolver,
		Seeker: n.startSeeker(config), Member: seatSource{n, index}, States: seatSource{n, index},
	})
	n.requireSuccess(err)
	n.t.Cleanup(service.Close)
	n.Services, n.resolvers = append(n.Services, service), append(n.resolvers, config.Resolver)
}

// newFirstHeader returns a header whose cohorts are yet to be drawn.
func (n *TopicNetwork) newFirstHeader() *epoch.Header {
	header := &epoch.Header{
		Network: n.Genesis.NetworkID(), Generation: 1, Epoch: 1, ProtocolVersion: n.topicOptions.ProtocolVersion, ActivatesAt: time.Now().UnixMilli(),
		Parameters: n.Genesis.Parameters, Layout: epoch.Layout{CohortCount: n.topicOptions.CohortCount}, Cohorts: make([]epoch.CohortInfo, n.topicOptions.CohortCount),
	}
	for prefix := epoch.RootPrefix; prefix.Depth() < n.topicOptions.Depth; prefix++ {
		if prefix.IsValid() {
			header.Layout.Splits = append(header.Layout.Splits, epoch.ShardID{Topic: n.Topics[0], Prefix: prefix})
		}
	}
	return header
}

// runRotations replaces each cohort at its rotation time, until ctx ends.
func (n *TopicNetwork) runRotations(ctx context.Context) {
	for index := 0; ; index = (index + 1) % n.topicOptions.CohortCount {
		header := *n.directory.GetLatestHeader()
		activatesAt := resolver.GetRotationTime(header.Cohorts[index].Term)
		if request.Sleep(ctx, time.Until(time.UnixMilli(activatesAt))-rotationLead) != nil {
			return
		}
		header = *n.directory.GetLatestHeader() // ChangeLayout may have announced one meanwhile.
		header.Generation++
		header.ActivatesAt, header.Cohorts = activatesAt, slices.Clone(header.Cohorts)
		header.Cohorts[index] = epoch.CohortInfo{}
		n.announceHeader(&header)
	}
}

// announceHeader draws the cohorts that header lacks, and gives it to all peers.
func (n *TopicNetwork) announceHeader(header *epoch.Header) {
	header.ExpiresAt = header.ActivatesAt + header.Parameters.HeaderLifetime
	descriptors := map[int][]byte{}
	for index, info := range header.Cohorts {
		if info.Generation != 0 {
			continue
		}
		duration := header.Parameters.EpochDuration
		if header.Generation == 1 {
			duration = duration*int64(index+1)/int64(len(header.Cohorts)) + rotationLead.Milliseconds()
		}
		descriptor := n.drawCohort(epoch.CohortID{Generation: header.Generation, Index: index})
		header.Cohorts[index] = epoch.NewCohortInfo(header, epoch.Term{Generation: header.Generation, EndsAt: header.ActivatesAt + duration + epoch.ExtensionLead}, descriptor)
		descriptors[index] = codec.Encode(descriptor)
	}
	var lists fixture.Lists
	if header.HasVersion4() {
		lists = n.drawLists(0, n.countEpochs(header.Generation), header.Layout.ListSplitTopics())
		for id, list := range lists {
			lists[id] = list[:min(len(list), cmp.Or(n.topicOptions.MaxListLength, len(list)))]
		}
		n.commitLists(header, lists)
	}
	signed := n.signHeader(header)
	for peerIndex, cache := range append(slices.Clip(n.resolvers), n.directory) {
		cached, err := cache.AddHeader(&signed)
		n.requireSuccess(err)
		for index, encoded := range descriptors {
			if cache == n.directory || n.isMember(header.GetCohortID(index), peerIndex) {
				_, err = cache.AddDescriptor(cached, index, encoded)
				n.requireSuccess(err)
			}
		}
	}
	n.offerPages(lists)
	for index := range descriptors {
		for _, address := range n.directory.FindCachedCohort(header.GetCohortID(index)).Replicas {
			n.Services[address.Port()-1].Assign(header.Generation, index)
		}
	}
}

// countEpochs returns how often the first cohort has rotated up to generation.
func (n *TopicNetwork) countEpochs(generation uint64) int {
	return (int(generation) + n.topicOptions.CohortCount - 2) / n.topicOptions.CohortCount
}

// drawCohort draws new members. Each generation moves an eighth of the pool's slots to other peers.
func (n *TopicNetwork) drawCohort(id epoch.CohortID) *epoch.Descriptor {
	options, seatKey := &n.topicOptions, n.peers[0].SeatKey.PublicKey()
	descriptor, seats := &epoch.Descriptor{Epoch: 1, Index: id.Index}, n.random.Perm(options.PeerCount)[:options.CohortSize]
	for _, peerIndex := range seats {
		descriptor.Members = append(descriptor.Members, epoch.Member{Address: n.peers[peerIndex].Address, SeatKey: seatKey})
	}
	drawn, rotationCount := rand.New(rand.NewPCG(1, uint64(id.Index))).Perm(options.PeerCount), n.countEpochs(id.Generation)
	for slot := range options.PoolSize {
		term := (rotationCount + slot) / termEpochCount % (options.PeerCount / options.PoolSize)
		descriptor.Replicas = append(descriptor.Replicas, n.peers[drawn[term*options.PoolSize+slot]].Address)
	}
	var err error
	descriptor.AggregateKey, err = certificate.AggregateKeys(descriptor.ListSeatKeys())
	n.requireSuccess(err)
	n.historyMutex.Lock()
	defer n.historyMutex.Unlock()
	n.seats[id] = seats
	return descriptor
}

func (n *TopicNetwork) isMember(id epoch.CohortID, peerIndex int) bool {
	n.historyMutex.Lock()
	defer n.historyMutex.Unlock()
	return slices.Contains(n.seats[id], peerIndex)
}

// signRecord returns the current record of the provider at index.
func (n *TopicNetwork) signRecord(index int) snapshot.Entry {
	content := NewContent(index)
	content.Network, content.Topic, content.IssuedAt = n.Genesis.NetworkID(), n.providers[index], time.Now().UnixMilli()
	content.ExpiresAt = content.IssuedAt + n.Genesis.Parameters.DefaultLease
	signed, err := record.Sign(fixture.DeriveKey("provider", index), content)
	n.requireSuccess(err)
	return snapshot.Entry{Record: signed}
}
