package provider

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/enrollment"
)

const (
	// The next request for the same units follows a ticket that proves unusable, or a refusal, after these delays.
	unusableTicketDelay = 2 * time.Second
	refusalDelay        = 15 * time.Second
	// An attempt to replace a ticket follows the previous one after this fraction of the ticket's remaining time,
	// and after half of the longest lease at the latest.
	ticketRetryDivisor = 24
)

// grant is what a registration has learned from the authorities. It is stored so
// that renewals continue after a restart during their outage.
type grant struct {
	Ticket epoch.Ticket
	// PublicAddress is the address in the latest record, if the intent uses it.
	PublicAddress netip.AddrPort
	// IsReachable is the flag of PublicAddress in that record.
	IsReachable bool `cbor:",omitempty"`
}

// ticketState is a worker's exchange with the authorities. At most one of its tasks runs, so they take effect in order.
type ticketState struct {
	grant                              grant
	ticketTask, releaseTask, spareTask task
	// spareRetryAt is when the units for the longest default address may be requested again.
	spareRetryAt int64
	// retryAt is when a ticket that is still valid may be requested again.
	retryAt int64
	// Until pausedUntil, another request for requestedUnitCount units would have the same result.
	pausedUntil        time.Time
	requestedUnitCount int
	// releasedAt is the withdrawnAt of the latest confirmed release, until the next ticket.
	releasedAt int64
	// checkedGeneration is that of the latest barrier that the worker has seen. After one, the ticket is claimed again at reclaimAt, which is otherwise 0.
	checkedGeneration uint64
	reclaimAt         int64
}

// lacksUnits reports whether requested needs a larger ticket than the provider has, or needs for its saved advertisement.
// The request then waits outside the core, which keeps that advertisement listed.
func (w *worker) lacksUnits(requested *intent) bool {
	unitLimit := max(int(w.grant.Ticket.UnitCount), w.state.saved.countUnits(w.public.address))
	return unitLimit > 0 && requested.countUnits(w.public.address) > unitLimit || requested.hasLeaseBelow(w.grant.Ticket.MinLease)
}

// hasLeaseBelow is false unless i is an advertisement.
func (i *intent) hasLeaseBelow(lease int64) bool {
	return i.isAdvertisement() && i.Advertisement.Lease.Milliseconds() < lease
}

// startTicketTask requests a ticket that admits the leases of the saved and the running intent, and that of blocked, which can be nil.
// A renewal omits the lease of a waiting change, for which the directory could defer it.
func (w *worker) startTicketTask(t *task, unitCount int, blocked *operation, handleResult func(*epoch.Ticket, error)) {
	requestTicket := w.provider.config.Authorities.RequestLongTicket
	if w.state.saved.hasLeaseBelow(epoch.LongLease) || blocked != nil && blocked.intent.hasLeaseBelow(epoch.LongLease) || !w.core.HasLongLeases() {
		requestTicket = w.provider.config.Authorities.RequestTicket
	}
	var ticket *epoch.Ticket
	w.startTask(t, func(ctx context.Context) (err error) {
		ticket, err = requestTicket(ctx, w.topic, unitCount)
		return err
	}, func(err error) { handleResult(ticket, err) })
}

// isTicketAging reports whether the ticket should be replaced before a renewal has to wait for that.
// A ticket without units reserves no capacity, so it is replaced at once.
func (w *worker) isTicketAging(now int64) bool {
	ticket := &w.grant.Ticket
	isAging := ticket.UnitCount == 0 || w.state.mayBeReleased || w.isReclaimDue(now) || now >= ticket.ExpiresAt-w.provider.getParameters().TicketLifetime/2
	return isAging && now >= w.retryAt
}

// observeBarriers schedules a claim after a restart of the directory, whose ledger can lack the ticket
// and would then merge the topic's shards. The claims of all providers spread over half of the longest lease.
func (w *worker) observeBarriers(now int64) {
	if generation := w.provider.findLatestBarrier(); generation > w.checkedGeneration {
		w.checkedGeneration, w.reclaimAt = generation, now+rand.N(w.provider.getParameters().MaxLease/2)
	}
}

