package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
)

// WorkerCommand is the subcommand of the executable that must pass its argument to RunWorker.
const WorkerCommand = "worker"

// workerArgument is the JSON command-line argument of a worker.
type workerArgument struct {
	Config *Config
	Worker WorkerID
}

// RunWorker runs one worker until ctx ends or, for seekers, until all lookups have ended. It does
// not stop the peers or the authority that it started: the process must exit when it returns.
func RunWorker(ctx context.Context, encodedArgument string, logOutput io.Writer) error {
	var argument workerArgument
	if err := json.Unmarshal([]byte(encodedArgument), &argument); err != nil || argument.Config == nil {
		return fmt.Errorf("worker argument=%.40q, expected the JSON that a supervisor passes", encodedArgument)
	}
	config, worker := argument.Config, argument.Worker
	logger := slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: config.LogLevel}))
	hostIndex := config.locateWorker(worker).hostIndex
	return runInEnvironment(ctx, config, hostIndex, worker.String(), logger, func(ctx context.Context, e *environment) error {
		go e.runPartitions(ctx)
		if e.Profile {
			defer startTask(ctx, func(ctx context.Context) { e.abortOnError(e.writeProfiles(ctx, worker)) })()
		}
		switch worker.Role {
		case RoleAuthority:
			return runAuthority(ctx, e, worker)
		case RolePeer:
			return runPeers(ctx, e, worker)
		case RoleSeeker:
			runSeekers(ctx, e, worker)
		}
		return nil
	})
}

func runAuthority(ctx context.Context, e *environment, worker WorkerID) error {
	directory := filepath.Join(e.DataDirectory, worker.String())
	defer e.startSampling(ctx, directory, nil)()
	address := e.testbed.Genesis.Authorities[worker.Index].Address
	probeConn, probeErr := e.network.openProbeSocket(address)
	monitorConn, err := e.network.openProbeSocket(address)
	if err = errors.Join(probeErr, err); err != nil {
		return err
	}
	err = e.testbed.RunAuthority(ctx, worker.Index, directory, e.network.bindAddress, probeConn, monitorConn, e.network.wrapAuthoritySocket)
	return errors.Join(err, e.writeLiarCounts(worker))
}

// startTask runs task on a new goroutine. The result cancels the task's context and waits for it.
func startTask(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		task(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}
