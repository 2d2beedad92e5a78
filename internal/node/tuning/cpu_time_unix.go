//go:build unix

package tuning

import (
	"syscall"
	"time"
)

// MeasureCPUTime returns the user and system time of the current process.
func MeasureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
