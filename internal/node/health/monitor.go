// Package health decides whether a peer's lookups work, by making some.
//
// A monitor checks only while somebody asks for its verdict, so an unobserved peer sends nothing.
// See journal/health.md.
package health

import (
	"cmp"
	"context"
	"sync"
	"time"
)

const (
	// CheckInterval is the shortest time from the end of one check to the start of the next. A peer
	// that relies on the members' checks reports an outage within 2*CheckInterval + queryTimeout + checkTimeout,
	// which must stay below 15 s.
	CheckInterval = 4 * time.Second
	// maxVerdictAge bounds the time for which an outage or a recovery can go unreported.
	maxVerdictAge = CheckInterval + checkTimeout
	// refreshTimeout is how long Check waits for a check while the previous verdict is still valid.
	refreshTimeout = 750 * time.Millisecond
)

// Monitor shares the outcome of one check among all callers. It is safe for concurrent use.
type Monitor struct {
	runCheck func(context.Context) error
	ctx      context.Context
	cancel   context.CancelFunc
	checks   sync.WaitGroup

	mutex     sync.Mutex
	verdict   error
	checkedAt time.Time
	// checkDone is nil unless a check is running.
	checkDone chan struct{}
}

// NewMonitor returns a monitor whose calls of runCheck never overlap.
func NewMonitor(runCheck func(context.Context) error) *Monitor {
	ctx, cancel := context.WithCancel(context.Background())
	return &Monitor{runCheck: runCheck, ctx: ctx, cancel: cancel}
}

// Close cancels the running check and waits for it. Afterwards Check fails.
func (m *Monitor) Close() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.checks.Wait()
}

// GetFailure returns the error of the latest check, unless it is older than maxVerdictAge.
func (m *Monitor) GetFailure() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.checkedAt) > maxVerdictAge {
		return nil
	}
	return m.verdict
}

// Check returns nil if a check succeeded within maxVerdictAge, and no later one has failed.
// It starts a check if one is due. If ctx ends before there is a verdict, it returns ctx.Err().
func (m *Monitor) Check(ctx context.Context) error {
	checkDone, verdictAge := m.startDueCheck()
	if checkDone != nil {
		var timeout <-chan time.Time
		if verdictAge < maxVerdictAge-refreshTimeout {
			timeout = time.After(refreshTimeout)
		}
		select {
		case <-checkDone:
		case <-timeout:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return cmp.Or(m.ctx.Err(), m.verdict)
}

// startDueCheck returns a channel that is closed when the running check ends, or nil if none runs.
func (m *Monitor) startDueCheck() (checkDone <-chan struct{}, verdictAge time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	verdictAge = time.Since(m.checkedAt)
	if m.checkDone == nil && verdictAge >= CheckInterval && m.ctx.Err() == nil {
		m.checkDone = make(chan struct{})
		m.checks.Go(func() { m.finishCheck(m.runCheck(m.ctx)) })
	}
	return m.checkDone, verdictAge
}

func (m *Monitor) finishCheck(verdict error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.verdict = verdict
	m.checkedAt = time.Now()
	close(m.checkDone)
	m.checkDone = nil
}
