package sharedstripe

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// Roots poll at pollPhase of each slot, when the members usually hold its certificate. All roots thus take the same one.
	pollPhase = 0.6
	// A root passes a round on after 1/announceDivisor of a slot, without the cohorts that have not answered.
	announceDivisor = 4
	// A poll asks at most pollCallCount members, within pollTimeout.
	pollCallCount = 4
	pollTimeout   = 3 * time.Second
	// fallbackRoundCount rounds separate a child's polls of one cohort.
	// Each poll that yields no complete version doubles that interval, at most maxFallbackDoublingCount times.
	fallbackRoundCount, maxFallbackDoublingCount = 2, 3
	// In a quiet region, a replica verifies a member's first certificate, and then one in quietSampleInterval.
	quietSampleInterval = 16
)

var errNotCurrent = fmt.Errorf("%w: the member has no current state", rpc.ErrUnavailable)

// poller is the state of the polls of one cohort index.
type poller struct {
	// isRunning is set during a poll, which alone uses the other fields.
	isRunning atomic.Bool
	// member has supplied the last current state.
	member   netip.AddrPort
	polledAt time.Time
	// failureCount consecutive fallback polls have yielded no complete version, and the next one waits for retryAt.
	failureCount int
	retryAt      time.Time
}

// runRootRound waits for the next half slot. At pollPhase it polls the cohorts with indexes, and otherwise those that have missed a round.
func (r *Replica) runRootRound(ctx context.Context, indexes []int) {
	halfSlot := r.interval / 2
	sincePhase := time.Duration(r.client.Now())*time.Millisecond - time.Duration(pollPhase*float64(r.interval))
	if request.Sleep(ctx, halfSlot-sincePhase%halfSlot) != nil {
		return
	}
	isMainPoll := sincePhase/halfSlot%2 == 1
	var polls sync.WaitGroup
	var isAnnounced atomic.Bool
	for _, index := range indexes {
		isStalled := r.isOverdue(index, 2*epoch.MaxSnapshotAge*time.Millisecond) && r.store.getLatest(index) != nil
		if !isMainPoll && (isStalled || !r.isOverdue(index, 5*r.interval/2)) || !r.pollers[index].isRunning.CompareAndSwap(false, true) {
			continue
		}
		polls.Add(1)
		r.goroutines.Go(func() {
			defer polls.Done()
			defer r.pollers[index].isRunning.Store(false)
			wasOverdue := r.isOverdue(index, 2*r.interval)
			if r.pollCohort(ctx, index) != nil && wasOverdue && isAnnounced.Load() {
				r.announceVersions()
			}
		})
	}
	pollCtx, cancel := context.WithTimeout(ctx, r.interval/announceDivisor)
	r.goroutines.Go(func() { polls.Wait(); cancel() })
	<-pollCtx.Done()
	isAnnounced.Store(true)
	r.announceVersions()
}

// startFallbackPoll polls the members of cohortIndex for a child, at a bounded rate. If they are far ahead of the parent, the child avoids that.
func (r *Replica) startFallbackPoll(cohortIndex int) {
	p := &r.pollers[cohortIndex]
	if !p.isRunning.CompareAndSwap(false, true) {
		return
	}
	parent, previous := r.parent, r.store.getLatest(cohortIndex)
	interval := fallbackRoundCount * r.interval
	if !parent.IsValid() {
		interval = r.interval * 3 / 4
	}
	if !r.isOverdue(cohortIndex, time.Since(p.polledAt)) { // The cohort has recovered since that poll.
		p.failureCount, p.retryAt = 0, time.Time{}
	}
	if time.Since(p.polledAt) < interval || time.Now().Before(p.retryAt) {
		p.isRunning.Store(false)
		return
	}
	r.goroutines.Go(func() {
		defer p.isRunning.Store(false)
		added := r.pollCohort(r.ctx, cohortIndex)
		if added != nil && added.isComplete(r.client.Now()) || previous == nil {
			p.failureCount, p.retryAt = 0, time.Time{}
		} else {
			p.failureCount = min(p.failureCount+1, maxFallbackDoublingCount)
			p.retryAt = time.Now().Add(request.AddJitter(interval << p.failureCount))
		}
		if added == nil {
			return
		}
		isAhead := previous == nil || previous.getCohortID() == added.getCohortID() && added.getTimestamp()-previous.getTimestamp() >= 3*r.interval.Milliseconds()
		if parent.IsValid() && isAhead && added.Certificate.IsComplete() {
			r.client.Config().Client.Engine().RecordFailure(parent, errNotCurrent)
		}
		r.announceVersions()
	})
}

