package server

import (
	"context"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// The bursts cover four cohorts for one host, and one whole request in total. Each cohort is replaced every 300 s, so the total rate covers 200.
const (
	hostProbeBurst, hostProbesPerSecond   = 4 * message.MaxReferralCount, 4
	totalProbeBurst, totalProbesPerSecond = message.MaxReferralCohortCount * message.MaxReferralCount, 16
	maxProbeHostCount                     = 256
)

// probeQuota bounds the probes that requests for neighbors cause.
type probeQuota struct {
	hosts *limit.Keyed[limit.Host]
	total *rate.Limiter
}

func newProbeQuota() probeQuota {
	return probeQuota{limit.NewKeyed[limit.Host](hostProbesPerSecond, hostProbeBurst, maxProbeHostCount), rate.NewLimiter(totalProbesPerSecond, totalProbeBurst)}
}

func (q probeQuota) allowProbes(client netip.AddrPort, probeCount int) bool {
	return q.hosts.Allow(limit.GetHost(client), float64(probeCount)) && q.total.AllowN(time.Now(), probeCount)
}

// handleListNeighbors measures the members that authorities have named to this server. Its seekers share those
// measurements. A client whose address may be forged gets only the existing ones.
func (s *Service) handleListNeighbors(ctx context.Context, client netip.AddrPort, request *message.NeighborRequest) (*message.Referrals, error) {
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
	return s.fetcher.SelectNearest(ctx, referrals, message.MaxNeighborCount, func(probeCount int) bool {
		return transport.IsValidated(ctx) && s.probeQuota.allowProbes(client, probeCount)
	}), nil
}
