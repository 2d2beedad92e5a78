package server

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	neighborRoundTrip = 45 * time.Millisecond
	neighborCount     = 4
)

// measureServers probes a sample of servers, unless enough of them are known to be near.
func (s *Service) measureServers(ctx context.Context, servers []netip.AddrPort) {
	if len(s.selectNeighbors(servers)) == neighborCount {
		return
	}
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true}), 2*neighborRoundTrip)
	defer cancel()
	sample := resolver.SampleAddresses(servers, message.MaxReferralCount)
	rpc.ProbeServer.CallEach(ctx, s.fetcher.Config().Client, sample, &message.ServerProbe{}, func(int, *message.Capacity, error) {})
}

func (s *Service) selectNeighbors(servers []netip.AddrPort) []netip.AddrPort {
	near := slices.DeleteFunc(slices.Clone(servers), func(server netip.AddrPort) bool {
		roundTrip := s.fetcher.Config().Client.Peers().Get(server).RoundTrip
		return roundTrip == 0 || roundTrip > neighborRoundTrip
	})
	return resolver.SampleAddresses(near, neighborCount)
}

// measureNeighbors measures the members of the current cohorts, and the replicas of their split topics.
func (s *Service) measureNeighbors(ctx context.Context) {
	for _, header := range s.listCurrentHeaders() {
		for index := range header.Cohorts {
			s.measureServers(ctx, s.config.Resolver.SampleKnownMembers(header.GetCohortID(index), epoch.MaxCohortSize))
		}
		for _, topic := range header.Layout.ListSplitTopics() {
			if cohort, _ := s.config.Resolver.GetCachedCohort(header, resolver.FindRootCohort(header, topic)); cohort != nil {
				s.measureServers(ctx, resolver.ListReplicas(cohort, topic, resolver.CountBaseReplicas(header, cohort, topic)))
			}
		}
	}
}

// preferNeighbors replaces each random list of referrals with the server's own neighbors, if it knows any.
func (s *Service) preferNeighbors(view *topicView, topic record.TopicID, referrals *message.Referrals) {
	for i, id := range referrals.Cohorts {
		if near := s.selectNeighbors(s.config.Resolver.SampleKnownMembers(id, epoch.MaxCohortSize)); len(near) > 0 {
			referrals.Members[i] = near
		}
	}
	if len(referrals.Replicas) == 0 {
		return
	}
	if near := s.selectNeighbors(resolver.ListReplicas(view.cohort, topic, view.replicaCount)); len(near) > 0 {
		referrals.Replicas = near
	}
}
