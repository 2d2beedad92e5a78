package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"example.com/cohortnet/internal/testing/cluster"
	"example.com/cohortnet/internal/testing/history"
	"example.com/cohortnet/internal/testing/process"
	"example.com/cohortnet/internal/testing/scenario"
)

// lookupTimeout bounds a lookup, and thereby how long peers must serve after the measured interval.
const lookupTimeout = 10 * time.Second

// supervisor owns the workers of some hosts, and injects the faults that target whole processes.
type supervisor struct {
	*environment
	hostIndexes []int
	group       *process.Group
	workers     map[WorkerID]*workerProcess
}

// RunHost runs the workers of config.Hosts[hostIndex] until the scenario ends. After a crash, a call
// with the same arguments continues the run. The process counts default to one per host.
func RunHost(ctx context.Context, config Config, hostIndex int, logger *slog.Logger) error {
	if hostIndex < 0 || hostIndex >= len(config.Hosts) {
		return fmt.Errorf("hostIndex=%d, expected 0 to %d", hostIndex, len(config.Hosts)-1)
	}
	config.PeerProcessCount = cmp.Or(config.PeerProcessCount, countProcessGroups(config.Scenario)*len(config.Hosts))
	config.SeekerProcessCount = cmp.Or(config.SeekerProcessCount, len(config.Hosts))
	return superviseHosts(ctx, &config, []int{hostIndex}, logger)
}

func superviseHosts(ctx context.Context, config *Config, hostIndexes []int, logger *slog.Logger) error {
	if err := config.validate(); err != nil {
		return err
	}
	processName := WorkerID{Role: roleSupervisor, Index: hostIndexes[0]}.String()
	err := runInEnvironment(ctx, config, hostIndexes[0], processName, logger, func(ctx context.Context, e *environment) error {
		return (&supervisor{environment: e, hostIndexes: hostIndexes, workers: map[WorkerID]*workerProcess{}}).superviseWorkers(ctx)
	})
	return cmp.Or(ctx.Err(), err)
}

func (s *supervisor) superviseWorkers(ctx context.Context) (err error) {
	if s.getOffset() > s.getEndOffset() {
		return fmt.Errorf("startTime=%s: the scenario has already ended", s.StartTime.Format(time.RFC3339))
	}
	s.recordRun()
	if err := cluster.WriteJSON(filepath.Join(s.OutputDirectory, "genesis.json"), s.testbed.Genesis); err != nil {
		return err
	}
	for _, id := range slices.Concat(s.listWorkers(RoleAuthority), s.listWorkers(RolePeer), s.listWorkers(RoleSeeker)) {
		if slices.Contains(s.hostIndexes, s.locateWorker(id).hostIndex) {
			s.workers[id] = &workerProcess{supervisor: s, id: id}
		}
	}
	if s.group, err = process.NewGroup(len(s.workers)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.group.Close()) }()
	for _, worker := range s.workers {
		if err := worker.applyFaultCounts(0, 0); err != nil {
			return err
		}
	}
	defer startTask(ctx, func(ctx context.Context) {
		s.runFaults(ctx, injector{handlesFault: func(*scenario.Fault) bool { return true }, prepareFault: s.prepareFault})
	})()
	defer startTask(ctx, s.sampleMachine)()
	if s.isFirstHost() {
		defer startTask(ctx, s.logHeaders)()
	}
	for id, worker := range s.workers {
		if coreCount := s.Scenario.ServerCoreCount / float64(s.PeerProcessCount); coreCount > 0 && id.Role == RolePeer {
			defer startTask(ctx, func(ctx context.Context) { s.abortOnError(worker.limitCPU(ctx, coreCount)) })()
		}
	}
	s.logPhases(ctx)
	s.waitForLookups(ctx)
	s.abort(nil) // The history is complete, so later exits are not crashes.
	return nil
}

// isFirstHost reports whether this supervisor records the events that concern the whole run.
func (s *supervisor) isFirstHost() bool { return s.hostIndexes[0] == 0 }

