package runner

import (
	"context"
	"time"
)

// timeline converts between the offsets of a schedule and the monotonic clock.
type timeline struct {
	// origin is the start of the measured interval.
	origin time.Time
}

func newTimeline(config *Config) timeline {
	now := time.Now()
	return timeline{origin: now.Add(config.StartTime.Sub(now) + config.Scenario.Timing.GetSetupDuration())}
}

func (t timeline) getOffset() time.Duration { return time.Since(t.origin) }

// convertTimestamp returns the offset of a protocol timestamp.
func (t timeline) convertTimestamp(unixMillis int64) time.Duration {
	return time.UnixMilli(unixMillis).Sub(t.origin)
}

// sleepUntil blocks until offset, and reports whether ctx is still live.
func (t timeline) sleepUntil(ctx context.Context, offset time.Duration) bool {
	if remaining := time.Until(t.origin.Add(offset)); remaining > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(remaining):
		}
	}
	return ctx.Err() == nil
}
