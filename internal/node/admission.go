package node

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/node/discovery/address"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/storage"
)

func (p *Peer) startAdmission() (err error) {
	config := &p.config
	if config.Mode == ModeSeek {
		return nil
	}
	storedTokens, _ := config.FS.ReadFile(config.getPath(hostTokenFile)) // without the file, the authorities issue new ones
	p.admission, err = enrollment.New(enrollment.Config{
		Genesis: config.Genesis, Client: p.client, Mux: p.mux, IdentityKey: config.Keys.Identity, SeatKey: config.Keys.Seat,
		PublicPort: config.PublicAddress.Port(), Invitation: config.Invitation, OnAnnouncement: p.handleAnnouncement, Logger: config.Logger,
		StartClockReading: p.clock.StartReading, OnAuthorities: p.hostnames.AddAuthorities, Headers: p.resolver,
		StoredTokens: storedTokens, StoreTokens: p.storeHostTokens,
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

func (p *Peer) storeHostTokens(encoded []byte) {
	if err := storage.WriteFile(p.config.FS, p.config.getPath(hostTokenFile), encoded); err != nil {
		p.config.Logger.Warn("cannot store the host tokens", "error", err)
	}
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
