package provider

import (
	"time"

	"example.com/cohortnet/internal/protocol/registration"
)

// An idle worker runs idlePollCount times per lease, for the age of its ticket and for bans.
const idlePollCount = 16

// getPollInterval returns the longest time for which the worker may sleep. It requires the provider's mutex.
func (w *worker) getPollInterval() time.Duration {
	saved := w.state.saved
	isSettled := w.progress.IsConfirmed && saved.isAdvertisement() && w.applied == saved && len(w.state.operations)+len(w.finishing) == 0
	hasFailure := w.disk.err != nil || w.ticketTask.err != nil || w.needsChangeReport()
	if !isSettled || hasFailure || w.state.State() != registration.StateCurrent {
		return pollInterval
	}
	return max(saved.Advertisement.Lease/idlePollCount, pollInterval)
}

// WakeWorkers makes each registration read the clock and the external address again. Call it after a change of either.
func (p *Provider) WakeWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, w := range p.workers {
		w.wake()
	}
}

// HasRegistrations reports whether any topic is advertised or being withdrawn.
func (p *Provider) HasRegistrations() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.workers) > 0
}
