package node

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/network/hedge"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/enrollment"
)

const (
	// observationInterval leaves time for a check-in and a round within 10 s of an address change.
	observationInterval = 3 * time.Second
	// observerCount peers must report the same new address before the authorities are asked.
	observerCount = 3
)

func (p *Peer) startAdmission() (err error) {
	config := &p.config
	if config.Mode == ModeSeek {
		return nil
	}
	p.admission, err = enrollment.New(enrollment.Config{
		Genesis: config.Genesis, Client: p.client, Mux: p.mux, IdentityKey: config.Keys.Identity, SeatKey: config.Keys.Seat,
		PublicPort: config.PublicAddress.Port(), Invitation: config.Invitation, OnAnnouncement: p.handleAnnouncement, Logger: config.Logger,
		OnAuthorities: p.hostnames.AddAuthorities,
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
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

func (p *Peer) getPublicAddress() netip.AddrPort {
	if p.config.PublicAddress.IsValid() {
		return p.config.PublicAddress
	}
	return p.admission.Status().ObservedAddress
}

// maintainAdmission makes the peer check in early after a suspension or an address change, until ctx ends.
func (p *Peer) maintainAdmission(ctx context.Context) {
	var reportedAddress netip.AddrPort
	for wallTime := p.config.Now().Round(0); hedge.Sleep(ctx, observationInterval) == nil; {
		previous := wallTime
		if wallTime = p.config.Now().Round(0); wallTime.Sub(previous) > 10*observationInterval {
			p.admission.TriggerCheckIn()
		}
		if p.config.PublicAddress.IsValid() || !p.provider.UsesPublicAddress() {
			continue
		}
		if address, err := p.observeAddress(ctx); err == nil && address != p.getPublicAddress() && address != reportedAddress {
			reportedAddress = address
			p.admission.TriggerCheckIn()
		}
	}
}

// observeAddress returns the peer's address as other peers see it. The result is only a hint,
// which spares the authorities a request from every provider every few seconds.
func (p *Peer) observeAddress(ctx context.Context) (observed netip.AddrPort, _ error) {
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true}), observationInterval)
	defer cancel()
	current, counts := p.getPublicAddress(), make(map[netip.Addr]int)
	err := hedge.Race[*netip.AddrPort]{
		InitialCount: 1, HedgeCount: 1, HedgeDelay: observationInterval / 8, CallTimeout: observationInterval,
		Next: hedge.Iterate(p.resolver.SamplePeers()),
		Call: rpc.ObserveAddress.Prepare(p.client, &rpc.Empty{}),
		Handle: func(_ netip.AddrPort, response *netip.AddrPort, err error) hedge.Verdict {
			if err != nil {
				return hedge.Replace
			}
			if observed = *response; current.Port() == 0 { // behind a symmetric NAT each observer sees another port
				observed = netip.AddrPortFrom(observed.Addr(), 0)
			}
			if counts[observed.Addr()]++; observed == current || counts[observed.Addr()] == observerCount {
				return hedge.Done
			}
			return hedge.Replace
		},
	}.Run(ctx)
	return observed, err
}

func handleObserveAddress(_ context.Context, from netip.AddrPort, _ *rpc.Empty) (*netip.AddrPort, error) {
	return &from, nil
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
