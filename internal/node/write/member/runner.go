package member

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/protocol/cohort"
)

// loadReportInterval is the mean time between one coordinator's reports of an oversized shard.
const loadReportInterval = 4 * time.Second

// publishedView is a seat's view and the signal that a newer one has another certificate or is sealed.
type publishedView struct {
	*cohort.View
	receiptsChanged chan struct{}
}

// seatRunner drives one state machine.
type seatRunner struct {
	service    *Service
	logger     *slog.Logger
	generation uint64
	seatIndex  int
	view       atomic.Pointer[publishedView]
	timer      *time.Timer

	mutex     sync.Mutex
	seat      *cohort.Seat
	log       *seatLog
	isStopped bool
}

func newSeatRunner(service *Service, config cohort.Config, log *seatLog) *seatRunner {
	r := &seatRunner{
		service:    service,
		logger:     service.config.Logger.With("generation", config.Header.Generation, "cohort", config.Cohort.Index, "seat", config.SeatIndex),
		generation: config.Header.Generation,
		seatIndex:  config.SeatIndex,
		timer:      time.NewTimer(0),
		seat:       cohort.NewSeat(service.now(), config),
		log:        log,
	}
	_ = r.observeHeaders(service.now()) // a seat that starts after its generation ended never signs unsealed
	r.view.Store(&publishedView{r.seat.View(), make(chan struct{})})
	return r
}

func (r *seatRunner) getView() *publishedView { return r.view.Load() }

// run feeds timers and headers to the seat until it retires or the service closes.
func (r *seatRunner) run() {
	var reportTimer <-chan time.Time
	headerAdded := r.service.config.Resolver.Changed()
	for r.step(r.observeHeaders) == nil {
		if reportTimer == nil && r.seatIndex < epoch.CoordinatorCount && !r.getView().IsSealed {
			reportTimer = time.After(rand.N(2 * loadReportInterval))
		}
		select {
		case <-r.service.ctx.Done():
		case <-r.timer.C:
		case <-headerAdded:
			headerAdded = r.service.config.Resolver.Changed()
		case <-reportTimer:
			reportTimer = nil
			r.reportLoad()
		}
	}
}

func (r *seatRunner) observeHeaders(now int64) error {
	resolver := r.service.config.Resolver
	latest := resolver.GetLatestGeneration()
	for generation := r.generation + 1; generation <= latest; generation = max(generation+1, latest-1) {
		if signed := resolver.GetSignedHeader(generation); signed != nil {
			r.seat.ObserveHeader(now, &signed.Header)
		}
	}
	return nil
}

// step applies one input to the seat under its lock, then performs the seat's outputs.
func (r *seatRunner) step(input func(now int64) error) error {
	r.mutex.Lock()
	if r.isStopped = r.isStopped || r.service.ctx.Err() != nil || r.seat.IsRetired(); r.isStopped {
		r.mutex.Unlock()
		return fmt.Errorf("%w: seat has stopped", rpc.ErrUnavailable)
	}
	err := input(r.service.now())
	now := r.service.now()
	r.timer.Reset(time.Duration(r.seat.Tick(now)-now) * time.Millisecond)
	if published := r.getView(); published.View != r.seat.View() {
		r.publishView(published)
	}
	messages := r.seat.TakeMessages()
	r.mutex.Unlock()

	for _, message := range messages {
		r.transmit(message)
	}
	return err
}

// publishView replaces previous with the seat's view. It requires r.mutex.
func (r *seatRunner) publishView(previous *publishedView) {
	view := r.seat.View()
	if view.HasSameReceipts(previous.View) {
		r.view.Store(&publishedView{view, previous.receiptsChanged})
		return
	}
	r.view.Store(&publishedView{view, make(chan struct{})})
	close(previous.receiptsChanged)
}

func (r *seatRunner) transmit(message *cohort.Message) {
	client := r.service.config.Client
	if message.Timeout == 0 {
		rpc.Seat.Send(client, message.Request, message.Recipients...)
		return
	}
	method, hasSmallResponse := rpc.Seat, message.Request.Version == nil && message.Request.Handover == nil
	if !hasSmallResponse {
		method.MaxResponseLength = transport.MaxResponseSize // a transfer can hold a whole state
	}
	call := method.Prepare(client, message.Request)
	ctx := transport.WithCallOptions(r.service.ctx, transport.CallOptions{SmallResponse: hasSmallResponse})
	for index, recipient := range message.Recipients {
		r.service.startTask(func() {
			ctx, cancel := context.WithTimeout(ctx, time.Duration(message.Timeout)*time.Millisecond)
			defer cancel()
			response, err := call(ctx, recipient)
			if err != nil {
				return
			}
			if err := r.step(func(now int64) error { return r.seat.HandleResponse(now, message, index, response) }); err != nil {
				r.logger.Debug("seat response rejected", "address", recipient, "error", err)
			}
		})
	}
}

// reportLoad sends the directory the certified counts from which it orders splits and merges.
func (r *seatRunner) reportLoad() {
	config := &r.service.config
	// Each coordinator sends a periodic report about twice per epoch.
	isPeriodic := rand.Int64N(config.Genesis.Parameters.EpochDuration) < 2*loadReportInterval.Milliseconds()
	authorities := config.Genesis.ListAuthorityAddresses(config.Resolver.GetLatestHeader())
	for _, report := range r.getView().ListLoadReports(isPeriodic) {
		rpc.ReportShard.Send(config.Client, report, authorities...)
	}
}
