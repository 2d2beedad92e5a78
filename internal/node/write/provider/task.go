package provider

import (
	"context"
	"time"

	"example.com/cohortnet/internal/network/request"
)

// taskTimeout bounds one attempt, after which its error becomes visible in the status.
const taskTimeout = 5 * time.Second

// task is background work of a worker that runs one attempt at a time.
type task struct {
	isRunning bool
	backoff   request.Backoff
	// err is the result of the latest attempt.
	err error
}

// startTask starts an attempt unless one is running. After a failure, the attempt first backs off.
// handleResult runs on the worker's goroutine, with the provider's mutex held.
func (w *worker) startTask(t *task, runAttempt func(context.Context) error, handleResult func(error)) {
	if t.isRunning {
		return
	}
	t.isRunning = true
	var delay time.Duration
	if t.err == nil {
		t.backoff = request.Backoff{Initial: 200 * time.Millisecond, Max: 2 * time.Second}
	} else {
		delay = t.backoff.NextDelay()
	}
	w.provider.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(w.ctx, delay+taskTimeout)
		defer cancel()
		err := request.Sleep(ctx, delay)
		if err == nil {
			err = runAttempt(ctx)
		}
		w.queueCompletion(func() {
			w.provider.mutex.Lock()
			defer w.provider.mutex.Unlock()
			t.isRunning, t.err = false, err
			handleResult(err)
		})
	})
}

// queueCompletion passes applyResult to the worker's goroutine, unless the worker has stopped.
func (w *worker) queueCompletion(applyResult func()) {
	select {
	case w.completions <- applyResult:
	case <-w.ctx.Done():
	}
}
