package main

import (
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/testing/checker"
	"example.com/cohortnet/internal/testing/process"
	"example.com/cohortnet/internal/testing/runner"
	"example.com/cohortnet/internal/testing/scenario"
)

// runFlags are common to local and multi-host runs.
type runFlags struct {
	options   runner.Options
	overrides []string
}

func (f *runFlags) registerFlags(command *cobra.Command) {
	addRequiredFlag(command, &f.options.OutputDirectory, "output", "directory for histories, logs and profiles")
	set := command.Flags()
	set.StringVar(&f.options.DataDirectory, "data", "", "directory for the state of peers and authorities (default: within the output directory)")
	set.StringArrayVar(&f.overrides, "set", nil, "`PATH=VALUE`: override a scenario value, such as timing.duration=30s; repeatable")
	set.IntVar(&f.options.PeerProcessCount, "peer-processes", 0, "total number of processes that contain peers (default: automatic)")
	set.IntVar(&f.options.SeekerProcessCount, "seeker-processes", 0, "total number of processes that contain seekers (default: automatic)")
	set.BoolVar(&f.options.Profile, "profile", false, "write CPU and heap profiles of each process")
	set.TextVar(&f.options.LogLevel, "log-level", slog.LevelWarn, "lowest `level` in the logs of the processes")
}

func (f *runFlags) loadScenario(path string) (err error) {
	f.options.Scenario, err = scenario.Load(path, f.overrides...)
	return err
}

func newProgressLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}

func newRunCommand() *cobra.Command {
	var flags runFlags
	var checkOptions checker.Options
	command := &cobra.Command{
		Use:   "run SCENARIO.json --output DIRECTORY",
		Short: "Run a scenario on this machine, and write history.jsonl, report.json and timing.md",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := flags.loadScenario(arguments[0]); err != nil {
				return err
			}
			historyPath, runErr := runner.RunLocally(command.Context(), flags.options, newProgressLogger(command))
			if historyPath == "" {
				return runErr
			}
			report, err := checker.Check([]string{historyPath}, checkOptions)
			if err == nil {
				err = publishReport(command, report, flags.options.OutputDirectory)
			}
			return errors.Join(runErr, err)
		},
	}
	flags.registerFlags(command)
	registerIntervals(command, &checkOptions)
	return command
}

func newWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    runner.WorkerCommand + " JSON",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runner.RunWorker(process.WatchParent(command.Context(), command.InOrStdin()), arguments[0], command.ErrOrStderr())
		},
	}
}
