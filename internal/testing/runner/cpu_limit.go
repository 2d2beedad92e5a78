package runner

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// cpuLimitPeriod is the resolution of the kernel's per-process CPU counters.
const cpuLimitPeriod = 10 * time.Millisecond

// limitCPU pauses the worker during the measured interval whenever it has used more than coreCount cores.
func (w *workerProcess) limitCPU(ctx context.Context, coreCount float64) error {
	if !w.sleepUntil(ctx, 0) {
		return nil
	}
	// A scenario with a CPU limit has no process faults, so the child does not change.
	child, err := procfs.NewProc(w.child.PID())
	if err != nil {
		return fmt.Errorf("limit CPU: worker=%s: %w", w.id, err)
	}
	var allowedSeconds float64
	var checkedAt time.Time
	for w.sleepUntil(ctx, w.getOffset()+cpuLimitPeriod) {
		statistics, err := child.Stat()
		if err != nil {
			return fmt.Errorf("limit CPU: worker=%s: %w", w.id, err)
		}
		now := time.Now()
		burstSeconds := (2 + 5*coreCount) * cpuLimitPeriod.Seconds()
		allowedSeconds = min(allowedSeconds+coreCount*now.Sub(checkedAt).Seconds(), statistics.CPUTime()+burstSeconds)
		checkedAt = now
		sendSignal := w.child.Resume
		if statistics.CPUTime() > allowedSeconds {
			sendSignal = w.child.Pause
		}
		if err := sendSignal(); err != nil {
			return err
		}
	}
	return nil
}
