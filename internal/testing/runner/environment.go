package runner

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"example.com/cohortnet/internal/testing/cluster"
	"example.com/cohortnet/internal/testing/history"
)

// Subdirectories of the output directory.
const (
	historyDirectory = "histories"
	logDirectory     = "logs"
	profileDirectory = "profiles"
)

// environment is what a supervisor or a worker needs to execute its part of the schedule.
type environment struct {
	*Config
	timeline
	testbed *cluster.Testbed
	network *network
	history *history.Writer
	logger  *slog.Logger
	// abort ends the process's context with an error that makes the run invalid.
	abort context.CancelCauseFunc
	// getObserver starts the observer on its first call.
	getObserver func() (*observer, error)
}

// runInEnvironment calls run with a new environment, and returns the first error of either.
func runInEnvironment(ctx context.Context, config *Config, hostIndex int, processName string, logger *slog.Logger,
	run func(context.Context, *environment) error,
) (err error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	e := &environment{Config: config, timeline: newTimeline(config), logger: logger, abort: abort}
	e.getObserver = sync.OnceValues(func() (*observer, error) { return startObserver(ctx, e) })
	if e.testbed, err = cluster.New(config.Scenario, config.listAuthorityAddresses(), config.StartTime, logger); err != nil {
		return err
	}
	if e.network, err = newNetwork(config, hostIndex); err != nil {
		return err
	}
	if e.history, err = history.Create(filepath.Join(config.OutputDirectory, historyDirectory), processName); err != nil {
		return err
	}
	err = run(ctx, e)
	if cause := context.Cause(ctx); cause != nil && !errors.Is(cause, context.Canceled) {
		err = cause
	}
	return errors.Join(err, e.history.Close())
}

// abortOnError ends the run if err is not nil.
func (e *environment) abortOnError(err error) {
	if err != nil {
		e.abort(err)
	}
}

// convertOffset returns the history time of offset. The result is the same in every process.
func (e *environment) convertOffset(offset time.Duration) history.Time {
	return history.Time(e.StartTime.UnixMicro()).Add(e.Scenario.Timing.GetSetupDuration() + offset)
}

func (e *environment) getEndOffset() time.Duration { return time.Duration(e.Scenario.Timing.Duration) }
