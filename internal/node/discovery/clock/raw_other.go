//go:build !linux

package clock

import "time"

// ReadRawClock reads the monotonic clock of package time.
func ReadRawClock() time.Duration { return readMonotonicClock() }
