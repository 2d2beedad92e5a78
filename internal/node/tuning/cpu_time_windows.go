package tuning

import (
	"time"

	"golang.org/x/sys/windows"
)

// MeasureCPUTime returns the user and system time of the current process.
func MeasureCPUTime() (total time.Duration) {
	const tick = 100 * time.Nanosecond
	var creation, exit, kernel, user windows.Filetime
	_ = windows.GetProcessTimes(windows.CurrentProcess(), &creation, &exit, &kernel, &user) // The handle is always valid.
	for _, part := range []windows.Filetime{kernel, user} {
		total += (time.Duration(part.HighDateTime)<<32 | time.Duration(part.LowDateTime)) * tick
	}
	return total
}
