package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"example.com/cohortnet/bench/compare/jsonfile"
	"example.com/cohortnet/bench/compare/kademlia"
	"example.com/cohortnet/internal/testing/scenario"
)

const (
	systemCohortnet = "cohortnet"
	systemKademlia  = "kad-dht"
	reportName      = "report.json"
)

// comparison holds the command line.
type comparison struct {
	scenarioPath    string
	overrides       []string
	outputDirectory string
	systems         []string
	benchPath       string
	kademlia        kademlia.Options
	progress        io.Writer
}

func (c *comparison) runSystems(ctx context.Context, output io.Writer) error {
	s, err := scenario.Load(c.scenarioPath, c.overrides...)
	if err != nil {
		return err
	}
	if err := c.validateArguments(s); err != nil {
		return err
	}
	if c.benchPath == "" && slices.Contains(c.systems, systemCohortnet) {
		directory, err := os.MkdirTemp("", "compare-")
		if err != nil {
			return err
		}
		defer func() { _ = os.RemoveAll(directory) }()
		if c.benchPath, err = buildBench(ctx, directory); err != nil {
			return fmt.Errorf("build cohortnet-bench (run inside the checkout, or pass --cohortnet-bench): %w", err)
		}
	}
	var results []trial
	for _, system := range c.systems {
		result, err := c.runSystem(ctx, system, s)
		if err != nil {
			return fmt.Errorf("system=%s: %w", system, err)
		}
		results = append(results, result)
	}
	return writeTable(output, results...)
}

func (c *comparison) validateArguments(s *scenario.Scenario) error {
	if c.outputDirectory == "" {
		return errors.New("--output is required")
	}
	for _, system := range c.systems {
		if system != systemCohortnet && system != systemKademlia {
			return fmt.Errorf("system=%q, expected %q or %q", system, systemCohortnet, systemKademlia)
		}
	}
	_, err := kademlia.ResolveOptions(s, c.kademlia)
	return err
}

// runSystem runs s once or, if it asks for saturation, keeps the report of the highest sustained rate.
func (c *comparison) runSystem(ctx context.Context, system string, s *scenario.Scenario) (trial, error) {
	directory := filepath.Join(c.outputDirectory, system)
	if !s.Saturate {
		return c.runTrial(ctx, system, s, directory)
	}
	best, err := findSaturation(s.RateScale, runtime.GOMAXPROCS(0), func(rateScale float64) (trial, error) {
		scaled := *s
		scaled.RateScale = rateScale
		result, err := c.runTrial(ctx, system, &scaled, filepath.Join(directory, fmt.Sprintf("rate-scale-%g", rateScale)))
		if err != nil {
			return trial{}, err
		}
		return result, writeTable(c.progress, result)
	})
	if err != nil {
		return trial{}, err
	}
	report, err := os.ReadFile(best.reportPath)
	if err != nil {
		return trial{}, err
	}
	return best, os.WriteFile(filepath.Join(directory, reportName), report, 0o600)
}

func (c *comparison) runTrial(ctx context.Context, system string, s *scenario.Scenario, directory string) (result trial, err error) {
	_, _ = fmt.Fprintf(c.progress, "running %s: rate_scale=%g, setup=%v, duration=%v\n",
		system, s.RateScale, s.Timing.GetSetupDuration(), s.Timing.Duration)
	if system == systemKademlia {
		err = kademlia.Run(ctx, s, c.kademlia, directory)
	} else {
		err = c.runBench(ctx, s.RateScale, directory)
	}
	if err != nil {
		return trial{}, err
	}
	result = trial{system: system, rateScale: s.RateScale, reportPath: filepath.Join(directory, reportName)}
	err = jsonfile.Read(result.reportPath, &result.figures)
	return result, err
}

// runBench fails if the history checker finds a violation.
func (c *comparison) runBench(ctx context.Context, rateScale float64, directory string) error {
	arguments := []string{"run", c.scenarioPath, "--output", directory}
	for _, override := range append(slices.Clone(c.overrides), fmt.Sprintf("rate_scale=%g", rateScale)) {
		arguments = append(arguments, "--set", override)
	}
	command := exec.CommandContext(ctx, c.benchPath, arguments...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // Lets it remove its data.
	command.Stdout, command.Stderr = c.progress, c.progress
	return command.Run()
}

// buildBench builds in the root module, so that this module's dependency versions do not affect cohortnet.
func buildBench(ctx context.Context, directory string) (string, error) {
	root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "example.com/cohortnet").Output()
	if err != nil {
		return "", fmt.Errorf("find module: %w", err)
	}
	path := filepath.Join(directory, "cohortnet-bench")
	command := exec.CommandContext(ctx, "go", "build", "-o", path, "./cmd/cohortnet-bench")
	command.Dir = strings.TrimSpace(string(root))
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return path, nil
}
