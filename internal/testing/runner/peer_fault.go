package runner

import (
	"cmp"
	"context"
	"math"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/faultfs"
	"example.com/cohortnet/internal/testing/scenario"
)

// faultTarget is one peer under one fault.
type faultTarget struct {
	*hostedPeer
	fault *scenario.Fault
	// backup is empty except for FaultOldDisk.
	backup backup
}

func (w *peerWorker) prepareFault(ctx context.Context, faultIndex int) (injection, error) {
	fault := &w.Scenario.Faults[faultIndex]
	isTarget, err := w.newTargetFilter(ctx, faultIndex)
	if err != nil {
		return injection{}, err
	}
	var targets []*faultTarget
	for _, hosted := range w.peers {
		if isTarget(hosted) {
			targets = append(targets, &faultTarget{hostedPeer: hosted, fault: fault})
		}
	}
	return injection{
		begin: func(start time.Duration) error {
			w.logger.Info("fault started", "name", fault.Name, "peer_count", len(targets))
			return applyConcurrently(targets, func(target *faultTarget) error {
				delay := w.Scenario.NewRandom("spread", faultIndex, target.plan.Index).Float64() * float64(fault.Spread)
				if !w.sleepUntil(ctx, start+time.Duration(delay)) {
					return nil
				}
				return target.beginFault()
			})
		},
		end: func() error {
			return applyConcurrently(targets, func(target *faultTarget) error { return target.endFault(ctx) })
		},
	}, applyConcurrently(targets, (*faultTarget).prepareFault)
}

func applyConcurrently[T any](targets []T, apply func(T) error) error {
	var group errgroup.Group
	for _, target := range targets {
		group.Go(func() error { return apply(target) })
	}
	return group.Wait()
}

func (w *peerWorker) newTargetFilter(ctx context.Context, faultIndex int) (func(*hostedPeer) bool, error) {
	switch fault := &w.Scenario.Faults[faultIndex]; {
	case fault.TargetsCohort():
		members, err := w.selectMembers(ctx, faultIndex)
		return func(hosted *hostedPeer) bool {
			return slices.ContainsFunc(members, func(member epoch.Member) bool { return member.IdentityKey == hosted.publicKey })
		}, err
	case fault.Target == scenario.TargetReplicas:
		replicas := w.selectBusiestReplicas(fault.Fraction)
		return func(hosted *hostedPeer) bool { return slices.Contains(replicas, hosted) }, nil
	default:
		return func(hosted *hostedPeer) bool {
			return w.Scenario.NewRandom("fault", faultIndex, hosted.plan.Index).Float64() < fault.Fraction &&
				w.network.isInRegion(netip.AddrPortFrom(w.network.bindAddress, hosted.port), fault.Region)
		}, nil
	}
}

func (w *peerWorker) selectMembers(ctx context.Context, faultIndex int) ([]epoch.Member, error) {
	fault := &w.Scenario.Faults[faultIndex]
	observer, err := w.getObserver()
	if err != nil {
		return nil, err
	}
	members, err := observer.listMembers(ctx, fault.Topic)
	if err != nil {
		return nil, err
	}
	if fault.Target == scenario.TargetCoordinators {
		members = members[:min(len(members), epoch.CoordinatorCount)]
	}
	return selectTargets(w.Scenario, faultIndex, members), nil
}

// selectBusiestReplicas returns fraction, rounded up, of this worker's replicas, by request count.
func (w *peerWorker) selectBusiestReplicas(fraction float64) []*hostedPeer {
	var replicas []*hostedPeer
	requestCounts := map[*hostedPeer]uint64{}
	for _, hosted := range w.peers {
		if instance := hosted.instance.Load(); instance != nil {
			if reads := instance.peer.Status().Reads; reads.FollowedTopics > 0 {
				replicas, requestCounts[hosted] = append(replicas, hosted), reads.Requests
			}
		}
	}
	slices.SortFunc(replicas, func(a, b *hostedPeer) int { return cmp.Compare(requestCounts[b], requestCounts[a]) })
	return replicas[:int(math.Ceil(fraction*float64(len(replicas))))]
}

func (t *faultTarget) prepareFault() (err error) {
	if t.fault.Kind == scenario.FaultOldDisk {
		t.backup, err = createBackup(t.directory)
	}
	return err
}

func (t *faultTarget) beginFault() error {
	switch t.fault.Kind {
	case scenario.FaultFullDisk:
		t.modifyDisk(func(disk *faultfs.FS) { disk.SetFull(true) })
	case scenario.FaultSlowDisk:
		t.modifyDisk(func(disk *faultfs.FS) { disk.SetSyncDelay(time.Duration(t.fault.Amount)) })
	case scenario.FaultClockStep:
		t.recordOutage(t.fault, t.getOffset())
		t.clockStep.Add(int64(t.fault.Amount))
	case scenario.FaultShutdown:
		t.shutDownPeer()
	case scenario.FaultPowerLoss:
		t.modifyDisk((*faultfs.FS).LosePower)
		t.suspendPeer()
	case scenario.FaultEmptyDisk, scenario.FaultOldDisk:
		t.suspendPeer()
		return t.replaceDisk(t.backup)
	default:
		t.suspendPeer()
	}
	return nil
}

func (t *faultTarget) endFault(ctx context.Context) error {
	switch t.fault.Kind {
	case scenario.FaultFullDisk:
		t.modifyDisk(func(disk *faultfs.FS) { disk.SetFull(false) })
	case scenario.FaultSlowDisk:
		t.modifyDisk(func(disk *faultfs.FS) { disk.SetSyncDelay(0) })
	case scenario.FaultClockStep:
		t.clockStep.Add(-int64(t.fault.Amount))
	default:
		return t.resumePeer(ctx)
	}
	return nil
}
