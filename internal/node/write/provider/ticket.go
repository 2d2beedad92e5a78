package provider

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/discovery/enrollment"
)

const (
	releaseTimeout = 3 * time.Second
	// The next request follows a ticket that proves unusable, or a ban, after these delays.
	unusableTicketDelay = 2 * time.Second
	banDelay            = 15 * time.Second
	// ticketRetryCount attempts to replace a ticket fit in the second half of its lifetime.
	ticketRetryCount = 24
)

// grant is what a registration has learned from the authorities. It is stored so
// that renewals continue after a restart during their outage.
type grant struct {
	Ticket epoch.Ticket
	// PublicAddress is the address in the latest record, if the intent uses it.
	PublicAddress netip.AddrPort

	// retryAt is when a ticket that is still valid may be requested again.
	retryAt int64
	// Until pausedUntil, another request for requestedUnitCount units would have the same result.
	pausedUntil        time.Time
	requestedUnitCount int
}

func (w *worker) loadGrant() {
	w.grant, w.isGrantDirty = w.provider.store.loadGrant(w.topic)
	if w.grant.Ticket.ExpiresAt > 0 {
		w.core.SetTicket(&w.grant.Ticket)
	}
}

// storeGrant runs after a record is saved, so that a slow disk delays no submission.
func (w *worker) storeGrant() {
	if w.isGrantDirty {
		w.provider.store.saveGrant(w.topic, w.grant)
		w.isGrantDirty = false
	}
}

// isTicketAging reports whether the ticket should be replaced before a renewal has to wait for that.
// A ticket without units reserves no capacity, so it is replaced at once.
func (w *worker) isTicketAging(now int64) bool {
	ticket := &w.grant.Ticket
	isAging := ticket.UnitCount == 0 || now >= ticket.ExpiresAt-w.provider.getParameters().TicketLifetime/2
	return isAging && now >= w.grant.retryAt && !w.current.intent.isWithdrawal()
}

func (w *worker) startTicketRequest() {
	p, core := w.provider, w.core
	unitCount := core.GetUnitCount()
	if time.Now().Before(w.grant.pausedUntil) && unitCount == w.grant.requestedUnitCount {
		return
	}
	w.grant.requestedUnitCount = unitCount
	isSlotBeingReleased := p.releaseCount.Load() > 0
	var ticket *epoch.Ticket
	w.startTask(&w.ticketTask, func(ctx context.Context) (err error) {
		ticket, err = p.config.RequestTicket(ctx, w.topic, unitCount)
		return err
	}, func(err error) {
		if core != w.core {
			return // The topic's slot was released meanwhile.
		}
		w.grant.retryAt = p.config.Clock.Now().UnixMilli() + p.getParameters().TicketLifetime/2/ticketRetryCount
		switch {
		case err == nil:
			w.grant.Ticket = *ticket
			w.isGrantDirty = true
			w.grant.pausedUntil = time.Now().Add(unusableTicketDelay)
			core.SetTicket(ticket)
		case errors.Is(err, enrollment.ErrBanned):
			w.grant.pausedUntil = time.Now().Add(banDelay)
		case core.Status().Confirmation != nil:
			p.config.Logger.Warn("cannot renew a ticket", "topic", w.current.intent.Topic,
				"expires_at", time.UnixMilli(w.grant.Ticket.ExpiresAt), "error", err)
		case errors.Is(err, ErrTopicLimit) && !isSlotBeingReleased && !w.current.stored.IsSaved:
			w.removeOperation(err)
		}
	})
}

// releaseTicket frees the topic's slot. If that fails, the slot becomes free when its ticket expires.
func (w *worker) releaseTicket() {
	config := &w.provider.config
	ctx, cancel := context.WithTimeout(w.ctx, releaseTimeout)
	defer cancel()
	if err := config.ReleaseTicket(ctx, w.topic); err != nil {
		config.Logger.Debug("cannot release a ticket", "topic", w.current.intent.Topic, "error", err)
	}
}
