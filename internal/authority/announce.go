package authority

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// announcementsPerSecond reaches the seats of two default epochs in about 1 s. With the
	// transport's timeout it also bounds the calls in flight.
	announcementsPerSecond = 5000
	announcementBurst      = 64
	announceAttemptCount   = 3
	announceRetryDelay     = 500 * time.Millisecond
	// After announcementBatchCount announcements, the replies to seekers have their turn. They may
	// take maxReplyShareFactor times as long.
	announcementBatchCount = 8
	maxReplyShareFactor    = 2
	// maxAnnouncementAge is the time since activation after which only check-ins spread a header.
	maxAnnouncementAge = time.Minute
)

// listRecipients returns the peers that the authority at index tells of the last of generations:
// the seats that it creates, then those that it seals, then the other seats, then by slot the replicas
// of the cohorts that it changes. Every authority tells the first two groups, and f+1 tell the rest.
func listRecipients(generations []*generation, authorities epoch.AuthoritySet, index int) []netip.AddrPort {
	latest := &generations[len(generations)-1].signed.Header
	isChanged := func(cohort int) bool { return cohort >= len(latest.Cohorts) || latest.IsCreatorOf(cohort) }
	ranks := make(map[netip.AddrPort]int)
	lowerRank := func(address netip.AddrPort, rank int) {
		if previous, ok := ranks[address]; !ok || rank < previous {
			ranks[address] = rank
		}
	}
	for i, g := range generations[max(len(generations)-2, 0):] {
		for address, assigned := range g.assignments {
			if slices.ContainsFunc(assigned.seats, isChanged) {
				lowerRank(address, -1-i)
			}
			if isPrimary(authorities, index, address.AppendTo(nil)) {
				if len(assigned.seats) > 0 {
					lowerRank(address, 0)
				}
				for _, replica := range assigned.replicas {
					if isChanged(replica.Cohort) {
						lowerRank(address, replica.Slot)
					}
				}
			}
		}
	}
	// Equal ranks keep the map's random order, so the authorities start with different peers.
	return slices.SortedFunc(maps.Keys(ranks), func(a, b netip.AddrPort) int { return cmp.Compare(ranks[a], ranks[b]) })
}

// sendAnnouncements returns when every recipient has acknowledged g or has had all attempts.
func (p *publisher) sendAnnouncements(ctx context.Context, g *generation, recipients []netip.AddrPort) {
	ctx = transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true})
	limiter := rate.NewLimiter(announcementsPerSecond, announcementBurst)
	var calls sync.WaitGroup
	defer calls.Wait()
	headerLength := len(codec.Encode(&g.signed))
	for index, recipient := range recipients {
		if index%announcementBatchCount == 0 && index > 0 {
			p.waitForEgress(ctx, announcementBatchCount*headerLength)
		}
		if limiter.Wait(ctx) != nil {
			return
		}
		calls.Go(func() {
			announcement := g.buildAnnouncement(recipient)
			for range announceAttemptCount {
				if _, err := rpc.Announce.Call(ctx, p.client, recipient, &announcement); err == nil || request.Sleep(ctx, announceRetryDelay) != nil {
					return
				}
			}
		})
	}
}

// waitForEgress lets the queue drain after a batch of batchLength bytes. Announcements have priority,
// so a backlog of them would shed every first lookup.
func (p *publisher) waitForEgress(ctx context.Context, batchLength int) {
	batchTime := time.Duration(8*batchLength) * time.Second / time.Duration(p.client.GetEgress().BitsPerSecond)
	const pollsPerBatch = 2
	for range pollsPerBatch * (1 + maxReplyShareFactor) {
		if request.Sleep(ctx, batchTime/pollsPerBatch) != nil || p.client.GetEgress().QueuedSize == 0 {
			return
		}
	}
}
