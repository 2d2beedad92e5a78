package process

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
)

// MeasureMemory returns the resident set size of the current process in bytes. On systems without
// /proc it returns the memory that the Go runtime holds.
func MeasureMemory() int64 {
	if statistics, err := os.ReadFile("/proc/self/statm"); err == nil {
		var virtualPages, residentPages int64
		if _, err := fmt.Sscan(string(statistics), &virtualPages, &residentPages); err == nil {
			return residentPages * int64(os.Getpagesize())
		}
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.Sys - statistics.HeapReleased)
}

// MeasureLiveHeap returns the bytes that the latest garbage collection found reachable.
func MeasureLiveHeap() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}