func (s *supervisor) recordRun() {
	networkID := s.testbed.Genesis.NetworkID()
	s.history.Write(history.Event{Run: &history.Run{
		Scenario: s.Scenario.Name, NetworkID: networkID[:], PeerCount: s.Scenario.PeerCount + s.Scenario.UnreachablePeerCount,
		JoinStart: history.Time(s.StartTime.UnixMicro()), Start: s.convertOffset(0), End: s.convertOffset(s.getEndOffset()),
		WindowSeconds: int(s.Scenario.Timing.Window.Seconds()), ClockErrorMillis: int(s.ClockError.Milliseconds()),
		Hosts: s.HostNames, Phases: listPhaseNames(),
	}})
}

func (s *supervisor) startChild(id WorkerID) (*process.Child, error) {
	argument, err := json.Marshal(workerArgument{Config: s.Config, Worker: id})
	if err != nil {
		return nil, fmt.Errorf("encode worker argument: %w", err)
	}
	return s.group.Start(filepath.Join(s.OutputDirectory, logDirectory, id.String()+".log"), nil, WorkerCommand, string(argument))
}

// waitForLookups returns when the seekers of all hosts have finished.
func (s *supervisor) waitForLookups(ctx context.Context) {
	if len(s.hostIndexes) < len(s.Hosts) {
		s.sleepUntil(ctx, s.getEndOffset()+lookupTimeout)
	}
	for id, worker := range s.workers {
		if id.Role == RoleSeeker && ctx.Err() == nil {
			s.abortOnError(worker.child.Wait()) // No fault replaces the child of a seeker worker.
		}
	}
}

// logPhases returns at the end of the measured interval.
func (s *supervisor) logPhases(ctx context.Context) {
	timing := s.Scenario.Timing
	offset := -timing.GetSetupDuration()
	names := []string{"join", "registration", "settle", "warmup", "measurement"}
	for index, length := range []scenario.Duration{timing.Join, timing.Registration, timing.Settle, timing.Warmup, timing.Duration} {
		if s.sleepUntil(ctx, offset) {
			s.logger.Info("phase started", "phase", names[index], "offset", offset, "duration", length)
		}
		offset += time.Duration(length)
	}
	s.sleepUntil(ctx, offset)
}

func (s *supervisor) logHeaders(ctx context.Context) {
	observer, err := s.getObserver()
	if err != nil {
		s.abort(err)
		return
	}
	for header := range observer.followHeaders(ctx) {
		s.logger.Info("header published", "generation", header.Generation, "epoch", header.Epoch,
			"activation_offset", s.convertTimestamp(header.ActivatesAt).Round(time.Millisecond),
			"roster_size", header.RosterSize, "cohort_count", header.Layout.CohortCount, "split_count", len(header.Layout.Splits),
			"max_stripe_count", header.GetMaxStripeCount())
	}
}

// prepareFault records any fault in the history, and applies it if it targets processes.
func (s *supervisor) prepareFault(_ context.Context, faultIndex int) (injection, error) {
	fault := &s.Scenario.Faults[faultIndex]
	targets := s.selectProcesses(faultIndex)
	addFaultCount := func(delta int) error {
		return applyConcurrently(targets, func(worker *workerProcess) error {
			if fault.Kind == scenario.FaultPause {
				return worker.applyFaultCounts(0, delta)
			}
			return worker.applyFaultCounts(delta, 0)
		})
	}
	return injection{
		begin: func(start time.Duration) error {
			s.logger.Info("fault started", "name", fault.Name, "offset", start.Round(time.Millisecond), "duration", fault.Duration)
			if s.isFirstHost() {
				s.history.Write(history.Event{Fault: &history.Fault{
					Name: fault.Name, Start: s.convertOffset(start), End: s.convertOffset(start + time.Duration(fault.Duration)),
				}})
			}
			return addFaultCount(1)
		},
		end: func() error { return addFaultCount(-1) },
	}, nil
}

// selectProcesses returns the local workers that the fault kills or pauses.
func (s *supervisor) selectProcesses(faultIndex int) (targets []*workerProcess) {
	roles := map[scenario.FaultTarget]Role{scenario.TargetProcesses: RolePeer, scenario.TargetAuthorities: RoleAuthority}
	role, found := roles[s.Scenario.Faults[faultIndex].Target]
	if !found {
		return nil
	}
	for _, id := range selectTargets(s.Scenario, faultIndex, s.listWorkers(role)) {
		if worker := s.workers[id]; worker != nil {
			targets = append(targets, worker)
		}
	}
	return targets
}
