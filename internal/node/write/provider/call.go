package provider

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/protocol/registration"
)

const callTimeout = registration.CallTimeout * time.Millisecond

// startCalls uses one goroutine for all calls that share a request.
func (w *worker) startCalls(calls []registration.Call) {
	callsByRequest := map[*message.SubmitRequest][]registration.Call{}
	for _, call := range calls {
		callsByRequest[call.Request] = append(callsByRequest[call.Request], call)
	}
	core := w.core
	for _, group := range callsByRequest {
		w.provider.tasks.Go(func() { w.performCalls(core, group) })
	}
}

// performCalls sends the request that calls share, and passes each outcome to core on the worker's goroutine.
func (w *worker) performCalls(core *registration.Registration, calls []registration.Call) {
	var recipients []netip.AddrPort
	for _, call := range calls {
		recipients = append(recipients, call.Recipient)
	}
	options := transport.CallOptions{SmallResponse: calls[0].Request.IsEscalated, MinTimeout: time.Duration(calls[0].RetransmissionDelay) * time.Millisecond}
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(w.ctx, options), callTimeout)
	defer cancel()
	w.provider.extendBudget(calls)
	rpc.Submit.CallEach(ctx, w.provider.config.Client, recipients, calls[0].Request, func(index int, response *message.SubmitResponse, err error) {
		if err == nil {
			w.observeCohortTime(response)
		} else if calls[index].Request.IsEscalated {
			return
		}
		w.queueCompletion(func() { w.reportOutcome(calls[index], core.HandleResponse(calls[index], response, err)) })
	})
}

// observeCohortTime lets the clock notice that it is behind, as after a pause of the virtual machine.
func (w *worker) observeCohortTime(response *message.SubmitResponse) {
	if response.Receipt != nil {
		w.provider.config.Clock.ObserveClaim(response.Receipt.Index.Certificate.Checkpoint.Timestamp)
	} else if response.Certificate != nil {
		w.provider.config.Clock.ObserveClaim(response.Certificate.Checkpoint.Timestamp)
	}
}

func (w *worker) reportOutcome(call registration.Call, failure error) {
	switch counters := &w.provider.counters; {
	case errors.Is(failure, registration.ErrInvalidReceipt):
		counters.invalidReceipts.Add(1)
		w.provider.config.Client.Engine().RecordFailure(call.Recipient, request.MarkInvalid(failure))
	case errors.Is(failure, snapshot.ErrProvisional):
		counters.provisional.Add(1)
	}
}
