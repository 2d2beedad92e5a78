package node

import (
	"context"
	"sync"
	"time"

	"example.com/cohortnet/internal/network/request"
)

const (
	// departureTimeout bounds the delay that unreachable authorities add to a shutdown.
	departureTimeout = 3 * time.Second
	// renewalTimeout bounds the wait for the receipts of the last renewals.
	renewalTimeout = 3 * time.Second
	// handoverTimeout bounds the time for which a departing peer keeps its seats.
	handoverTimeout      = 30 * time.Second
	handoverPollInterval = 200 * time.Millisecond
)

// Shutdown is Close after a clean departure: a serving peer asks the directory for no further seats.
// If one of its cohorts could not seal without it, it keeps voting until the successors have the
// state. It then renews the leases that a short restart would lose. The end of ctx, or handoverTimeout, ends both waits.
func (p *Peer) Shutdown(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	defer context.AfterFunc(p.ctx, cancel)()
	renewAfter := time.Now().Add(handoverTimeout - renewalTimeout)
	renewLeases := sync.OnceFunc(func() { p.renewLeases(ctx) })
	if p.announceDeparture(ctx) {
		p.config.Logger.Info("waiting for other peers to take over this node's seats", "timeout", handoverTimeout)
		for !p.member.IsHandedOver() && ctx.Err() == nil {
			if time.Now().After(renewAfter) {
				renewLeases()
			}
			_ = request.Sleep(ctx, handoverPollInterval) // the loop condition handles cancellation
		}
	}
	renewLeases()
	return p.Close()
}

func (p *Peer) renewLeases(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	if p.provider != nil {
		p.provider.PrepareShutdown(ctx)
	}
}

func (p *Peer) announceDeparture(ctx context.Context) (isSeatNeeded bool) {
	if p.config.Mode != ModeServe || p.ctx.Err() != nil || !p.admission.Status().Admitted {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, departureTimeout)
	defer cancel()
	isSeatNeeded, err := p.admission.Depart(ctx)
	if err != nil {
		p.config.Logger.Info("stopping without notice to the directory", "error", err)
	}
	return isSeatNeeded
}
