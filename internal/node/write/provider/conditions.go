package provider

import (
	"net/netip"
	"time"
)

// maxClockDrift is the change of the clock against monotonic time from which the workers' timers are set again.
const maxClockDrift = 100 * time.Millisecond

// conditions holds the inputs of the workers that change without a notification.
type conditions struct {
	isSynchronized, mayBeBanned bool
	publicAddress               netip.AddrPort
	generation                  uint64
}

// conditionMonitor holds the inputs for which CheckConditions last woke the workers.
type conditionMonitor struct {
	conditions conditions
	// clockOrigin is the clock's time minus the provider's uptime. A correction or a suspension moves it.
	clockOrigin time.Time
}

// CheckConditions wakes the workers if the clock, the public address, the latest header or a ban has changed.
// One goroutine must call it every few seconds, because timers stop while a machine is suspended.
// It reports whether the provider has a registration.
func (p *Provider) CheckConditions() (hasRegistrations bool) {
	if p.countOperations(func(*operation) bool { return true }) == 0 {
		p.monitor = conditionMonitor{}
		return false
	}
	config := &p.config
	current := conditionMonitor{
		conditions{config.Clock.IsSynchronized(), config.MayBeBanned(), config.GetPublicAddress(), config.Resolver.GetLatestGeneration()},
		config.Clock.Now().Round(0).Add(-time.Since(p.startedAt)),
	}
	if current.conditions != p.monitor.conditions || current.clockOrigin.Sub(p.monitor.clockOrigin).Abs() > maxClockDrift {
		p.monitor = current
		p.wakeWorkers()
	}
	return true
}
