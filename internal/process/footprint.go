package process

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"time"
)

const (
	// The runtime's defaults let the heap double, and keep caches for every core.
	compactGCPercent   = 25
	compactThreadCount = 2
	// A process is busy for busyRetention after a loadInterval in which it used more than busyCPUTime.
	loadInterval  = time.Second
	busyCPUTime   = 600 * time.Millisecond
	busyRetention = 10 * time.Second
)

// MinimizeFootprint trades CPU time for memory until ctx ends, except while the process is busy.
// GOGC and GOMAXPROCS in the environment take precedence. See journal/memory.md.
func MinimizeFootprint(ctx context.Context) {
	_ = releaseExecutablePages() // without /proc the pages merely stay resident
	adaptRuntime(ctx, MeasureCPUTime)
}

func adaptRuntime(ctx context.Context, measureCPUTime func() time.Duration) {
	defer configureRuntime(false)
	var busyAt time.Time
	for cpuTime, wasCompact := measureCPUTime(), false; ; {
		if isCompact := time.Since(busyAt) > busyRetention; isCompact != wasCompact {
			configureRuntime(isCompact)
			wasCompact = isCompact
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(loadInterval):
		}
		previous := cpuTime
		if cpuTime = measureCPUTime(); cpuTime-previous > busyCPUTime {
			busyAt = time.Now()
		}
	}
}

func configureRuntime(isCompact bool) {
	const defaultGCPercent = 100
	switch {
	case os.Getenv("GOGC") != "":
	case isCompact:
		debug.SetGCPercent(compactGCPercent)
	default:
		debug.SetGCPercent(defaultGCPercent)
	}
	switch {
	case os.Getenv("GOMAXPROCS") != "":
	case isCompact:
		runtime.GOMAXPROCS(min(compactThreadCount, runtime.GOMAXPROCS(0)))
	default:
		runtime.SetDefaultGOMAXPROCS()
	}
}
