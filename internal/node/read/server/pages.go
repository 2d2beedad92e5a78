package server

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/follower"
)

// A download of pages lasts at most pageTimeout. After a failure, the next one of that list starts pageRetryDelay later.
const pageTimeout, pageRetryDelay = 5 * time.Second, time.Second

// requestPages downloads the first count candidates of region in the background, unless a download of that list is running.
func (s *Service) requestPages(set *resolver.ReplicaSet, region, count int, holders []netip.AddrPort) {
	root := set.Lists[region].Root
	if _, isRunning := s.downloads.LoadOrStore(root, nil); isRunning {
		return
	}
	s.startTask(func(ctx context.Context) {
		fetchCtx, cancel := context.WithTimeout(ctx, pageTimeout)
		defer cancel()
		if _, err := set.FetchCandidates(fetchCtx, s.config.Resolver.Lists(), region, 0, count, holders...); err != nil {
			_ = request.Sleep(ctx, request.AddJitter(pageRetryDelay)) // A closed service starts no further task.
		}
		s.downloads.Delete(root)
		s.wakeProvisioning()
	})
}

// listFirstCandidates returns the first count candidates of region, as far as they are cached. It downloads the others in the background.
func (s *Service) listFirstCandidates(set *resolver.ReplicaSet, region, count int) []netip.AddrPort {
	addresses := set.GetCandidates(s.config.Resolver.Lists(), region, 0, count)
	if len(addresses) < min(count, set.Lists[region].Length) {
		s.requestPages(set, region, count, nil)
	}
	return addresses
}

// listBackbones returns follower.Placement.Backbones for the peer's own list.
func (s *Service) listBackbones(list *candidateList) (backbones [][]netip.AddrPort) {
	if list.hasLists && list.ownIndex>>list.getDepth() < follower.BackboneCount {
		for _, region := range list.set.ListRegions(list.region)[1:] {
			candidates := s.listFirstCandidates(list.set, region, follower.BackboneCount<<list.getDepth())
			backbones = append(backbones, resolver.SelectStripe(candidates, list.getOwnStripe()))
		}
	}
	return backbones
}

// drawSpillover returns the first replicas of another region than that of list, or nil. Each region is half as likely as the next
// nearer one, so that two exhausted regions do not only refer to each other.
func (s *Service) drawSpillover(list *candidateList) []netip.AddrPort {
	others := list.set.ListRegions(list.region)[1:]
	for len(others) > 1 && rand.IntN(2) == 0 {
		others = others[1:]
	}
	if len(others) == 0 {
		return nil
	}
	count := list.set.BaseCount
	if count == 0 {
		count = resolver.MaxBaseCount
	}
	return s.listFirstCandidates(list.set, others[0], count)
}
