package tuning

import (
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestIdleSettingsApplyUnlessBusy(t *testing.T) {
	t.Setenv("GOGC", "")
	if err := releaseExecutablePages(); err != nil {
		t.Error(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var cpuTime atomic.Int64
		go adaptRuntime(t.Context(), runtimeSettings{gcPercent: 25, threadCount: 1}, 0.5, func() time.Duration { return time.Duration(cpuTime.Load()) })
		synctest.Wait()
		for _, step := range []struct {
			cpuTime, duration time.Duration
			expected          uint64
		}{{loadInterval / 2, loadInterval, 25}, {loadInterval, busyRetention, 100}, {0, 2 * loadInterval, 25}} {
			cpuTime.Add(int64(step.cpuTime))
			time.Sleep(step.duration)
			synctest.Wait()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			if metrics.Read(samples); samples[0].Value.Uint64() != step.expected {
				t.Errorf("after cpuTime=%s in %s: gcPercent=%d, expected %d", step.cpuTime, step.duration, samples[0].Value.Uint64(), step.expected)
			}
		}
	})
}
