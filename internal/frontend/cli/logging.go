package cli

import (
	"log/slog"

	"github.com/spf13/cobra"
)

// logFlags configures the structured log of a long-running command.
type logFlags struct{ level, format string }

func (f *logFlags) register(command *cobra.Command) {
	addChoiceFlag(command, &f.level, "log-level", "lowest level to log", "info", "debug", "warn", "error")
	addChoiceFlag(command, &f.format, "log-format", "log encoding", "text", "json")
}

// newLogger returns a logger that writes to the standard error of command.
func (f *logFlags) newLogger(command *cobra.Command) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.level)); err != nil {
		return nil, err
	}
	options := &slog.HandlerOptions{Level: level}
	if f.format == "json" {
		return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options)), nil
	}
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), options)), nil
}
