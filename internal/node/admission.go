package node

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/discovery/address"
	"example.com/cohortnet/internal/node/discovery/enrollment"
)

// suspensionThreshold is the gap in wall time that shows that the machine was suspended.
const suspensionThreshold = 30 * time.Second

func (p *Peer) startAdmission() (err error) {
	config := &p.config
	if config.Mode == ModeSeek {
		return nil
	}
	p.admission, err = enrollment.New(enrollment.Config{
		Genesis: config.Genesis, Client: p.client, Mux: p.mux, IdentityKey: config.Keys.Identity, SeatKey: config.Keys.Seat,
		PublicPort: config.PublicAddress.Port(), Invitation: config.Invitation, OnAnnouncement: p.handleAnnouncement, Logger: config.Logger,
		StartClockReading: p.clock.StartReading, OnAuthorities: p.hostnames.AddAuthorities, Headers: p.resolver,
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	p.addressTracker = address.NewTracker(address.Config{
		Network: config.Genesis.NetworkID(), Client: p.client, SamplePeers: p.resolver.SamplePeers, ResolveCohort: p.resolveAnyCohort,
		GetReportedAddress: func() netip.AddrPort { return p.admission.Status().ObservedAddress }, TriggerCheckIn: p.admission.TriggerCheckIn,
	})
	return nil
}

// WaitAdmitted blocks until the directory has admitted the peer. In ModeSeek it returns at once.
func (p *Peer) WaitAdmitted(ctx context.Context) error {
	if p.admission == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.ctx, cancel)()
	return p.admission.WaitAdmitted(ctx)
}

// findAdmissionProblem returns nil if the peer is admitted, needs no admission, or cannot ask for it.
func (p *Peer) findAdmissionProblem() error {
	if p.admission == nil {
		return nil
	}
	if state := p.admission.Status(); !state.Admitted && !state.IsDirectoryUnreachable {
		return state.Err
	}
	return nil
}

func (p *Peer) getPublicAddress() netip.AddrPort {
	if p.config.PublicAddress.IsValid() {
		return p.config.PublicAddress
	}
	observed := p.addressTracker.GetAddress()
	return netip.AddrPortFrom(observed.Addr(), cmp.Or(p.admission.GetPublicPort(), observed.Port()))
}

// maintainAdmission makes the peer check in early after a suspension or an address change, until ctx ends.
func (p *Peer) maintainAdmission(ctx context.Context) {
	for wallTime := p.config.Now().Round(0); request.Sleep(ctx, address.CheckInterval) == nil; {
		previous := wallTime
		wallTime = p.config.Now().Round(0)
		if wallTime.Sub(previous) > suspensionThreshold {
			p.admission.TriggerCheckIn()
		}
		// A serving peer finds its replica slots by its address, also after a restart without authorities.
		lacksAddress := p.config.Mode == ModeServe && !p.getPublicAddress().IsValid()
		if p.config.PublicAddress.IsValid() || !lacksAddress && !p.provider.UsesPublicAddress() || p.countRelays() > 0 {
			continue
		}
		if err := p.addressTracker.CheckAddress(ctx); err != nil {
			p.config.Logger.Debug("cannot check the external address", "error", err)
		} else if lacksAddress {
			p.wakeRoles()
		}
	}
}

func (p *Peer) describeAdmission(status *Status) {
	state := p.admission.Status()
	status.Admitted, status.Reachable, status.PublicAddress = state.Admitted, state.Reachable, p.getPublicAddress()
	if state.Admitted {
		status.TicketExpiresAt = time.UnixMilli(state.ExpiresAt)
	}
	if state.Err != nil {
		status.AdmissionError = state.Err.Error()
	}
}
