package introduction

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// The padding makes a request a third as long as the largest response with servers of that IP version.
	ipv4PaddingLength, ipv6PaddingLength = 14, 94
	// Servers whose distances are equal at distanceResolution are asked in random order, which spreads a region's seekers over them.
	distanceResolution = 16 * time.Millisecond
)

// Reply is one authority's unverified introduction. It is immutable.
type Reply struct {
	Authority netip.AddrPort
	RoundTrip time.Duration
	// Servers starts with those that can be nearest to the client.
	Servers []netip.AddrPort
	// TiedCount is the number of first Servers that the authority's round trips cannot tell apart.
	TiedCount int
	// The remaining exported fields are as in message.Introduction.
	Generation, AllTopicsGeneration uint64
	ChainDigest                     []byte
	ReplicaCount, ShardCount        int
	HasVersion4                     bool

	// interleaved holds Servers in the authority's order, from which their stripes follow.
	interleaved []netip.AddrPort
	timestamp   int64
	receivedAt  time.Time
}

// EstimateTime returns the authority's current time in Unix milliseconds. No result may depend on it.
func (r *Reply) EstimateTime() int64 { return r.timestamp + time.Since(r.receivedAt).Milliseconds() }

// MapStripes returns the stripe of each server of replies, for a topic whose stripes have depth. The result is not nil.
func MapStripes(replies []*Reply, depth uint8) map[netip.AddrPort]epoch.StripePrefix {
	stripes := map[netip.AddrPort]epoch.StripePrefix{}
	for _, reply := range slices.Backward(replies) {
		maps.Copy(stripes, resolver.MapStripes(reply.interleaved, depth))
	}
	return stripes
}

// newReply takes a response that has just arrived after roundTrip.
func newReply(authority netip.AddrPort, response *message.Introduction, roundTrip time.Duration) *Reply {
	reply := &Reply{
		Authority: authority, RoundTrip: roundTrip, Servers: resolver.FilterHints(authority, response.Servers, message.MaxIntroducedCount),
		Generation: response.Generation, ReplicaCount: min(int(response.ReplicaCount), epoch.MaxReplicaPoolSize), ShardCount: int(response.ShardCount),
		HasVersion4: response.HasVersion4, AllTopicsGeneration: response.AllTopicsGeneration, ChainDigest: response.ChainDigest,
		interleaved: response.Servers[:min(len(response.Servers), message.MaxIntroducedCount)], timestamp: response.Time.Timestamp, receivedAt: time.Now(),
	}
	// By the triangle inequality, a server is at least as far as its and the client's round trips to the authority differ.
	minDistances := map[netip.AddrPort]time.Duration{}
	for index, server := range response.Servers[:min(len(response.Servers), message.MaxIntroducedCount)] {
		minDistances[server] = math.MaxInt64
		if index < len(response.RoundTrips) && response.RoundTrips[index] > 0 {
			minDistances[server] = (time.Duration(response.RoundTrips[index])*message.RoundTripUnit - roundTrip).Abs().Truncate(distanceResolution)
		}
	}
	reply.Servers = resolver.SampleAddresses(reply.Servers, len(reply.Servers))
	slices.SortStableFunc(reply.Servers, func(a, b netip.AddrPort) int { return cmp.Compare(minDistances[a], minDistances[b]) })
	for reply.TiedCount < len(reply.Servers) && minDistances[reply.Servers[reply.TiedCount]] == minDistances[reply.Servers[0]] {
		reply.TiedCount++
	}
	return reply
}

// Session collects the replies to one request to each authority. It is safe for concurrent use.
type Session struct {
	client      *rpc.Client
	topic       record.TopicID
	authorities epoch.AuthoritySet
	startedAt   time.Time
	// done is closed once no call is in flight.
	done <-chan struct{}

	mutex   sync.Mutex
	replies []*Reply // in order of arrival
	// failureCount includes the replies without servers.
	failureCount int
	// changed is closed and replaced at the end of each call.
	changed chan struct{}
}

func (s *Session) requestIntroduction(ctx context.Context, authority netip.AddrPort, timeRequest *message.TimestampRequest) (*message.Introduction, error) {
	request := &message.IntroductionRequest{Time: *timeRequest, Topic: s.topic, Padding: make([]byte, ipv4PaddingLength)}
	if !authority.Addr().Is4() {
		request.Padding = make([]byte, ipv6PaddingLength)
	}
	return rpc.Introduce.Call(ctx, s.client, authority, request)
}

// RequestMoreServers asks the authority of reply for another sample, and returns the servers that reply lacks, or nil
// after a failure. The response is not one of ListReplies, where each authority counts once.
func (s *Session) RequestMoreServers(ctx context.Context, reply *Reply) []netip.AddrPort {
	ctx = transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: true})
	response, err := s.requestIntroduction(ctx, reply.Authority, &message.TimestampRequest{})
	if err != nil {
		return nil
	}
	servers := resolver.FilterHints(reply.Authority, response.Servers, message.MaxIntroducedCount)
	return slices.DeleteFunc(servers, func(server netip.AddrPort) bool { return slices.Contains(reply.Servers, server) })
}

// callAuthority is a clock.TimestampCall.
func (s *Session) callAuthority(ctx context.Context, authority netip.AddrPort, timeRequest *message.TimestampRequest) (*message.TimestampResponse, error) {
	sentAt := time.Now()
	response, err := s.requestIntroduction(ctx, authority, timeRequest)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.changed)
	s.changed = make(chan struct{})
	if err != nil {
		s.failureCount++
		return nil, err
	}
	reply := newReply(authority, response, time.Since(sentAt))
	if s.replies = append(s.replies, reply); len(reply.Servers) == 0 {
		s.failureCount++
	}
	return &response.Time, nil
}

// ListReplies returns the replies so far, in order of arrival.
func (s *Session) ListReplies() []*Reply {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clip(s.replies)
}

// WaitForReply returns the first reply with servers that arrives after previous, which can be nil. It returns nil if none
// is to be expected: ctx or the session has ended, or more authorities have failed than can lie.
func (s *Session) WaitForReply(ctx context.Context, previous *Reply) *Reply {
	for isDone := false; ; {
		s.mutex.Lock()
		later, changed, hasFailed := s.replies[slices.Index(s.replies, previous)+1:], s.changed, s.failureCount >= s.authorities.WeakQuorumSize()
		s.mutex.Unlock()
		if index := slices.IndexFunc(later, func(reply *Reply) bool { return len(reply.Servers) > 0 }); index >= 0 {
			return later[index]
		}
		if isDone || hasFailed {
			return nil
		}
		select {
		case <-changed:
		case <-s.done:
			isDone = true
		case <-ctx.Done():
			return nil
		}
	}
}
