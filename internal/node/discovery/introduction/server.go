package introduction

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/clock"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// listingLifetime is the time for which a sorted list of servers is reused.
const listingLifetime = time.Second

// ServerConfig configures a Server. All fields are required.
type ServerConfig struct {
	Network record.NetworkID
	Key     ed25519.PrivateKey
	Now     func() time.Time
	// Resolver holds the authority's headers and descriptors.
	Resolver *resolver.Resolver
	// Client measures the round trips to the servers.
	Client *rpc.Client
	Mux    *rpc.Mux
}

// Server is the authority's side of rpc.Introduce. It is safe for concurrent use.
type Server struct {
	config     ServerConfig
	roundTrips *roundTripTable
	// surveyDue holds a value after a topicSurvey.isDue has been set.
	surveyDue chan struct{}

	mutex   sync.Mutex
	surveys *simplelru.LRU[record.TopicID, *topicSurvey]
	// listings has at most one entry per cohort and split topic. It is cleared at expiresAt.
	listings  map[listingKey]*listing
	expiresAt time.Time
}

// listingKey has a zero topic for all unsplit topics of cohort.
type listingKey struct {
	cohort epoch.CohortID
	topic  record.TopicID
}

// listing is what the introductions to one topic share. It is immutable.
type listing struct {
	// summary lacks the time and the servers.
	summary message.Introduction
	// servers is sorted by round trip.
	servers []measuredServer
	// regions replaces servers for a topic with replica lists of its own.
	regions []regionListing
}

type measuredServer struct {
	address netip.AddrPort
	// roundTrip is an element of message.Introduction.RoundTrips.
	roundTrip uint8
}

// NewServer registers the handler on config.Mux. The caller must call Run.
func NewServer(config ServerConfig) *Server {
	s := &Server{config: config, roundTrips: newRoundTripTable(config.Client), listings: map[listingKey]*listing{}}
	s.surveys, _ = simplelru.NewLRU[record.TopicID, *topicSurvey](maxSurveyCount, nil) // fails only for a size below 1
	s.surveyDue = make(chan struct{}, 1)
	rpc.Introduce.Handle(config.Mux, s.handleRequest)
	return s
}

// Run measures the round trips to the servers of the requested topics until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var surveys sync.WaitGroup
	defer surveys.Wait()
	surveys.Go(func() { s.runSurveys(ctx) })
	s.roundTrips.measureQueued(ctx)
}

func (s *Server) handleRequest(ctx context.Context, _ netip.AddrPort, request *message.IntroductionRequest) (*message.Introduction, error) {
	transport.MarkFirstContact(ctx)
	found := s.findListing(request.Topic)
	response := found.summary
	for _, server := range sampleStrata(found.servers, message.MaxIntroducedCount) {
		response.Servers, response.RoundTrips = append(response.Servers, server.address), append(response.RoundTrips, server.roundTrip)
	}
	for _, region := range found.regions {
		for _, server := range region.drawServers(len(response.Servers)) {
			response.Servers, response.RoundTrips = append(response.Servers, server), append(response.RoundTrips, region.roundTrip)
		}
	}
	response.Time = *clock.SignTimestamp(&request.Time, s.config.Network, s.config.Key, s.config.Now())
	return &response, nil
}

// findListing returns an empty listing if no header is cached.
func (s *Server) findListing(topic record.TopicID) *listing {
	shard := epoch.GetRootShard(topic)
	header := s.config.Resolver.FindReadHeader(shard, s.config.Now().UnixMilli())
	if header == nil {
		return &listing{}
	}
	key := listingKey{cohort: header.FindOwner(shard)}
	if header.Layout.IsSplit(shard) {
		key.topic = topic
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := time.Now(); now.After(s.expiresAt) {
		clear(s.listings)
		s.expiresAt = now.Add(listingLifetime)
	}
	if s.listings[key] == nil {
		s.listings[key] = s.buildListing(header, topic)
	}
	if len(s.listings[key].regions) > 0 {
		s.recordRequest(topic)
	}
	return s.listings[key]
}

func (s *Server) buildListing(header *epoch.Header, topic record.TopicID) *listing {
	cache := s.config.Resolver
	built := &listing{summary: message.Introduction{Generation: cache.FindTopicGeneration(topic), ShardCount: uint16(len(header.Layout.ListLeaves(topic)))}}
	built.summary.HasVersion4, built.summary.AllTopicsGeneration = header.HasVersion4(), cache.FindAllTopicsGeneration()
	built.summary.ChainDigest = epoch.ComputeChainDigest(cache.GetLatestHeader().Replacements)
	if set := resolver.FindReplicaSet(header, topic); set != nil && !set.Stripe.IsShared {
		built.regions, built.summary.ReplicaCount = s.listRegions(topic, set), uint16(set.BaseCount)
		return built
	}
	cohort, _ := cache.GetCachedCohort(header, resolver.FindRootCohort(header, topic))
	if cohort == nil {
		return built
	}
	addresses := resolver.ListReplicas(cohort, topic, resolver.CountBaseReplicas(header, cohort, topic))
	if built.summary.ReplicaCount = uint16(len(addresses)); len(addresses) == 0 {
		addresses = resolver.SampleMembers(cohort, len(cohort.Members))
	}
	for _, address := range addresses {
		built.servers = append(built.servers, measuredServer{address, s.roundTrips.requestRoundTrip(address)})
	}
	slices.SortFunc(built.servers, func(a, b measuredServer) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	return built
}

// sampleStrata draws one server from each of count equal ranges of servers, and omits repetitions. A region's servers
// are adjacent in the order of round trips, so each region gets its share. No position is drawn more often than another
// on average, so a liar gains nothing by delaying its replies.
func sampleStrata(servers []measuredServer, count int) []measuredServer {
	if len(servers) <= count {
		return servers
	}
	sample := make([]measuredServer, count)
	for stratum := range sample {
		sample[stratum] = servers[(stratum*len(servers)+rand.N(len(servers)))/count]
	}
	return slices.Compact(sample)
}