// pollCohort returns the version that the members of cohortIndex have added, or nil. Until a new cohort
// has certified a state, it also asks the predecessor for its last one.
func (r *Replica) pollCohort(ctx context.Context, cohortIndex int) *version {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	r.pollers[cohortIndex].polledAt = time.Now()
	header, previous := r.cache.GetActiveHeader(r.client.Now()), r.store.getLatest(cohortIndex)
	if header == nil || cohortIndex >= len(header.Cohorts) {
		return nil
	}
	id := header.GetCohortID(cohortIndex)
	if previous != nil && previous.getCohortID() != id && !previous.Certificate.Checkpoint.IsSealed() && previous.isComplete(r.client.Now()) {
		r.pollMembers(ctx, previous.getCohortID(), 1)
	}
	if r.isOverdue(cohortIndex, 2*epoch.MaxSnapshotAge*time.Millisecond) && previous != nil {
		r.pollMembers(ctx, id, 1)
	} else {
		r.pollMembers(ctx, id, pollCallCount)
	}
	r.startWorkers()
	if latest := r.store.getLatest(cohortIndex); latest != nil && (previous == nil || latest.getTimestamp() > previous.getTimestamp()) {
		return latest
	}
	return nil
}

// pollMembers asks up to callCount members of the cohort with id, until the replica holds a state of the last two rounds.
func (r *Replica) pollMembers(ctx context.Context, id epoch.CohortID, callCount int) {
	cohort, p := r.cache.FindCachedCohort(id), &r.pollers[id.Index]
	if cohort == nil {
		return
	}
	members := resolver.SampleMembers(cohort, callCount)
	if cohort.FindMember(p.member) != nil && !r.client.Config().Client.Engine().GetPeer(p.member).IsAvoided() {
		members = slices.Insert(members, 0, p.member)
	}
	previousMember := p.member
	p.member = netip.AddrPort{}
	rpcClient := r.client.Config().Client
	call := func(ctx context.Context, member netip.AddrPort) (*message.StateBundle, error) {
		r.pollCount.Add(1)
		return rpc.PollState.Call(ctx, rpcClient, member, &message.StatePoll{Generation: id.Generation, Known: r.store.describeState(id.Index)})
	}
	policy := request.Policy{MaxCallCount: callCount, IsFree: true}
	// The next round polls again after a failure.
	_ = request.Execute(ctx, rpcClient.Engine(), policy, []request.Tier{request.NewTier(members)}, call, func(member netip.AddrPort, bundle *message.StateBundle) (err error) {
		r.fetchHeaders(member, bundle.Generation)
		if len(bundle.Updates) > 0 {
			if certificate := bundle.Updates[0].Certificate; certificate == nil || certificate.Checkpoint.Cohort != id {
				return request.MarkInvalid(fmt.Errorf("the update is not one of cohort=%s", id))
			}
			_, err = r.acceptUpdate(member, &bundle.Updates[0], !r.isQuiet.Load() || member != previousMember || rand.N(quietSampleInterval) == 0)
		}
		switch {
		case errors.Is(err, errForged):
			r.discardForgeries(member, nil)
			return request.MarkInvalid(err)
		case err != nil:
			return err
		case r.isOverdue(id.Index, 2*r.interval):
			return request.ErrInsufficient
		}
		p.member = member
		return nil
	})
}
