package member

import (
	"context"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/protocol/cohort/host"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// sendMessages transmits the one-way messages of output.
func (s *Service) sendMessages(output *host.Output) {
	for _, m := range output.Messages {
		method := rpc.SeatMessage
		if m.IsDeferrable {
			method.Class = transport.ClassControl
		}
		method.Send(s.config.Client, m.Envelope, m.Recipients...)
	}
	for _, call := range output.Calls {
		if call.Timeout == 0 {
			rpc.SelectHostMethod(call.Request).Send(s.config.Client, call.Request, call.Recipients...)
		}
	}
}

// startTasks starts the parts of output that block. It requires s.mutex.
func (s *Service) startTasks(output *host.Output) {
	for _, write := range output.Writes {
		s.tasks.Go(func() { s.performWrite(write) })
	}
	for _, offense := range output.Offenses {
		if s.config.OnOffense != nil {
			s.tasks.Go(func() { s.config.OnOffense(offense) })
		}
	}
	for _, fetch := range output.Fetches {
		s.tasks.Go(func() { s.performFetch(fetch) })
	}
	for _, call := range output.Calls {
		if call.Timeout > 0 {
			s.tasks.Go(func() { s.performCall(call) })
		}
	}
}

func (s *Service) performWrite(write host.Write) {
	err := write.Run()
	s.applyInput(func(now int64) { s.host.CompleteWrite(now, write, err) })
}

func (s *Service) performFetch(fetch host.Fetch) {
	ctx, cancel := context.WithTimeout(s.ctx, time.Duration(fetch.Timeout)*time.Millisecond)
	defer cancel()
	method := rpc.SeatFetch
	if fetch.Request.IsBulk() {
		method = rpc.SeatTransfer
	}
	response, err := method.Call(ctx, s.config.Client, fetch.Recipient, fetch.Request)
	if err != nil {
		s.config.Logger.Debug("seat fetch failed", "cohort", fetch.Request.Cohort, "error", err)
	}
	s.applyInput(func(now int64) { s.host.HandleFetchResponse(now, fetch, response) })
}

func (s *Service) performCall(call local.Call) {
	ctx, cancel := context.WithTimeout(s.ctx, time.Duration(call.Timeout)*time.Millisecond)
	defer cancel()
	ctx = transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: call.Request.Migration == nil})
	rpc.SelectHostMethod(call.Request).CallEach(ctx, s.config.Client, call.Recipients, call.Request, func(index int, response *message.HostResponse, err error) {
		if err == nil {
			s.applyInput(func(now int64) { s.host.HandleResponse(now, call, index, response) })
		}
	})
}
