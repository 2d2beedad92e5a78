package consensus

import (
	"context"
	"log/slog"
	"slices"

	cometlog "github.com/cometbft/cometbft/libs/log"
)

// logAdapter passes CometBFT's messages to slog at lower levels: it logs every block as
// information, and every closed connection as an error.
type logAdapter struct {
	logger     *slog.Logger
	errorLevel slog.Level
}

func (logAdapter) Debug(string, ...any) {}

func (l logAdapter) Info(message string, attributes ...any) { l.logger.Debug(message, attributes...) }

func (l logAdapter) Error(message string, attributes ...any) {
	l.logger.Log(context.Background(), l.errorLevel, message, attributes...)
}

func (l logAdapter) With(attributes ...any) cometlog.Logger {
	if slices.Contains(attributes, "p2p") || slices.Contains(attributes, "blocksync") {
		l.errorLevel = slog.LevelDebug
	}
	l.logger = l.logger.With(attributes...)
	return l
}
