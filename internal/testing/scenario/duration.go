package scenario

import (
	"fmt"
	"math"
	"time"
)

// Never is the offset of an event that does not occur.
const Never = time.Duration(math.MaxInt64)

// Duration is a time.Duration whose JSON form is a string such as "1m30s".
type Duration time.Duration

// String formats d like time.Duration.
func (d Duration) String() string { return time.Duration(d).String() }

// Seconds returns d in seconds.
func (d Duration) Seconds() float64 { return time.Duration(d).Seconds() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	value, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("duration %.40q needs a number and a unit, such as \"30s\" or \"5m\"", text)
	}
	*d = Duration(value)
	return nil
}

// convertSeconds saturates at a century, so that a heavy-tailed draw cannot overflow.
func convertSeconds(seconds float64) time.Duration {
	const century = 100 * 365 * 24 * 3600
	return time.Duration(min(seconds, century) * float64(time.Second))
}

// spreadEvenly returns the offset of event index when count events share the interval that begins at start.
func spreadEvenly(start time.Duration, length Duration, index, count int) time.Duration {
	return start + convertSeconds(length.Seconds()*float64(index)/float64(count))
}
