package node

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// departureTimeout bounds the delay that unreachable authorities add to a shutdown.
	departureTimeout = 3 * time.Second
	// renewalTimeout bounds the wait for the receipts of the last renewals.
	renewalTimeout = 3 * time.Second
	// handoverTimeout bounds the time for which a departing peer keeps its seats.
	handoverTimeout      = 30 * time.Second
	handoverPollInterval = 200 * time.Millisecond
	// A survey asks surveySize members whether they stop too. If 40% lie, stop or are down, 1 in 10,000 takes the network for stopping.
	surveySize          = 16
	surveyTimeout       = time.Second
	surveyInterval      = 3 * time.Second
	runningShareDivisor = 8
)

// Shutdown is Close after a clean departure: a serving peer asks the directory for no further seats.
// It keeps voting until its cohorts have shown a quorum without it or, if the directory replaces them, until the successors
// have the state. It then renews the leases that a short restart would lose. The end of ctx, or handoverTimeout, ends both waits.
func (p *Peer) Shutdown(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	defer context.AfterFunc(p.ctx, cancel)()
	beforeRenewal, cancelWait := context.WithTimeout(ctx, handoverTimeout-renewalTimeout)
	defer cancelWait()
	p.isStopping.Store(true)
	if p.announceDeparture(ctx) {
		p.config.Logger.Info("waiting for other peers to take over this node's seats", "timeout", handoverTimeout)
		p.waitForHandover(beforeRenewal)
		p.renewLeases(ctx)
		p.waitForHandover(ctx)
	} else {
		p.waitForRelease(beforeRenewal)
		p.renewLeases(ctx)
	}
	return p.Close()
}

func (p *Peer) waitForHandover(ctx context.Context) {
	for !p.member.IsHandedOver() && ctx.Err() == nil {
		_ = request.Sleep(ctx, handoverPollInterval) // the loop condition handles cancellation
	}
}

// waitForRelease is member.Service.WaitForRelease, unless the whole network stops. No member would then return to release the peer.
func (p *Peer) waitForRelease(ctx context.Context) {
	if p.config.Mode != ModeServe || p.ctx.Err() != nil || !p.member.IsNeeded() {
		return
	}
	p.config.Logger.Info("waiting until this node's cohorts have a quorum without it", "timeout", handoverTimeout)
	var surveys sync.WaitGroup
	defer surveys.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	surveys.Go(func() {
		defer cancel()
		for ctx.Err() == nil && !p.isNetworkStopping(ctx) {
			_ = request.Sleep(ctx, surveyInterval) // the loop condition handles cancellation
		}
	})
	p.member.WaitForRelease(ctx)
}

// isNetworkStopping reports whether at most 1/runningShareDivisor of a sample of members answers, and is not stopping.
func (p *Peer) isNetworkStopping(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true}), surveyTimeout)
	defer cancel()
	members, runningCount := p.member.SampleOtherMembers(surveySize), 0
	rpc.IsStopping.CallEach(ctx, p.client, members, &rpc.Empty{}, func(_ int, isStopping *bool, err error) {
		// A peer that is starting, or that runs an earlier release, replies with ErrUnavailable.
		if err == nil && !*isStopping || errors.Is(err, rpc.ErrUnavailable) || rpc.IsOverload(err) {
			runningCount++
		}
	})
	return runningShareDivisor*runningCount <= len(members)
}

func (p *Peer) handleIsStopping(context.Context, netip.AddrPort, *rpc.Empty) (*bool, error) {
	return new(p.isStopping.Load() || p.ctx.Err() != nil), nil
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
