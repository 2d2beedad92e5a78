package process

import (
	"fmt"
	"os"
	"runtime"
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
