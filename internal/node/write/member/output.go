package member

import (
	"context"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/protocol/cohort/host"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/protocol/cohort/seat"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

// sendMessages transmits the one-way messages of output.
func (d *driver) sendMessages(output *host.Output) {
	for _, m := range output.Messages {
		method := rpc.SeatMessage
		if m.IsDeferrable {
			method.Class = transport.ClassControl
		}
		method.Send(d.config.Client, m.Envelope, m.Recipients...)
	}
	for _, call := range output.Calls {
		if call.Timeout == 0 {
			rpc.SelectHostMethod(call.Request).Send(d.config.Client, call.Request, call.Recipients...)
		}
	}
}

// startTasks starts the parts of output that block. It requires d.mutex.
func (d *driver) startTasks(output *host.Output) {
	for _, write := range output.Writes {
		d.tasks.Go(func() { d.performWrite(write) })
	}
	for _, offense := range output.Offenses {
		if d.config.OnOffense != nil {
			d.tasks.Go(func() { d.config.OnOffense(offense) })
		}
	}
	for _, fetch := range output.Fetches {
		d.tasks.Go(func() { d.performFetch(fetch) })
	}
	for _, holder := range output.HeaderHolders {
		d.tasks.Go(func() { d.config.Resolver.PollPeer(d.ctx, holder) })
	}
	for _, call := range output.Calls {
		if call.Timeout > 0 {
			d.tasks.Go(func() { d.performCall(call) })
		}
	}
}

func (d *driver) performWrite(write host.Write) {
	err := write.Run()
	d.applyInput(func(now int64) { d.host.CompleteWrite(now, write, err) })
}

func (d *driver) performFetch(fetch host.Fetch) {
	ctx, cancel := context.WithTimeout(d.ctx, seat.ExtendedCallTimeout*time.Millisecond)
	defer cancel()
	firstTimeout := time.AfterFunc(time.Duration(fetch.Timeout)*time.Millisecond, cancel)
	defer firstTimeout.Stop()
	requestExtension := sync.OnceFunc(func() {
		d.tasks.Go(func() { // performFetch is still a running task, so Close has not finished waiting.
			d.applyInput(func(int64) {
				if d.host.ExtendFetch(fetch) {
					firstTimeout.Stop()
				}
			})
		})
	})
	ctx = transport.WithSupervision(ctx, transport.Supervision{OnProgress: func(receivedBytes, totalBytes int) {
		if receivedBytes < totalBytes {
			requestExtension()
		}
	}})
	method, request := rpc.SeatFetch, *fetch.Request
	if request.IsBulk() {
		method, request.AcceptsCompression = rpc.SeatTransfer, true
	}
	response, err := method.Call(ctx, d.config.Client, fetch.Recipient, &request)
	if err == nil {
		err = transfer.ExpandPages(response) // A response without pages fails its query.
	}
	if err != nil {
		d.config.Logger.Debug("seat fetch failed", "cohort", fetch.Request.Cohort, "error", err)
	}
	d.applyInput(func(now int64) { d.host.HandleFetchResponse(now, fetch, response) })
}

func (d *driver) performCall(call local.Call) {
	ctx, cancel := context.WithTimeout(d.ctx, time.Duration(call.Timeout)*time.Millisecond)
	defer cancel()
	ctx = transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: call.Request.Migration == nil})
	rpc.SelectHostMethod(call.Request).CallEach(ctx, d.config.Client, call.Recipients, call.Request, func(index int, response *message.HostResponse, err error) {
		if err == nil {
			d.applyInput(func(now int64) { d.host.HandleResponse(now, call, index, response) })
		}
	})
}
