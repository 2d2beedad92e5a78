// Package health decides whether a peer's lookups work, by making some.
//
// A monitor probes only while somebody asks for its verdict, so an unobserved peer sends nothing.
// See journal/health.md.
package health

import (
	"cmp"
	"context"
	"sync"
	"time"
)

const (
	// ProbeInterval is the shortest time from the end of one probe to the start of the next.
	ProbeInterval = 5 * time.Second
	// maxVerdictAge bounds the time for which an outage or a recovery can go unreported.
	maxVerdictAge = 2 * ProbeInterval
	// refreshTimeout is how long Check waits for a probe while the previous verdict is still valid.
	refreshTimeout = 750 * time.Millisecond
)

// Monitor shares the outcome of one probe among all callers. It is safe for concurrent use.
type Monitor struct {
	runProbe func(context.Context) error
	ctx      context.Context
	cancel   context.CancelFunc
	probes   sync.WaitGroup

	mutex     sync.Mutex
	verdict   error
	checkedAt time.Time
	// probeDone is nil unless a probe is running.
	probeDone chan struct{}
}

// NewMonitor returns a monitor whose calls of runProbe never overlap.
func NewMonitor(runProbe func(context.Context) error) *Monitor {
	ctx, cancel := context.WithCancel(context.Background())
	return &Monitor{runProbe: runProbe, ctx: ctx, cancel: cancel}
}

// Close cancels the running probe and waits for it. Afterwards Check fails.
func (m *Monitor) Close() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.probes.Wait()
}

// GetFailure returns the error of the latest probe, unless it is older than maxVerdictAge.
func (m *Monitor) GetFailure() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.checkedAt) > maxVerdictAge {
		return nil
	}
	return m.verdict
}

// Check returns nil if a probe succeeded within maxVerdictAge, and no later one has failed.
// It starts a probe if one is due. If ctx ends before there is a verdict, it returns ctx.Err().
func (m *Monitor) Check(ctx context.Context) error {
	probeDone, verdictAge := m.startDueProbe()
	if probeDone != nil {
		var timeout <-chan time.Time
		if verdictAge < maxVerdictAge-refreshTimeout {
			timeout = time.After(refreshTimeout)
		}
		select {
		case <-probeDone:
		case <-timeout:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return cmp.Or(m.ctx.Err(), m.verdict)
}

// startDueProbe returns a channel that is closed when the running probe ends, or nil if none runs.
func (m *Monitor) startDueProbe() (probeDone <-chan struct{}, verdictAge time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	verdictAge = time.Since(m.checkedAt)
	if m.probeDone == nil && verdictAge >= ProbeInterval && m.ctx.Err() == nil {
		m.probeDone = make(chan struct{})
		m.probes.Go(func() { m.finishProbe(m.runProbe(m.ctx)) })
	}
	return m.probeDone, verdictAge
}

func (m *Monitor) finishProbe(verdict error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.verdict = verdict
	m.checkedAt = time.Now()
	close(m.probeDone)
	m.probeDone = nil
}
