package member

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// submitTimeout is how long a seat waits for a receipt before it answers without one.
const submitTimeout = 3 * time.Second

// requireRunner returns the seat for id. A request for an unknown seat can be the first news of it,
// for example after a partition, so the service then checks the descriptor.
func (s *Service) requireRunner(id epoch.CohortID) (*seatRunner, error) {
	s.mutex.RLock()
	runner, isAssigned := s.seats[id], s.isAssigned[id]
	s.mutex.RUnlock()
	if runner != nil {
		return runner, nil
	}
	if !isAssigned && s.discoveryLimiter.Allow() {
		if header := s.directory.FindHeader(id.Generation); header != nil && id.Index >= 0 && id.Index < header.Layout.CohortCount {
			s.Assign(id.Generation, id.Index)
		}
	}
	return nil, fmt.Errorf("%w: no seat in cohort=%s", rpc.ErrUnavailable, id)
}

func (s *Service) handleSeatRequest(ctx context.Context, from netip.AddrPort, request *message.SeatRequest) (response *message.SeatResponse, err error) {
	runner, err := s.requireRunner(request.Cohort)
	if err != nil {
		return nil, err
	}
	// The state machine limits proposers by their keys. Other requests are anonymous.
	if request.Proposal == nil && request.Decision == nil {
		source := requestSource{address: from, validated: transport.IsValidated(ctx)}
		if !s.sources.isAllowed(source) {
			return nil, fmt.Errorf("%w: address=%s exceeded its budget", rpc.ErrOverloaded, from)
		}
		defer func() { s.sources.charge(source, computeCost(request, response, err)) }()
	}
	err = runner.step(func(now int64) (err error) {
		if response, err = runner.seat.HandleRequest(now, request); err != nil || response.Vote == nil {
			return err
		}
		// This is the only path on which a vote leaves the process.
		if err := runner.log.save(runner.seat.GetDurableState()); err != nil {
			runner.logger.Warn("vote withheld: cannot sync the seat log", "error", err)
			return fmt.Errorf("%w: cannot sync the seat log", rpc.ErrUnavailable)
		}
		return nil
	})
	if err != nil {
		runner.logger.Debug("seat request rejected", "address", from, "error", err)
		return nil, err
	}
	return response, nil
}

func (s *Service) handleSubmit(ctx context.Context, _ netip.AddrPort, request *message.SubmitRequest) (*message.SubmitResponse, error) {
	entry, err := request.Registration.Parse()
	if err != nil {
		return nil, err
	}
	if active := s.config.Resolver.GetActiveHeader(s.now()); active != nil && active.Generation > request.Cohort.Generation {
		return &message.SubmitResponse{ActiveGeneration: active.Generation}, nil
	}
	header := s.directory.FindHeader(request.Cohort.Generation)
	if header == nil {
		return nil, fmt.Errorf("%w: generation=%d is unknown", rpc.ErrUnavailable, request.Cohort.Generation)
	}
	shard := header.Layout.FindShard(entry.Record.Topic(), entry.ComputePosition())
	runner, err := s.requireRunner(epoch.CohortID{Generation: header.Generation, Index: header.Layout.FindCohort(shard)})
	if err == nil {
		err = runner.step(func(now int64) error { return runner.seat.Submit(now, request.Registration) })
	}
	if err != nil {
		return nil, err
	}

	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	for {
		view := runner.getView()
		response := &message.SubmitResponse{Receipt: view.FindReceipt(entry), ActiveGeneration: header.Generation, AckCount: view.AckCount}
		if view.IsSealed {
			response.ActiveGeneration++
		}
		if response.Receipt != nil || view.IsSealed {
			return response, nil
		}
		select {
		case <-view.receiptsChanged:
		case <-ctx.Done():
			return response, nil
		}
	}
}
