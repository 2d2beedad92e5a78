package transport

import (
	"testing"
	"time"
)

func TestOnlySustainedOverflowIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		interval, wait           time.Duration
		dropCount                uint32
		hasBufferSpace, expected bool
	}{
		"full for 60% of the time":       {10 * time.Millisecond, 6 * time.Millisecond, 1, false, true},
		"full for 40% of the time":       {10 * time.Millisecond, 4 * time.Millisecond, 1_000, false, false},
		"bursts of one second":           {3 * time.Second, time.Second, 1_000_000, false, false},
		"long queue without drops":       {time.Millisecond, time.Second, 0, false, false},
		"wrong checksums, a short queue": {100 * time.Microsecond, 100 * time.Microsecond, 1, false, false},
		"filtered lookups, a long queue": {time.Millisecond, time.Second, 10, true, false},
	} {
		var monitor overflowMonitor
		read := socketRead{arrivedAt: time.Unix(0, 0)}
		for range time.Minute / test.interval {
			arrivedAt := read.arrivedAt.Add(test.interval)
			read = socketRead{arrivedAt, arrivedAt.Add(test.wait), read.dropCount + test.dropCount, test.hasBufferSpace}
			monitor.observeRead(read)
		}
		if count := monitor.overflowCount.Load(); (count > 0) != test.expected {
			t.Errorf("%s: overflowCount=%d, expected any: %t", name, count, test.expected)
		}
	}
}
