package node

import (
	"context"
	"log/slog"

	"example.com/cohortnet/internal/network/limit"
)

// A lasting fault, such as a full disk, logs each of its warnings warningBurstCount times and then once a minute.
const (
	warningsPerSecond = 1.0 / 60
	warningBurstCount = 5
	maxMessageCount   = 256
)

// warningLimiter is a slog.Handler that drops repeated warnings and errors.
type warningLimiter struct {
	slog.Handler
	limiter *limit.Keyed[string]
}

func limitWarnings(logger *slog.Logger) *slog.Logger {
	return slog.New(warningLimiter{logger.Handler(), limit.NewKeyed[string](warningsPerSecond, warningBurstCount, maxMessageCount)})
}

func (l warningLimiter) Handle(ctx context.Context, entry slog.Record) error {
	if entry.Level >= slog.LevelWarn && !l.limiter.Allow(entry.Message, 1) {
		return nil
	}
	return l.Handler.Handle(ctx, entry)
}

func (l warningLimiter) WithAttrs(attributes []slog.Attr) slog.Handler {
	return warningLimiter{l.Handler.WithAttrs(attributes), l.limiter}
}

func (l warningLimiter) WithGroup(name string) slog.Handler {
	return warningLimiter{l.Handler.WithGroup(name), l.limiter}
}
