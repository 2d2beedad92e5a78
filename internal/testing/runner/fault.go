package runner

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.com/cohortnet/internal/testing/scenario"
)

// selectionLead is how long before a fault its targets are selected.
const selectionLead = time.Second

// injection is one process's part in a fault whose targets have been selected.
type injection struct {
	// begin receives the offset at which the fault is due.
	begin func(start time.Duration) error
	end   func() error
}

// injector is the part of a process that executes some kinds of faults.
type injector struct {
	handlesFault func(*scenario.Fault) bool
	prepareFault func(ctx context.Context, faultIndex int) (injection, error)
}

// runFaults executes the faults that injector handles, and returns when they or ctx have ended.
func (e *environment) runFaults(ctx context.Context, injector injector) {
	var group sync.WaitGroup
	for index := range e.Scenario.Faults {
		if fault := &e.Scenario.Faults[index]; injector.handlesFault(fault) {
			group.Go(func() {
				if err := e.runFault(ctx, injector, index); err != nil && ctx.Err() == nil {
					e.abort(fmt.Errorf("inject fault: name=%q: %w", fault.Name, err))
				}
			})
		}
	}
	group.Wait()
}

func (e *environment) runFault(ctx context.Context, injector injector, faultIndex int) error {
	fault := &e.Scenario.Faults[faultIndex]
	at, duration := time.Duration(fault.At), time.Duration(fault.Duration)
	if !fault.Permanent && e.getOffset() > at+duration {
		return nil // The fault was due before this process restarted.
	}
	prepare := sync.OnceValues(func() (injection, error) { return injector.prepareFault(ctx, faultIndex) })
	if fault.Kind == scenario.FaultOldDisk && e.sleepUntil(ctx, at-time.Duration(fault.Amount)) {
		_, _ = prepare() // It takes the backup. The call below returns the result again.
	}
	start, err := e.waitForStartOffset(ctx, fault)
	if err != nil || !e.sleepUntil(ctx, start-selectionLead) {
		return err
	}
	injection, err := prepare()
	if err != nil || !e.sleepUntil(ctx, start) {
		return err
	}
	if err := injection.begin(start); err != nil || fault.Permanent || !e.sleepUntil(ctx, start+duration) {
		return err
	}
	return injection.end()
}

// waitForStartOffset returns the offset at which fault begins, as soon as it is known.
func (e *environment) waitForStartOffset(ctx context.Context, fault *scenario.Fault) (time.Duration, error) {
	at := time.Duration(fault.At)
	if !fault.AtHandover || !e.sleepUntil(ctx, at-observerTimeout) {
		return at, nil
	}
	observer, err := e.getObserver()
	if err != nil {
		return 0, err
	}
	activation, err := observer.waitForHandover(ctx, at)
	return activation + time.Duration(fault.HandoverOffset), err
}

// runPartitions applies the scenario's partitions to the sockets of this process.
func (e *environment) runPartitions(ctx context.Context) {
	e.runFaults(ctx, injector{
		handlesFault: (*scenario.Fault).IsPartition,
		prepareFault: func(_ context.Context, faultIndex int) (injection, error) {
			fault := &e.Scenario.Faults[faultIndex]
			return injection{
				begin: func(time.Duration) error { e.network.setPartitionActive(fault, true); return nil },
				end:   func() error { e.network.setPartitionActive(fault, false); return nil },
			}, nil
		},
	})
}

// selectTargets returns the fault's fraction of candidates, at least one, in an order that depends only on the scenario.
func selectTargets[T any](s *scenario.Scenario, faultIndex int, candidates []T) []T {
	var targets []T
	count := max(1, scenario.ScaleCount(len(candidates), s.Faults[faultIndex].Fraction))
	for _, index := range s.NewRandom("fault", faultIndex).Perm(len(candidates))[:count] {
		targets = append(targets, candidates[index])
	}
	return targets
}
