package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/testing/checker"
	"example.com/cohortnet/internal/testing/history"
)

// checkFlags are the flags of the commands that process histories.
type checkFlags struct {
	output, truthPath string
	options           checker.Options
}

// configureCommand gives command the output flag, and makes it pass its input files to run.
func (f *checkFlags) configureCommand(command *cobra.Command, outputUsage string, run func(paths []string) error) *cobra.Command {
	addRequiredFlag(command, &f.output, "output", outputUsage)
	command.Args = cobra.MinimumNArgs(1)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		paths, err := expandDirectories(arguments, "history.jsonl")
		if err != nil {
			return err
		}
		return run(paths)
	}
	return command
}

func (f *checkFlags) registerOptions(command *cobra.Command) {
	command.Flags().BoolVar(&f.options.LostHistories, "lost-histories", false, "the histories of some hosts are missing")
	command.Flags().Float64Var(&f.options.StopTime, "stopped", 0, "end of the measured interval of a run that was stopped early, in Unix seconds")
	command.Flags().Func("faults", "JSON `file` of the faults that were injected from outside", func(path string) error {
		faults, err := checker.ReadExternalFaults(path)
		f.options.ExternalFaults = append(f.options.ExternalFaults, faults...)
		return err
	})
}

func registerIntervals(command *cobra.Command, options *checker.Options) {
	command.Flags().Func("interval", "`START-END`: also report these seconds of the measured interval in timing.md; repeatable", func(text string) error {
		timeRange, err := checker.ParseTimeRange(text)
		options.TimeRanges = append(options.TimeRanges, timeRange)
		return err
	})
}

func (f *checkFlags) registerTruth(command *cobra.Command) {
	addRequiredFlag(command, &f.truthPath, "truth", "ground truth of all hosts: a file from extract, or a directory of *"+checker.ExtractSuffix+" files")
	f.registerOptions(command)
}

func (f *checkFlags) loadTruth() (*checker.Truth, error) {
	paths, err := expandDirectories([]string{f.truthPath}, checker.ExtractSuffix)
	if err != nil {
		return nil, err
	}
	return checker.LoadTruth(paths, f.options)
}

// expandDirectories replaces each directory among arguments with the files under it whose names end in suffix.
func expandDirectories(arguments []string, suffix string) ([]string, error) {
	var paths []string
	for _, argument := range arguments {
		found := []string{argument}
		info, err := os.Stat(argument)
		if err == nil && info.IsDir() {
			found, err = history.FindFiles(argument, suffix)
		}
		if err != nil {
			return nil, err
		}
		paths = append(paths, found...)
	}
	return paths, nil
}

func newCheckCommand() *cobra.Command {
	var flags checkFlags
	command := &cobra.Command{Use: "check HISTORY... --output DIRECTORY", Short: "Check all histories of a run, given as files or directories"}
	flags.registerOptions(command)
	registerIntervals(command, &flags.options)
	return flags.configureCommand(command, "directory for report.json, timing.md and the plots", func(paths []string) error {
		report, err := checker.Check(paths, flags.options)
		if err != nil {
			return err
		}
		return publishReport(command, report, flags.output)
	})
}

func newExtractCommand() *cobra.Command {
	var flags checkFlags
	command := &cobra.Command{Use: "extract HISTORY... --output FILE", Short: "Extract the ground truth of histories, or merge such extracts"}
	return flags.configureCommand(command, "output file: compact if named *"+checker.ExtractSuffix+", otherwise JSON lines, compressed if named *.gz", func(paths []string) error {
		if strings.HasSuffix(flags.output, checker.ExtractSuffix) {
			return checker.WriteExtract(flags.output, paths)
		}
		return history.ExtractGroundTruth(flags.output, paths)
	})
}

func newTallyCommand() *cobra.Command {
	var flags checkFlags
	command := &cobra.Command{Use: "tally HISTORY... --truth FILE --output FILE", Short: "Check one host's lookups against the ground truth"}
	flags.registerTruth(command)
	registerIntervals(command, &flags.options)
	return flags.configureCommand(command, "output file", func(paths []string) error {
		truth, err := flags.loadTruth()
		if err != nil {
			return err
		}
		tally, err := truth.CheckLookups(paths)
		if err != nil {
			return err
		}
		return tally.WriteFile(flags.output)
	})
}

func newReportCommand() *cobra.Command {
	var flags checkFlags
	command := &cobra.Command{Use: "report TALLY... --truth FILE --output DIRECTORY", Short: "Combine the tallies of all hosts into a report"}
	flags.registerTruth(command)
	return flags.configureCommand(command, "directory for report.json, timing.md and the plots", func(paths []string) error {
		truth, truthErr := flags.loadTruth()
		tally, tallyErr := checker.ReadTallies(paths)
		if err := errors.Join(truthErr, tallyErr); err != nil {
			return err
		}
		report, err := truth.BuildReport(tally)
		if err != nil {
			return err
		}
		return publishReport(command, report, flags.output)
	})
}

// publishReport writes the report's files and summary. It fails on a violation, and on a run
// without a complete lookup, whose checks prove nothing.
func publishReport(command *cobra.Command, report *checker.Report, directory string) error {
	if err := errors.Join(os.MkdirAll(directory, 0o750), report.WriteFiles(directory), report.WriteSummary(command.OutOrStdout())); err != nil {
		return err
	}
	if report.ViolationCount > 0 {
		return fmt.Errorf("violation_count=%d, expected 0", report.ViolationCount)
	}
	if report.CompleteFraction == 0 {
		return errors.New("complete_fraction=0, expected at least one complete lookup")
	}
	return nil
}
