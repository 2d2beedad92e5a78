package node

import (
	"context"
	"time"

	"example.com/cohortnet/internal/node/discovery/address"
)

const (
	// suspensionThreshold is the gap in wall time that shows that the machine was suspended.
	suspensionThreshold = 30 * time.Second
	// idleCheckInterval replaces address.CheckInterval for a peer that has its address and no registration.
	idleCheckInterval = suspensionThreshold / 2
	// minClockStep is the least change of the corrected time, relative to the timers, that wakes the registrations.
	minClockStep = 100 * time.Millisecond
)

// watchConditions reacts to a suspension, a clock step and an address change, until ctx ends. No timer reports those.
func (p *Peer) watchConditions(ctx context.Context) {
	timer := time.NewTimer(address.CheckInterval)
	defer timer.Stop()
	admissionChanged, publicAddress := p.admission.Changed(), p.getPublicAddress()
	for previous, isIdle := p.readClocks(), false; ; {
		select {
		case <-ctx.Done():
			return
		case <-p.advertised:
			if isIdle {
				isIdle = false
				timer.Reset(address.CheckInterval)
			}
		case <-admissionChanged:
			admissionChanged = p.admission.Changed()
			p.provider.WakeWorkers()
		case <-timer.C:
			previous = p.checkClocks(previous)
			lacksAddress := p.checkAddress(ctx)
			if isIdle = !lacksAddress && !p.provider.HasRegistrations(); isIdle {
				timer.Reset(idleCheckInterval)
			} else {
				timer.Reset(address.CheckInterval)
			}
		}
		if current := p.getPublicAddress(); current != publicAddress {
			publicAddress = current
			p.provider.WakeWorkers()
		}
	}
}

// clockReadings holds simultaneous readings. Only monotonic stops while the machine is suspended.
type clockReadings struct{ wall, corrected, monotonic time.Time }

func (p *Peer) readClocks() clockReadings {
	return clockReadings{p.config.Now().Round(0), p.Now().Round(0), time.Now()}
}

// checkClocks compares the clocks with previous, and returns their new readings.
func (p *Peer) checkClocks(previous clockReadings) clockReadings {
	current := p.readClocks()
	if current.wall.Sub(previous.wall) > suspensionThreshold {
		p.admission.TriggerCheckIn()
	}
	step := current.corrected.Sub(previous.corrected) - current.monotonic.Sub(previous.monotonic)
	if step.Abs() >= minClockStep || !p.clock.Coarse().IsSynchronized() {
		p.provider.WakeWorkers()
	}
	return current
}

// checkAddress looks for a change of the external address if the peer depends on it.
func (p *Peer) checkAddress(ctx context.Context) (lacksAddress bool) {
	// A serving peer finds its replica slots by its address, also after a restart without authorities.
	lacksAddress = p.config.Mode == ModeServe && !p.getPublicAddress().IsValid()
	if p.config.PublicAddress.IsValid() || !lacksAddress && !p.provider.UsesPublicAddress() || p.countRelays() > 0 {
		return lacksAddress
	}
	if err := p.addressTracker.CheckAddress(ctx); err != nil {
		p.config.Logger.Debug("cannot check the external address", "error", err)
	} else if lacksAddress {
		p.wakeRoles()
	}
	return lacksAddress
}

// reportAdvertisement ends an idle interval of watchConditions.
func (p *Peer) reportAdvertisement() {
	select {
	case p.advertised <- struct{}{}:
	default:
	}
}
