package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/protocol/cohort"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/fixture"
)

// disk is what survives a crash.
type disk struct {
	// latestGeneration is the latest header that the node has stored.
	latestGeneration uint64
	logs             map[epoch.CohortID]cohort.DurableState
	retiredSeats     []epoch.CohortID
}

func (d disk) clone() disk {
	return disk{d.latestGeneration, maps.Clone(d.logs), slices.Clone(d.retiredSeats)}
}

// node is one machine.
type node struct {
	fixture.Peer
	simulation *simulation
	index      int
	mux        *rpc.Mux
	encoder    *rpc.Client
	liar       *adversary.Liar // nil if honest

	clockOffset   int64
	disk          disk
	diskFullUntil int64
	pausedUntil   int64
	isDestroyed   bool
	process       *process // nil while down
}

func newNode(s *simulation, index int, peer fixture.Peer) *node {
	n := &node{
		Peer:        peer,
		simulation:  s,
		index:       index,
		mux:         rpc.NewMux(s.directory.Network),
		encoder:     rpc.NewClient(nil, s.directory.Network),
		clockOffset: s.drawClockOffset(),
		disk:        disk{logs: map[epoch.CohortID]cohort.DurableState{}},
	}
	rpc.Seat.Handle(n.mux, n.handleSeatRequest)
	rpc.Submit.Handle(n.mux, n.handleSubmit)
	rpc.Resolve.Handle(n.mux, s.directory.HandleResolve) // used only by the node's own liar
	return n
}

func (n *node) getLocalTime() int64 { return n.simulation.now + n.clockOffset }

func (n *node) handleSeatRequest(_ context.Context, from netip.AddrPort, request *message.SeatRequest) (*message.SeatResponse, error) {
	driver, err := n.process.requireSeat(request.Cohort)
	if err != nil {
		return nil, err
	}
	defer driver.scheduleTick(0)
	s := n.simulation
	if proposal := request.Proposal; proposal != nil && !proposal.OmitsInputs {
		s.monitor.observeInputs(driver, proposal)
	}
	response, err := driver.seat.HandleRequest(n.getLocalTime(), request)
	switch {
	case err != nil:
		s.recordEvent("request rejected", "node=%d cohort=%s from=%d: %v", n.index, request.Cohort, int(from.Port())-1, err)
		// These errors ban a proposer, so no liar may be able to provoke them between honest nodes.
		if n.liar == nil && s.findNode(from).liar == nil && (errors.Is(err, snapshot.ErrInvalid) || errors.Is(err, record.ErrInvalidSignature)) {
			s.reportViolation("honest request rejected", "node=%d, cohort=%s: %v", n.index, request.Cohort, err)
		}
	case response.Vote != nil && s.now < n.diskFullUntil:
		return nil, fmt.Errorf("%w: disk is full", rpc.ErrUnavailable)
	case response.Vote != nil:
		driver.syncLog()
		if n.liar == nil {
			s.monitor.observeVote(driver, request.Proposal)
		}
	case request.Proposal != nil:
		state := driver.seat.GetDurableState()
		s.recordEvent("vote deferred", "node=%d %v missingCount=%d own: sealed=%t gaps=%v",
			n.index, checkpointFormatter{&request.Proposal.Checkpoint}, len(response.Missing), state.Sealed, gapsFormatter(state.Gaps))
	}
	return response, err
}

// handleSubmit answers at once. Providers poll instead of waiting.
func (n *node) handleSubmit(_ context.Context, _ netip.AddrPort, request *message.SubmitRequest) (*message.SubmitResponse, error) {
	entry, err := request.Registration.Parse()
	if err != nil {
		return nil, err
	}
	driver, err := n.process.requireSeat(findOwner(n.simulation.directory.FindHeader(request.Generation), entry))
	if err != nil {
		return nil, err
	}
	defer driver.scheduleTick(0)
	if err := driver.seat.Submit(n.getLocalTime(), request.Registration); err != nil {
		return nil, err
	}
	return &message.SubmitResponse{Receipt: driver.seat.View().FindReceipt(entry)}, nil
}
