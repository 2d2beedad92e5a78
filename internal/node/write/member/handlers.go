package member

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/protocol/cohort/host"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// forgeryPenalty is the CPU time that a request with an invalid signature costs its sender's allowance.
const forgeryPenalty = 100 * time.Millisecond

func (s *Service) registerHandlers() {
	registerHandler(s, rpc.SeatMessage, func(now int64, envelope *message.Envelope) (*rpc.Empty, error) {
		return &rpc.Empty{}, s.host.HandleEnvelope(now, envelope)
	})
	registerHandler(s, rpc.SeatFetch, s.host.HandleFetch)
	registerHandler(s, rpc.SeatTransfer, s.host.HandleFetch)
	registerHandler(s, rpc.Manifest, s.host.HandleRequest)
	registerHandler(s, rpc.Witness, s.host.HandleRequest)
	registerHandler(s, rpc.Migration, s.host.HandleRequest)
	rpc.Submit.Handle(s.config.Mux, s.handleSubmit)
}

// registerHandler serves method with handle, a method of the host.
func registerHandler[Request, Response any](s *Service, method rpc.Method[Request, Response], handle func(int64, *Request) (*Response, error)) {
	method.Handle(s.config.Mux, func(ctx context.Context, from netip.AddrPort, request *Request) (response *Response, err error) {
		if fetch, isFetch := any(request).(*message.FetchRequest); isFetch && fetch.IsBulk() {
			if err := transport.LowerClass(ctx, rpc.SeatTransfer.Class); err != nil {
				return nil, err
			}
		}
		err = errClosed
		s.applyRequest(func(now int64) { response, err = handle(now, request) })
		return response, s.reportRefusal(ctx, from, err)
	})
}

func (s *Service) handleSubmit(ctx context.Context, from netip.AddrPort, request *message.SubmitRequest) (*message.SubmitResponse, error) {
	responses, err := make(chan *message.SubmitResponse, 1), errClosed
	s.applyRequest(func(now int64) {
		err = s.host.Submit(now, request, func(response *message.SubmitResponse) { responses <- response })
	})
	if err != nil {
		return nil, s.reportRefusal(ctx, from, err)
	}
	select {
	case response := <-responses:
		return response, nil
	case <-ctx.Done():
		return &message.SubmitResponse{}, nil
	case <-s.ctx.Done():
		return nil, errClosed
	}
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
	case errors.Is(err, mempool.ErrFull):
		return fmt.Errorf("%w: %w", rpc.ErrOverloaded, err)
	case errors.Is(err, record.ErrInvalidSignature), errors.Is(err, certificate.ErrInvalidSignature):
		transport.Charge(ctx, forgeryPenalty)
	}
	return err
}
