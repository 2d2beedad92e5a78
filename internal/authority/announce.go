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
	// backupDelay lets the header of a recipient's first authority arrive before the others announce it.
	backupDelay = 400 * time.Millisecond
	// After announcementBatchCount headers, the replies to seekers have their turn. They may
	// take maxReplyShareFactor times as long.
	announcementBatchCount = 8
	maxReplyShareFactor    = 2
	// maxAnnouncementAge is the time since activation after which only check-ins spread a header.
	maxAnnouncementAge = time.Minute
)

// recipient is a peer to which an authority announces a header.
type recipient struct {
	address netip.AddrPort
	// isBackup means that another authority sends the header. This one sends it only on request.
	isBackup bool
}

// listRecipients returns the peers that the authority at index tells of the last of generations:
// the seats that it creates, then those that it seals, then the other seats, then by slot the replicas
// of the cohorts that it changes. Every authority tells the first two groups, and f+1 tell the rest.
func listRecipients(generations []*generation, authorities epoch.AuthoritySet, index int) (recipients []recipient) {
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
	// All authorities use the same order, so a backup reaches a peer after its first authority.
	compareAddresses := func(a, b netip.AddrPort) int { return cmp.Or(cmp.Compare(ranks[a], ranks[b]), a.Compare(b)) }
	for _, address := range slices.SortedFunc(maps.Keys(ranks), compareAddresses) {
		recipients = append(recipients, recipient{address: address, isBackup: getResponsibilityRank(authorities, index, address.AppendTo(nil)) > 0})
	}
	return recipients
}

// sendAnnouncements returns when every recipient has acknowledged g or has had all attempts.
func (p *publisher) sendAnnouncements(ctx context.Context, g *generation, recipients []recipient) {
	ctx = transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true})
	limiter := rate.NewLimiter(announcementsPerSecond, announcementBurst)
	var calls sync.WaitGroup
	defer calls.Wait()
	headerLength, headerCount := len(codec.Encode(&g.signed)), 0
	for _, to := range recipients {
		if limiter.Wait(ctx) != nil {
			return
		}
		calls.Go(func() { p.sendAnnouncement(ctx, g, to) })
		if to.isBackup {
			continue
		}
		headerCount++
		if headerCount%announcementBatchCount == 0 {
			p.waitForEgress(ctx, announcementBatchCount*headerLength)
		}
	}
}

func (p *publisher) sendAnnouncement(ctx context.Context, g *generation, to recipient) {
	announcement := g.buildAnnouncement(to.address)
	if !to.isBackup {
		announcement.Header = &g.signed
	} else if request.Sleep(ctx, backupDelay) != nil {
		return
	}
	backoff := request.Backoff{Initial: announceRetryDelay, Max: announceAttemptCount * announceRetryDelay}
	for range announceAttemptCount {
		response, err := rpc.Announce.Call(ctx, p.client, to.address, &announcement)
		if err == nil && response.NeedsHeader && announcement.Header == nil {
			announcement.Header = &g.signed
		} else if err == nil || backoff.Wait(ctx) != nil {
			return
		}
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
