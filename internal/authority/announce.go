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

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// Announcements take half of the time until activation, but at least minAnnouncementDuration. They have
	// priority, so a faster sender would fill its uplink and shed every first lookup meanwhile.
	minAnnouncementDuration = time.Second
	announcementBurst       = 32
	announceAttemptCount    = 3
	announceRetryDelay      = 500 * time.Millisecond
	// backupDelay lets the header of a recipient's first authority arrive before the others announce it.
	backupDelay = 400 * time.Millisecond
	// maxAnnouncementAge is the time since activation after which only check-ins spread a header.
	maxAnnouncementAge = time.Minute
	// maxBaseAge exceeds the time between two polls of a peer without a seat.
	maxBaseAge = 80 * time.Second
)

// recipient is a peer to which an authority announces a header.
type recipient struct {
	address netip.AddrPort
	// isBackup means that another authority sends the header. This one sends it only on request.
	isBackup bool
	// hasPrevious means that the previous header was announced to it too.
	hasPrevious bool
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
		recipients = append(recipients, recipient{
			address: address, isBackup: getResponsibilityRank(authorities, index, address.AppendTo(nil)) > 0,
			hasPrevious: len(generations) > 1 && len(generations[len(generations)-2].assignments[address].seats) > 0,
		})
	}
	return recipients
}

// sendAnnouncements returns when every recipient has acknowledged g or has had all attempts.
func (p *publisher) sendAnnouncements(ctx context.Context, g *generation, recipients []recipient) {
	ctx = transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true})
	duration := max(time.Until(time.UnixMilli(g.signed.Header.ActivatesAt))/2, minAnnouncementDuration)
	limiter := rate.NewLimiter(rate.Limit(float64(len(recipients))/duration.Seconds()), announcementBurst)
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, to := range recipients {
		if limiter.Wait(ctx) != nil {
			return
		}
		calls.Go(func() { p.sendAnnouncement(ctx, g, to) })
	}
}

// listForms returns the announcements that the recipient can need, by ascending length. The last has the whole header.
func (g *generation) listForms(to recipient) (forms []message.Announcement) {
	announcement := g.buildAnnouncement(to.address)
	if to.isBackup {
		forms = append(forms, announcement)
	}
	if announcement.Difference = g.recentDifference; to.hasPrevious && !to.isBackup {
		announcement.Difference = g.nextDifference
	}
	if announcement.Difference != nil {
		forms = append(forms, announcement)
	}
	announcement.Header, announcement.Difference = &g.signed, nil
	return append(forms, announcement)
}

func (p *publisher) sendAnnouncement(ctx context.Context, g *generation, to recipient) {
	if to.isBackup && request.Sleep(ctx, backupDelay) != nil {
		return
	}
	forms, backoff := g.listForms(to), request.Backoff{Initial: announceRetryDelay, Max: announceAttemptCount * announceRetryDelay}
	for failureCount := 0; len(forms) > 0 && failureCount < announceAttemptCount; {
		response, err := rpc.Announce.Call(ctx, p.client, to.address, &forms[0])
		switch {
		case err == nil && response.NeedsHeader:
			forms = forms[1:]
		case err == nil || backoff.Wait(ctx) != nil:
			return
		default:
			failureCount++
		}
	}
}
