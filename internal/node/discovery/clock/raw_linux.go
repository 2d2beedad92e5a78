package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadRawClock reads a monotonic clock that NTP does not slew. On Linux it slews that of package time.
func ReadRawClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now); err != nil {
		return readMonotonicClock() // A sandbox can forbid the call.
	}
	return time.Duration(now.Nano())
}
