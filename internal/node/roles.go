package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/node/discovery/enrollment"
)

// Mean periods of maintenance, for a peer with and without a seat.
const (
	seatInterval = 2 * time.Second
	idleInterval = 30 * time.Second
)

// handleAnnouncement caches the announced header and starts the announced seats and
// replicas. Both services check the claim against the cohort's descriptor.
func (p *Peer) handleAnnouncement(announcement *message.Announcement) {
	// Anyone can replay an old header, and each seat that it claims costs downloads.
	if announcement.Header.Header.Generation+enrollment.MaxAnnouncementCount <= p.resolver.GetLatestGeneration() {
		return
	}
	header, err := p.resolver.AddHeader(announcement.Header)
	if err != nil || p.config.Mode != ModeServe {
		return
	}
	for _, index := range announcement.Seats {
		if index >= 0 && index < len(header.Cohorts) {
			p.member.Assign(header.GetCohortID(index))
		}
	}
	for _, slot := range announcement.Replicas {
		p.replica.Assign(header.Generation, slot.Cohort)
	}
	if len(announcement.Seats) > 0 {
		p.wakeRoles()
	}
}

// wakeRoles makes maintainRoles inspect the roles now, and frequently for a while.
func (p *Peer) wakeRoles() {
	select {
	case p.seatAssigned <- struct{}{}:
	default:
	}
}

// maintainRoles supports the peer's seats and replicas until ctx ends.
func (p *Peer) maintainRoles(ctx context.Context) {
	var assignedAt time.Time // inspectRoles sees a new seat only once its descriptor has arrived
	var prefetches sync.WaitGroup
	defer prefetches.Wait()
	for ctx.Err() == nil {
		pagesChanged := p.resolver.Lists().Changed()
		changed, seats, interval := p.resolver.Changed(), p.inspectRoles(), idleInterval
		if len(seats) > 0 || time.Since(assignedAt) < idleInterval {
			interval = seatInterval
		}
		select {
		case <-ctx.Done():
		case <-changed:
			prefetches.Go(func() { p.prefetchSuccessors(ctx, seats) })
		case <-pagesChanged:
		case <-p.seatAssigned:
			assignedAt = time.Now()
		case <-time.After(interval/2 + rand.N(interval)):
			p.maintainSeats(ctx, seats)
		}
	}
}

// inspectRoles assigns the roles that cached descriptors give the peer in the active
// and the announced generation, so that neither a lost announcement nor a restart
// without authorities leaves them vacant. It returns the cohorts in which the peer sits.
func (p *Peer) inspectRoles() (seats []*epoch.Cohort) {
	headers := []*epoch.Header{p.resolver.GetActiveHeader(p.Now().UnixMilli()), p.resolver.GetLatestHeader()}
	for _, header := range slices.Compact(headers) {
		for index := 0; header != nil && index < len(header.Cohorts); index++ {
			cohort, _ := p.resolver.GetCachedCohort(header, index)
			if cohort != nil && cohort.FindSeat(p.ID(), p.config.Keys.Seat.PublicKey()) >= 0 {
				p.member.Assign(header.GetCohortID(index))
				seats = append(seats, cohort)
			}
			if cohort != nil && slices.Contains(cohort.Replicas, p.getPublicAddress()) {
				p.replica.Assign(header.Generation, index)
			}
		}
	}
	p.replica.InspectSlots()
	stats := p.member.Stats()
	isSeated := len(seats)+stats.SeatCount+stats.SealedSeatCount+p.replica.Stats().FollowedTopics > 0
	p.resolver.SetSeated(isSeated)
	return seats
}

// maintainSeats stores what a restart needs, and fetches the headers and descriptors that the seats have missed.
func (p *Peer) maintainSeats(ctx context.Context, seats []*epoch.Cohort) {
	p.resolver.SaveCache()
	// A seat without recent certificates may have missed the end of its generation.
	if p.member.Stats().CertificateAge.Milliseconds() > 2*p.config.Genesis.Parameters.RoundInterval {
		p.resolver.PollHeaders(ctx)
	}
	p.prefetchSuccessors(ctx, seats)
}

// prefetchSuccessors fetches the descriptor of each seat's successor, for which providers and seekers will ask this peer first.
func (p *Peer) prefetchSuccessors(ctx context.Context, seats []*epoch.Cohort) {
	ctx, cancel := context.WithTimeout(ctx, seatInterval)
	defer cancel()
	for _, cohort := range seats {
		latest := p.resolver.GetLatestHeader()
		if cohort.Index >= len(latest.Cohorts) {
			continue
		}
		if _, err := p.resolver.GetCohort(ctx, latest, cohort.Index); err != nil {
			p.config.Logger.Debug("seat maintenance failed", "cohort", cohort.Index, "error", err)
			return
		}
	}
}
