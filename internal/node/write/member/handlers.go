package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/protocol/cohort/host"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

// forgeryPenalty is the CPU time that a request with an invalid signature costs its sender's allowance.
const forgeryPenalty = 100 * time.Millisecond

func (s *Service) registerHandlers() {
	rpc.SeatMessage.Handle(s.config.Mux, s.handleEnvelope)
	rpc.Manifest.Handle(s.config.Mux, s.handleHostRequest)
	rpc.Witness.Handle(s.config.Mux, s.handleHostRequest)
	rpc.Migration.Handle(s.config.Mux, s.handleHostRequest)
	rpc.SeatFetch.Handle(s.config.Mux, s.handleFetch)
	rpc.SeatTransfer.Handle(s.config.Mux, s.handleFetch)
	rpc.Submit.Handle(s.config.Mux, s.handleSubmit)
	rpc.ProveKey.Handle(s.config.Mux, s.handleProveKey)
}

// serveRequest runs handle, which calls the host, for a request that was sent by from. It does not wait
// for the clock, because waiting requests would displace those for the time.
func (d *driver) serveRequest(ctx context.Context, from netip.AddrPort, handle func(now int64) error) error {
	if d.mutex.TryLock() {
		d.mutex.Unlock()
	} else { // The current input can be an import of a whole state.
		transport.ReleaseReader(ctx)
	}
	return d.reportRefusal(ctx, from, d.applyRequest(handle))
}

// applyRequest returns the error of handle, or the reason why it did not run.
func (d *driver) applyRequest(handle func(now int64) error) (err error) {
	inputErr := d.tryInput(func(now int64) {
		d.directory.isServingRequest = true
		err = handle(now)
		d.directory.isServingRequest = false
	})
	return cmp.Or(inputErr, err)
}

func (s *Service) handleEnvelope(ctx context.Context, from netip.AddrPort, envelope *message.Envelope) (*rpc.Empty, error) {
	d := s.driver.Load()
	return &rpc.Empty{}, d.serveRequest(ctx, from, func(now int64) error { return d.host.HandleEnvelope(now, envelope) })
}

func (s *Service) handleHostRequest(ctx context.Context, from netip.AddrPort, request *message.HostRequest) (response *message.HostResponse, err error) {
	if err := transport.LowerClass(ctx, rpc.SelectHostMethod(request).Class); err != nil {
		return nil, err
	}
	d := s.driver.Load()
	err = d.serveRequest(ctx, from, func(now int64) (err error) {
		response, err = d.host.HandleRequest(now, request)
		return err
	})
	return response, err
}

func (s *Service) handleFetch(ctx context.Context, from netip.AddrPort, request *message.FetchRequest) (response *message.FetchResponse, err error) {
	sender := limit.GetHost(from)
	isSender := func(address netip.AddrPort) bool { return limit.GetHost(address) == sender }
	var class transport.Class
	d := s.driver.Load()
	err = d.serveRequest(ctx, from, func(now int64) (err error) {
		class = s.fetchQuota.selectClass(sender, request, d.host.IsNeededBy(request, isSender))
		if err = transport.LowerClass(ctx, class); err == nil {
			response, err = d.host.HandleFetch(now, request)
		}
		return err
	})
	if err == nil && request.AcceptsCompression {
		transfer.CompressPages(response)
	}
	if err == nil && s.fetchQuota.chargeResponse(sender, class, response) {
		// A host's share of a slow uplink is less than the cohort's writes, so a member could never catch up.
		transport.ExemptFromHostShare(ctx)
	}
	return response, err
}

func (s *Service) handleSubmit(ctx context.Context, from netip.AddrPort, request *message.SubmitRequest) (*message.SubmitResponse, error) {
	responses := make(chan *message.SubmitResponse, 1)
	d := s.driver.Load()
	err := host.SubmitThrough(request, func(submission *host.Submission) error {
		d.submissionMutex.Lock()
		defer d.submissionMutex.Unlock()
		return d.applyRequest(func(now int64) error {
			return d.host.AddSubmission(now, submission, func(response *message.SubmitResponse) { responses <- response })
		})
	})
	if errors.Is(err, errUnverifiedClock) {
		s.refusedWriteCount.Add(1)
	}
	if err != nil {
		return nil, d.reportRefusal(ctx, from, err)
	}
	// ctx.Done would start another goroutine for the next request.
	if len(responses) > 0 {
		return <-responses, nil
	}
	select {
	case response := <-responses:
		return response, nil
	case <-ctx.Done():
		return &message.SubmitResponse{}, nil
	case <-d.ctx.Done():
		return nil, errClosed
	}
}

func (s *Service) handleProveKey(_ context.Context, _ netip.AddrPort, request *message.ProveKeyRequest) (*message.ProveKeyResponse, error) {
	for _, seat := range s.getView().Seats {
		if seat.Cohort != request.Cohort {
			continue
		}
		if proof := seat.GetIndexProof(request.Shard, s.getTime()); proof != nil {
			shard, _ := seat.GetShard(request.Shard, proof.Summary.Root) // The seat holds each state that it proves.
			return &message.ProveKeyResponse{Index: *proof, Key: shard.ProveKey(request.Position)}, nil
		}
	}
	return nil, fmt.Errorf("%w: no snapshot of shard=%s in cohort=%s", rpc.ErrUnavailable, request.Shard, request.Cohort)
}

// reportRefusal logs err, charges the sender of a forgery, and returns the error for the wire.
func (s *Service) reportRefusal(ctx context.Context, from netip.AddrPort, err error) error {
	if err == nil {
		return nil
	}
	s.config.Logger.Debug("seat request refused", "address", from, "error", err)
	switch {
	case errors.Is(err, host.ErrNoSeat):
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
	case errors.Is(err, mempool.ErrFull), errors.Is(err, mempool.ErrStalled):
		return fmt.Errorf("%w: %w", rpc.ErrOverloaded, err)
	case errors.Is(err, record.ErrInvalidSignature), errors.Is(err, certificate.ErrInvalidSignature):
		transport.Charge(ctx, forgeryPenalty)
	}
	return err
}
