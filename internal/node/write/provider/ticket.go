package provider

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/epoch"
)

const (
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
	// MayBeReleased is set from the first request to release Ticket until the next ticket. Only a withdrawal then uses it.
	MayBeReleased bool `cbor:",omitempty"`

	// isReleasing is set until the authorities confirm a release, and isReleased from then until the next ticket request.
	isReleasing, isReleased bool
	// retryAt is when a ticket that is still valid may be requested again.
	retryAt int64
	// Until pausedUntil, another request for requestedUnitCount units would have the same result.
	pausedUntil        time.Time
	requestedUnitCount int
}

func (w *worker) loadGrant() {
	w.grant, w.isGrantDirty = w.provider.store.loadGrant(w.topic)
	w.grant.isReleasing = w.grant.MayBeReleased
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

// setMayBeReleased stores a change before the worker acts on it.
func (w *worker) setMayBeReleased(mayBeReleased bool) {
	if w.grant.MayBeReleased != mayBeReleased {
		w.grant.MayBeReleased, w.isGrantDirty = mayBeReleased, false
		w.provider.store.replaceGrant(w.topic, w.grant)
	}
}

// updateTicket makes the directory's view follow the current intent: an advertisement holds a ticket, and
// a withdrawal releases it. A release always ends before the next request, so it cannot overtake that.
func (w *worker) updateTicket(needsTicket bool, now int64) {
	switch {
	case w.ticketTask.isRunning:
	case !w.grant.isReleasing && (needsTicket || w.isTicketAging(now)):
		w.startTicketRequest()
	case w.grant.isReleasing || w.current.intent.isWithdrawal() && !w.grant.isReleased:
		w.startTicketRelease()
	}
}

// isTicketAging reports whether the ticket should be replaced before a renewal has to wait for that.
// A ticket that has no units reserves no capacity, so it is replaced at once.
func (w *worker) isTicketAging(now int64) bool {
	ticket := &w.grant.Ticket
	isAging := ticket.UnitCount == 0 || now >= ticket.ExpiresAt-w.provider.getParameters().TicketLifetime/2
	isVoid := w.isBanned() || w.provider.config.MayBeBanned()
	return (isVoid || isAging && now >= w.grant.retryAt) && !w.current.intent.isWithdrawal()
}

func (w *worker) isBanned() bool { return errors.Is(w.ticketTask.err, ErrBanned) }

func (w *worker) startTicketRequest() {
	p, core := w.provider, w.core
	unitCount := core.GetUnitCount()
	if time.Now().Before(w.grant.pausedUntil) && unitCount == w.grant.requestedUnitCount {
		return
	}
	w.grant.requestedUnitCount = unitCount
	w.grant.isReleased = false
	isSlotBeingReleased := p.countOperations(func(o *operation) bool { return o != w.current && o.intent.isWithdrawal() }) > 0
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
			w.grant.Ticket, w.isGrantDirty = *ticket, true
			w.setMayBeReleased(false)
			w.grant.pausedUntil = time.Now().Add(unusableTicketDelay)
			core.SetTicket(ticket)
		case errors.Is(err, ErrBanned):
			w.grant.pausedUntil = time.Now().Add(banDelay)
		case core.Status().Confirmation != nil:
			p.config.Logger.Warn("cannot renew a ticket", "topic", w.current.intent.Topic,
				"expires_at", time.UnixMilli(w.grant.Ticket.ExpiresAt), "error", err)
		case errors.Is(err, ErrTopicLimit) && !isSlotBeingReleased && !w.current.stored.IsSaved:
			w.removeOperation(err)
		}
	})
}

// startTicketRelease frees the topic's slot, and makes the directory remember the withdrawal. The
// ticket stays valid, so the cohort saves the withdrawal at the same time.
func (w *worker) startTicketRelease() {
	w.setMayBeReleased(true)
	w.grant.isReleasing, w.grant.pausedUntil = true, time.Time{}
	w.startTask(&w.ticketTask, func(ctx context.Context) error {
		return w.provider.config.ReleaseTicket(ctx, w.topic)
	}, func(err error) {
		// The directory refuses every claim of a banned key, and cohorts refuse its records.
		if err == nil || errors.Is(err, ErrBanned) {
			w.grant.isReleasing, w.grant.isReleased = false, true
		}
	})
}
