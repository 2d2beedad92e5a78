package server

import (
	"context"
	"net/netip"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

// handleListNeighbors measures the members that authorities have named to this server. Its seekers share those
// measurements, so however many ask, it probes each member once.
func (s *Service) handleListNeighbors(ctx context.Context, _ netip.AddrPort, request *message.NeighborRequest) (*message.Referrals, error) {
	header := s.config.Resolver.GetLatestHeader()
	if header == nil {
		return nil, errNoHeader
	}
	if s.fetcher.Config().Client.GetEgress().Utilization >= busyUtilization {
		return nil, rpc.ErrOverloaded
	}
	s.servedAt.Store(s.fetcher.Now())
	s.startPrefetch()
	referrals := &message.Referrals{}
	for _, index := range request.Indexes {
		if int(index) < len(header.Cohorts) {
			s.config.Resolver.AppendReferral(referrals, header.GetCohortID(int(index)))
		}
	}
	referrals.Members = s.fetcher.SelectNearest(ctx, referrals.Members, message.MaxNeighborCount)
	return referrals, nil
}
