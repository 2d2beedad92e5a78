package tuning

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"
)

const (
	// A process is busy for busyRetention after a loadInterval in which it exceeded its share of a core.
	loadInterval  = time.Second
	busyRetention = 10 * time.Second

	defaultGCPercent = 100
)

// getInitialThreadCount returns GOMAXPROCS as it was before this package changed it.
var getInitialThreadCount = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// runtimeSettings holds values of GOGC and GOMAXPROCS. The environment overrides the first and limits the second.
type runtimeSettings struct{ gcPercent, threadCount int }

// TuneNodeRuntime trades CPU time for memory until ctx ends, except while the process is busy. By
// default the runtime lets the heap double, and keeps caches for every core. See journal/memory.md.
func TuneNodeRuntime(ctx context.Context) {
	_ = releaseExecutablePages() // without /proc the pages merely stay resident
	adaptRuntime(ctx, runtimeSettings{gcPercent: 25, threadCount: 2}, 0.6, MeasureCPUTime)
}

// TuneAuthorityRuntime uses one thread until ctx ends, except while the process is busy. CometBFT has
// a ticker of 100 µs, and each tick would also wake a second thread. See journal/memory.md.
func TuneAuthorityRuntime(ctx context.Context) {
	adaptRuntime(ctx, runtimeSettings{gcPercent: defaultGCPercent, threadCount: 1}, 0.3, MeasureCPUTime)
}

// adaptRuntime applies idleSettings whenever the process uses at most maxIdleLoad of a core, until ctx ends.
func adaptRuntime(ctx context.Context, idleSettings runtimeSettings, maxIdleLoad float64, measureCPUTime func() time.Duration) {
	busySettings := runtimeSettings{gcPercent: defaultGCPercent, threadCount: getInitialThreadCount()}
	defer applySettings(busySettings)
	var busyAt time.Time
	for cpuTime, current := measureCPUTime(), busySettings; ; {
		next := idleSettings
		if time.Since(busyAt) <= busyRetention {
			next = busySettings
		}
		if next != current {
			applySettings(next)
			current = next
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(loadInterval):
		}
		previous := cpuTime
		if cpuTime = measureCPUTime(); (cpuTime - previous).Seconds() > maxIdleLoad*loadInterval.Seconds() {
			busyAt = time.Now()
		}
	}
}

func applySettings(settings runtimeSettings) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(settings.gcPercent)
	}
	runtime.GOMAXPROCS(min(settings.threadCount, getInitialThreadCount()))
}