// findLatestBarrier returns the generation of the latest cached barrier, or 0. A barrier can be cached after a later header.
func (p *Provider) findLatestBarrier() uint64 {
	for _, header := range slices.Backward(p.config.Resolver.ListHeaders()) {
		if header.IsBarrier() {
			return header.Generation
		}
	}
	return 0
}

func (w *worker) isReclaimDue(now int64) bool { return w.reclaimAt > 0 && now >= w.reclaimAt }

// isBanned reports whether the authorities have refused the latest ticket request because of a ban.
func (w *worker) isBanned() bool { return errors.Is(w.ticketTask.err, enrollment.ErrBanned) }

// mayBeBanned reports whether a ticket request must confirm a ban, which the latest check-in can have reported, or find its end.
func (w *worker) mayBeBanned() bool {
	config := &w.provider.config
	header := config.Resolver.GetLatestHeader()
	return w.isBanned() || header != nil && header.IsBanned(record.GetPublicKey(config.Key)) || errors.Is(config.Authorities.Status().Err, enrollment.ErrBanned)
}

// updateTicket makes the directory follow the state: an advertisement holds a ticket, and a withdrawal releases it.
// An advertisement after a withdrawal claims the ticket again once the release is confirmed, which cannot overtake it then.
func (w *worker) updateTicket(needsTicket bool, now int64) {
	w.observeBarriers(now)
	s, latest := &w.state, w.state.getLatestOperation()
	isReleased := s.withdrawnAt > 0 && s.withdrawnAt == w.releasedAt
	isAdvertising := w.applied.isAdvertisement()
	switch {
	case w.ticketTask.isRunning || w.releaseTask.isRunning || w.spareTask.isRunning:
	case needsTicket && w.startTicketRequest(w.core.GetUnitCount(), s.findOperation(w.running)):
	case isAdvertising && (isReleased || w.isTicketAging(now) || w.mayBeBanned()) && w.startTicketRequest(w.core.GetUnitCount(), nil):
	case latest != nil && w.isReady(latest) && w.lacksUnits(latest.intent) && w.startTicketRequest(latest.intent.countUnits(w.public.address), latest):
	case s.withdrawnAt > 0 && !isReleased && w.provider.config.Resolver.GetLatestHeader() != nil:
		w.startTicketRelease()
	case isReleased && s.State().PublishesRequests() && s.getLatestIntent() == nil:
		w.provider.history.addTopic(endedTopic{s.topic, s.withdrawnAt})
		s.withdrawnAt = 0
		for _, o := range w.finishing {
			o.needsWrite = o.needsWrite || w.disk.err != nil // The file still holds the withdrawal as unsaved.
		}
	case isAdvertising && latest == nil && w.ticketTask.err == nil && now >= w.spareRetryAt:
		w.requestSpareUnits(now)
	}
}

// requestSpareUnits enlarges the ticket for the longest default address, so that a change of the address needs no authority.
// That is a request of its own, because a refusal must not fail a write or a renewal of the ticket.
func (w *worker) requestSpareUnits(now int64) {
	p, unitCount := w.provider, w.state.saved.countUnits(getLongestAddress())
	if heldCount := int(w.grant.Ticket.UnitCount); heldCount == 0 || unitCount <= heldCount {
		return
	}
	w.spareRetryAt = now + p.getParameters().MaxLease/2
	w.startTicketTask(&w.spareTask, unitCount, nil, func(ticket *epoch.Ticket, err error) {
		if err == nil && int(ticket.UnitCount) >= unitCount {
			w.setTicket(ticket)
			w.spareRetryAt = 0
		}
	})
}

