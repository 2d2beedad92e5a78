package cli

import (
	"log/slog"
	"strings"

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
		return nil, newUsageError("log-level=%q, expected debug, info, warn or error", f.level)
	}
	options := &slog.HandlerOptions{Level: level}
	switch strings.ToLower(f.format) {
	case "text":
		return slog.New(slog.NewTextHandler(command.ErrOrStderr(), options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options)), nil
	default:
		return nil, newUsageError("log-format=%q, expected text or json", f.format)
	}
}

// addChoiceFlag defines a flag whose shell completion offers choices. The first is the default.
func addChoiceFlag(command *cobra.Command, target *string, name, usage string, choices ...string) {
	command.Flags().StringVar(target, name, choices[0], usage+": "+strings.Join(choices, ", "))
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}
