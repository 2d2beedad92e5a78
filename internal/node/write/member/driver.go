package member

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/protocol/cohort/host"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

const (
	// maxTimerDelay bounds how late a deadline is met after the clock was corrected or the machine suspended.
	maxTimerDelay = 5 * time.Second
	// maxClockStep is the largest difference between two measurements that are both within their allowance.
	maxClockStep = 2 * epoch.ClockAllowance * time.Millisecond
)

var (
	errClosed          = fmt.Errorf("%w: seats have stopped", rpc.ErrUnavailable)
	errUnverifiedClock = fmt.Errorf("%w: seats wait for a measurement of the clock", rpc.ErrUnavailable)
)

// driver runs one host, on one unbroken timeline. Each input is processed on the goroutine that delivers it.
// The driver has one timer, and a goroutine for each call or disk write in progress.
type driver struct {
	*Service
	ctx  context.Context
	stop context.CancelFunc
	// tasks gains goroutines only under mutex and before ctx ends.
	tasks  sync.WaitGroup
	view   atomic.Pointer[host.View]
	wakeup chan struct{}

	// submissionMutex admits one write at a time to mutex, so a round waits for at most one, and for no signature check.
	// A strict priority would let a flood of envelopes delay a write that no seat counts as shed.
	submissionMutex sync.Mutex

	mutex     sync.Mutex
	host      *host.Host
	directory *directoryCache
	timer     *time.Timer
	// deadline is the time for which timer is set.
	deadline int64
	// lastTime is the corrected time of the last input, and lastReadAt its monotonic time.
	lastTime, lastReadAt time.Time
	// certifiedAt is the latest timestamp that the clock has been told of.
	certifiedAt int64
}

func newDriver(ctx context.Context, service *Service) (d *driver, err error) {
	config, startedAt := &service.config, time.Now()
	d = &driver{Service: service, wakeup: make(chan struct{}, 1), lastTime: config.Clock.Now().Round(0), lastReadAt: startedAt}
	d.directory = newDirectoryCache(d)
	hostConfig := host.Config{
		Network: config.Genesis.NetworkID(), Parameters: &config.Genesis.Parameters,
		IdentityKey: config.IdentityKey, SeatKey: config.SeatKey,
		Directory: d.directory,
		FS:        config.FS, Path: config.Directory, Logger: config.Logger,
		GetUptime:         func() int64 { return time.Since(startedAt).Milliseconds() },
		GetUplinkRate:     func() int64 { return int64(config.Client.GetEgress().BitsPerSecond / 8) },
		GetAbstention:     service.abstention.Load,
		GetShedWriteCount: func() uint64 { return config.Client.GetShedWriteCount() + service.refusedWriteCount.Load() },
	}
	_, _ = rand.Read(hostConfig.RandomSeed[:]) // never fails
	d.ctx, d.stop = context.WithCancel(ctx)
	d.mutex.Lock() // The host can start fetches.
	defer d.mutex.Unlock()
	if d.host, err = host.New(d.lastTime.UnixMilli(), hostConfig); err != nil {
		d.stop()
		return nil, err
	}
	d.view.Store(d.host.View())
	d.timer = time.NewTimer(0)
	return d, nil
}

// run feeds the timer and new headers to the host until the driver stops, and then closes the host.
func (d *driver) run() {
	for headerAdded := d.config.Resolver.Changed(); d.ctx.Err() == nil; {
		input := func(int64) {}
		select {
		case <-d.ctx.Done():
		case <-d.wakeup:
		case <-d.timer.C:
			input = func(int64) { d.deadline = local.NoDeadline }
		case <-headerAdded:
			headerAdded = d.config.Resolver.Changed()
			input = d.host.ObserveDirectory
		}
		if !d.isIdle() { // A peer without seats need not measure its clock.
			d.applyInput(input)
		}
	}
	d.mutex.Lock()
	d.timer.Stop() // Holding the mutex also waits for the last input, which can have started tasks.
	d.mutex.Unlock()
	d.tasks.Wait()
	d.host.Close()
}

func (d *driver) wake() {
	select {
	case d.wakeup <- struct{}{}:
	default:
	}
}

func (d *driver) isIdle() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.host.IsIdle() && !d.hasAssignments()
}

// applyInput is tryInput once the clock is verified. After the driver has stopped it does nothing.
func (d *driver) applyInput(input func(now int64)) {
	for d.tryInput(input) != nil && d.ctx.Err() == nil {
		_ = d.config.Clock.WaitForVerifiedTime(d.ctx) // It backs off after a failure.
	}
}

// tryInput runs input under the lock and performs the host's output. An error means that input did not run.
func (d *driver) tryInput(input func(now int64)) error {
	output, err := d.advanceHost(input)
	d.sendMessages(&output)
	return err
}

func (d *driver) advanceHost(input func(now int64)) (host.Output, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now, err := d.readTime()
	if err != nil {
		return host.Output{}, err
	}
	for _, id := range d.takeAssignments() {
		d.host.Assign(now, id)
	}
	input(now)
	output := d.host.Advance(now + time.Since(d.lastReadAt).Milliseconds())
	d.publishView()
	if output.ClaimedTime != 0 {
		d.config.Clock.ObserveClaim(output.ClaimedTime)
	}
	d.setTimer(output.Deadline, now+time.Since(d.lastReadAt).Milliseconds())
	d.startTasks(&output)
	return output, nil
}

// readTime returns the verified time. It stops the driver after a step: seats derive their deadlines and their need
// to catch up from earlier times, and only a restart discards them all. It requires d.mutex.
func (d *driver) readTime() (int64, error) {
	if d.ctx.Err() != nil {
		return 0, errClosed
	}
	earliestReadAt := time.Now()
	now, isVerified := d.config.Clock.ReadVerifiedTime()
	readAt := time.Now()
	if !isVerified {
		return 0, errUnverifiedClock
	}
	if readAt.Sub(earliestReadAt) > maxClockStep/4 { // The process was paused between the readings.
		return d.readTime()
	}
	if step := now.Sub(d.lastTime) - readAt.Sub(d.lastReadAt); step.Abs() > maxClockStep && !d.host.IsIdle() {
		d.config.Logger.Debug("restarting the seats after a clock step", "step", step)
		d.stop()
		return 0, errClosed
	}
	d.lastTime, d.lastReadAt = now, readAt
	return now.UnixMilli(), nil
}

// publishView also shows each new certificate to the clock. It requires d.mutex.
func (d *driver) publishView() {
	view := d.host.View()
	if d.view.Swap(view) == view {
		return
	}
	for _, seat := range view.Seats {
		if latest, _ := seat.GetLatest(); latest != nil && latest.Checkpoint.Timestamp > d.certifiedAt {
			d.certifiedAt = latest.Checkpoint.Timestamp
			d.config.Clock.ObserveCertificate(d.certifiedAt)
		}
	}
}

// setTimer requires d.mutex.
func (d *driver) setTimer(deadline, now int64) {
	switch deadline {
	case d.deadline:
	case local.NoDeadline:
		d.timer.Stop()
	default:
		d.timer.Reset(time.Duration(min(deadline-now, maxTimerDelay.Milliseconds())) * time.Millisecond)
	}
	d.deadline = deadline
}
