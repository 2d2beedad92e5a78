package peer

import (
	"context"
	"slices"
	"time"

	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/wire"
)

// roleInterval is the period of a peer's maintenance while it has a seat or a replica slot.
const roleInterval = 2 * time.Second

// handleAnnouncement caches the announced header and starts the announced seats and
// replicas. Both services check the claim against the cohort's descriptor.
func (p *Peer) handleAnnouncement(announcement *wire.Announcement) {
	header, err := p.resolver.AddHeader(&announcement.Header)
	if err != nil || p.config.Mode != ModeServe {
		return
	}
	for _, index := range announcement.Seats {
		if index >= 0 && index < len(header.Descriptors) {
			p.member.Assign(header.Generation, index)
		}
	}
	for _, slot := range announcement.Replicas {
		p.replica.Assign(header.Generation, slot.Cohort)
	}
	if len(announcement.Seats)+len(announcement.Replicas) > 0 {
		select {
		case p.roleAssigned <- struct{}{}:
		default:
		}
	}
}

// maintainRoles supports the peer's seats and replicas until ctx ends. A peer
// without either wakes only once per header.
func (p *Peer) maintainRoles(ctx context.Context) {
	// Until a newly assigned role's descriptor has arrived, inspectRoles cannot see it.
	const assignmentTimeout = time.Minute
	var assignedAt time.Time
	for ctx.Err() == nil {
		changed := p.resolver.Changed()
		seats, hasRole := p.inspectRoles()
		var tick <-chan time.Time
		if hasRole || time.Since(assignedAt) < assignmentTimeout {
			tick = time.After(roleInterval)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-p.roleAssigned:
			assignedAt = time.Now()
		case <-tick:
			p.maintainSeats(ctx, seats)
		}
	}
}

// inspectRoles assigns the roles that cached descriptors give the peer in the active
// and the announced generation, so that neither a lost announcement nor a restart
// without authorities leaves them vacant. It returns the cohorts in which the peer sits.
func (p *Peer) inspectRoles() (seats []*epoch.Cohort, hasRole bool) {
	headers := []*epoch.Header{p.resolver.GetActiveHeader(p.Now().UnixMilli()), p.resolver.GetLatestHeader()}
	for _, header := range slices.Compact(headers) {
		for index := 0; header != nil && index < len(header.Descriptors); index++ {
			cohort, _ := p.resolver.GetCachedCohort(header, index)
			if cohort != nil && cohort.FindSeat(p.ID(), p.config.Keys.Seat.PublicKey()) >= 0 {
				p.member.Assign(header.Generation, index)
				seats = append(seats, cohort)
			}
			if cohort != nil && slices.Contains(cohort.Replicas, p.getPublicAddress()) {
				p.replica.Assign(header.Generation, index)
				hasRole = true
			}
		}
	}
	stats := p.member.Stats()
	isSeated := len(seats)+stats.SeatCount+stats.SealedSeatCount+p.replica.Stats().FollowedTopics > 0
	p.resolver.SetSeated(isSeated)
	return seats, hasRole || isSeated
}

// maintainSeats keeps the clock checked, and fetches the descriptor of each seat's
// successor, for which providers and seekers will ask this peer first.
func (p *Peer) maintainSeats(ctx context.Context, seats []*epoch.Cohort) {
	ctx, cancel := context.WithTimeout(ctx, roleInterval)
	defer cancel()
	for _, cohort := range seats {
		err := p.clock.Synchronize(ctx, cohort)
		if latest := p.resolver.GetLatestHeader(); err == nil && cohort.Index < len(latest.Descriptors) {
			_, err = p.resolver.GetCohort(ctx, latest, cohort.Index)
		}
		if err != nil {
			p.config.Logger.Debug("seat maintenance failed", "cohort", cohort.Index, "error", err)
			return
		}
	}
}
