package server

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// descriptorTimeout includes the time for which the resolver defers the download of an announced descriptor.
	descriptorTimeout = 15 * time.Second
	// At most maxHolderCount replicas are asked for a descriptor before its members, each for at most holderTimeout.
	maxHolderCount = 12
	holderTimeout  = 1200 * time.Millisecond
)

// drawHolders returns the peers to ask for a descriptor before its seatCount members: activators, and then some of
// replicas. Each further replica is asked with the probability that a random holder is one, so members supply the
// first copies, and the copies then multiply among the replicas.
func drawHolders(activators, replicas []netip.AddrPort, seatCount int) []netip.AddrPort {
	holderCount := 0
	for holderCount < maxHolderCount && rand.IntN(seatCount+len(replicas)) >= seatCount {
		holderCount++
	}
	return slices.Concat(resolver.SampleAddresses(activators, len(activators)), resolver.SampleAddresses(replicas, holderCount))
}

// requestCohort returns the cached cohort that header lists at index. Otherwise it returns nil and
// downloads the descriptor in the background, from holders if possible; the next call retries a failed download.
func (s *Service) requestCohort(header *epoch.Header, index int, holders ...netip.AddrPort) *epoch.Cohort {
	if cohort, _ := s.config.Resolver.GetCachedCohort(header, index); cohort != nil {
		return cohort
	}
	if _, isRunning := s.downloads.LoadOrStore(header.Cohorts[index].Descriptor, nil); !isRunning {
		s.startTask(func(ctx context.Context) {
			defer s.downloads.Delete(header.Cohorts[index].Descriptor)
			if s.downloadDescriptor(ctx, header, index, holders) == nil {
				s.wakeProvisioning()
			}
		})
	}
	return nil
}

// downloadDescriptor asks all holders of an active cohort itself, because the resolver turns to members and authorities after two.
func (s *Service) downloadDescriptor(ctx context.Context, header *epoch.Header, index int, holders []netip.AddrPort) error {
	for ; len(holders) > 0 && header.Cohorts[index].ActivatesAt <= s.fetcher.Now(); holders = holders[1:] {
		if s.fetchDescriptor(ctx, header, index, holders[0]) == nil {
			return nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, descriptorTimeout)
	defer cancel()
	_, err := s.config.Resolver.GetCohort(ctx, header, index, holders...)
	return err
}

func (s *Service) fetchDescriptor(ctx context.Context, header *epoch.Header, index int, holder netip.AddrPort) error {
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{IsRedundant: true, SmallResponse: true}), holderTimeout)
	defer cancel()
	query := &message.ResolveRequest{Descriptor: &header.Cohorts[index].Descriptor, KnownGeneration: s.config.Resolver.GetLatestGeneration()}
	query.Padding = s.config.Resolver.PrependHeaderQuery(nil)
	response, err := rpc.Resolve.Call(ctx, s.fetcher.Config().Client, holder, query)
	if err == nil {
		_, err = s.config.Resolver.AddDescriptor(header, index, response.Descriptor)
	}
	return err
}
