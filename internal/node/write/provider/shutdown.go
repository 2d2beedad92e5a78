package provider

import (
	"context"
	"time"

	"example.com/cohortnet/internal/network/request"
)

const (
	// restartMargin covers the time from a restart until the first renewal is in complete results.
	restartMargin = 20 * time.Second
	// shutdownPollInterval is how often PrepareShutdown checks for the receipts.
	shutdownPollInterval = 50 * time.Millisecond
)

// PrepareShutdown renews each lease that could end before the provider has renewed it after a downtime of
// a third of that lease, and reports pending changes. It returns once those are confirmed, or ctx or the provider has ended.
func (p *Provider) PrepareShutdown(ctx context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, w := range p.workers {
		w.needsFinalRenewal = true
		w.wake()
	}
	for ctx.Err() == nil && p.ctx.Err() == nil && p.hasWorker(func(w *worker) bool { return w.needsFinalRenewal }) {
		p.mutex.Unlock()
		_ = request.Sleep(ctx, shutdownPollInterval) // the loop condition handles cancellation
		p.mutex.Lock()
	}
}

// updateFinalRenewal starts the renewal that PrepareShutdown has asked for, and notices its end.
func (w *worker) updateFinalRenewal() {
	clock, saved := w.provider.config.Clock, w.state.saved
	if !w.needsFinalRenewal || w.applied == nil || !clock.IsSynchronized() {
		w.needsFinalRenewal = false
		return
	}
	now := clock.Now()
	isRenewing := saved != nil && w.core.RenewEarly(now.UnixMilli(), now.Add(saved.Advertisement.Lease/3+restartMargin).UnixMilli())
	w.needsFinalRenewal = isRenewing || w.needsChangeReport()
}