// startTicketRequest reports whether it has started one. blocked is the operation that cannot proceed without the ticket, or nil.
func (w *worker) startTicketRequest(unitCount int, blocked *operation) bool {
	p, needsShortLease := w.provider, w.ticketTask.err == nil && blocked != nil && blocked.intent.hasLeaseBelow(w.grant.Ticket.MinLease)
	if time.Now().Before(w.pausedUntil) && unitCount == w.requestedUnitCount && !needsShortLease {
		return false
	}
	w.requestedUnitCount = unitCount
	// A write's first attempt includes the units for the longest default address.
	if blocked != nil && w.ticketTask.err == nil {
		unitCount = max(unitCount, blocked.intent.countUnits(getLongestAddress()))
	}
	isSlotBeingReleased := p.hasWorker(func(other *worker) bool {
		return other != w && other.state.withdrawnAt > other.releasedAt && !other.state.getLatestIntent().isAdvertisement()
	})
	w.startTicketTask(&w.ticketTask, unitCount, blocked, func(ticket *epoch.Ticket, err error) {
		switch {
		case err == nil:
			w.setTicket(ticket)
		case errors.Is(err, ErrTopicLimit) && (isSlotBeingReleased || unitCount > w.requestedUnitCount):
		case errors.Is(err, ErrTopicLimit) && blocked != nil && blocked == w.state.getLatestOperation() && w.refuseForTopicLimit(blocked, err):
			w.ticketTask.err = nil
			return
		case errors.Is(err, ErrTopicLimit) || errors.Is(err, enrollment.ErrBanned):
			w.pausedUntil = time.Now().Add(refusalDelay)
		}
		if err != nil && blocked != nil {
			return // The attempts of a change postpone no renewal of the ticket.
		}
		now := p.config.Clock.Now().UnixMilli()
		parameters := p.getParameters()
		w.retryAt = now + min(min(w.grant.Ticket.ExpiresAt-now, parameters.TicketLifetime/2)/ticketRetryDivisor, parameters.MaxLease/2)
		if err != nil && w.grant.Ticket.ExpiresAt > now {
			p.config.Logger.Warn("cannot renew a ticket", "topic", w.state.topic, "expires_at", time.UnixMilli(w.grant.Ticket.ExpiresAt), "error", err)
		}
	})
	return true
}

func (w *worker) setTicket(ticket *epoch.Ticket) {
	previous := w.grant.Ticket
	w.grant.Ticket = *ticket
	w.disk.isGrantDirty = w.disk.isGrantDirty || ticket.ExpiresAt != previous.ExpiresAt || ticket.UnitCount != previous.UnitCount ||
		!slices.Equal(ticket.Signatures, previous.Signatures)
	w.pausedUntil = time.Now().Add(unusableTicketDelay)
	w.core.SetTicket(ticket)
	if w.state.withdrawnAt == w.releasedAt && w.state.getLatestIntent().isAdvertisement() {
		w.state.withdrawnAt = 0
	}
	w.releasedAt, w.state.mayBeReleased = 0, false
	if w.isReclaimDue(w.provider.config.Clock.Now().UnixMilli()) {
		w.reclaimAt, w.state.reportedAt = 0, 0
	}
}

// refuseForTopicLimit reports whether blocked has ended. A withdrawal does: the key holds no slot for the topic, so its lease cannot be renewed.
func (w *worker) refuseForTopicLimit(blocked *operation, err error) bool {
	switch {
	case blocked.intent.isWithdrawal():
		w.state.withdrawnAt, w.state.Known = max(w.state.withdrawnAt, blocked.version), max(w.state.Known, blocked.version)
		w.refuseOperation(blocked, fmt.Errorf("%w: topic=%q", ErrNotAdvertised, w.state.topic))
		for len(w.state.operations) > 0 {
			w.refuseOperation(w.state.operations[0], w.newNotSavedError(ErrSuperseded))
		}
	case blocked.waiterCount > 0 && !blocked.isSigned:
		w.refuseOperation(blocked, w.newNotSavedError(err))
	default:
		return false
	}
	return true
}

// startTicketRelease frees the topic's slot, and makes the directory remember the withdrawal.
// The ticket stays valid, so the cohort saves the withdrawal at the same time.
func (w *worker) startTicketRelease() {
	withdrawnAt, statedAt := w.state.withdrawnAt, w.state.withdrawnAt
	if w.provider.lacksVersion(epoch.Version3) {
		statedAt = 0
	}
	w.startTask(&w.releaseTask, func(ctx context.Context) error {
		return w.provider.config.Authorities.ReleaseTicket(ctx, w.topic, statedAt)
	}, func(err error) {
		// A banned key has no slots.
		if err == nil || errors.Is(err, enrollment.ErrBanned) {
			w.releasedAt, w.pausedUntil, w.releaseTask.err = withdrawnAt, time.Time{}, nil
		}
	})
}
