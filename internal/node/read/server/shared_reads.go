package server

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/read/sharedstripe"
)

// A client is charged updateCostPerByte for the changes between two states.
const updateCostPerByte = 20 * time.Nanosecond

var errStripeNotLoaded = fmt.Errorf("%w: the shared stripe is not loaded", rpc.ErrUnavailable)

// StateSource supplies the whole certified states of a peer's own seats.
type StateSource interface {
	// ListCertifiedStates returns the readable states that the seat in the cohort with id retains, oldest first.
	ListCertifiedStates(id epoch.CohortID) []snapshot.CertifiedState
}

func (s *Service) registerSharedStripes() {
	rpc.ProbeStripe.Handle(s.config.Mux, s.handleProbeStripe)
	registerRead(s, rpc.FetchStateBundle, s.handleFetchStateBundle)
	if s.config.States != nil {
		registerRead(s, rpc.PollState, s.handlePollState)
	}
}

// findSharedReplica returns the peer's replica of a stripe that contains topic, or nil. It prefers one that is ready, and then one that is needed.
func (s *Service) findSharedReplica(topic record.TopicID) (found *sharedstripe.Replica, isNeeded bool) {
	for _, slot := range s.listSharedSlots() {
		replica := slot.replica.Load()
		if replica == nil || !slot.list.Stripe.Contains(merkle.Key(topic)) {
			continue
		}
		if found == nil || replica.IsReady() && (!found.IsReady() || !isNeeded) {
			found, isNeeded = replica, slot.isNeeded.Load()
		}
	}
	return found, isNeeded
}

// addSharedProof gives view the proof of topic in a shared stripe, unless it has a better one.
func (s *Service) addSharedProof(view *topicView, topic record.TopicID, now int64) {
	replica, isNeeded := s.findSharedReplica(topic)
	if replica == nil || view.proof != nil && !view.isFromSeat && !view.isRetired && view.proof.IsComplete(now) {
		return
	}
	// The other shared servers may lack the latest version of the peer's own seat.
	if proof := replica.GetIndexProof(topic); proof != nil && (view.proof == nil || proof.IsComplete(now+epoch.ClockAllowance) || s.fetcher.CompareProofs(proof, view.proof, now) > 0) {
		if !isNeeded && view.proof == nil {
			view.retirementProgress = 1
		} else if isNeeded { // A merge retires the topic's follower.
			view.retirementProgress = 0
		}
		view.proof, view.isFromSeat = proof, false
	}
}

// findSharedShard returns the version with root of an unsplit topic in a shared stripe.
func (s *Service) findSharedShard(id epoch.ShardID, root merkle.Hash) (snapshot.Shard, bool) {
	for _, slot := range s.listSharedSlots() {
		if replica := slot.replica.Load(); replica != nil && id.Prefix == epoch.RootPrefix {
			if shard, isHeld := replica.GetShard(id.Topic, root); isHeld {
				return shard, true
			}
		}
	}
	return snapshot.Shard{}, false
}

// ListSharedReplicas returns the replicas of shared stripes that the peer runs.
func (s *Service) ListSharedReplicas() (replicas []*sharedstripe.Replica) {
	for _, slot := range s.listSharedSlots() {
		if replica := slot.replica.Load(); replica != nil {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// lowerClassIfBusy puts a request of a peer that is not known to be a replica behind the updates of those that are.
func (s *Service) lowerClassIfBusy(ctx context.Context) error {
	if s.fetcher.Config().Client.GetEgress().Utilization < idleUtilization {
		return nil
	}
	return transport.LowerClass(ctx, transport.ClassRecords)
}

func (s *Service) handlePollState(ctx context.Context, _ netip.AddrPort, poll *message.StatePoll) (*message.StateBundle, error) {
	id, now := epoch.CohortID{Generation: poll.Generation, Index: int(poll.Known.Index)}, s.fetcher.Now()
	signed := s.config.Resolver.FindListingHeader(id, now)
	if signed == nil {
		return nil, errNoHeader
	}
	if err := s.lowerClassIfBusy(ctx); err != nil {
		return nil, err
	}
	updates, length := sharedstripe.BuildMemberUpdates(s.config.States.ListCertifiedStates(id), &signed.Header.Layout, poll.Known, now)
	transport.Charge(ctx, time.Duration(length)*updateCostPerByte)
	s.servedLength.Add(uint64(length))
	return &message.StateBundle{Updates: updates, Generation: s.config.Resolver.GetLatestGeneration()}, nil
}

func (s *Service) handleFetchStateBundle(ctx context.Context, client netip.AddrPort, request *message.StateBundleRequest) (*message.StateBundle, error) {
	if len(request.Known) > epoch.MaxCohortCount {
		return nil, fmt.Errorf("%w: cohortCount=%d, limit is %d", codec.ErrMalformed, len(request.Known), epoch.MaxCohortCount)
	}
	var replica *sharedstripe.Replica
	if slot, index, _ := s.findSharedSlot(request.List); slot != nil {
		if replica = slot.replica.Load(); replica == nil && index >= 0 {
			s.superviseSharedSlot(slot)
		}
	}
	if replica == nil || !replica.IsReady() {
		return nil, errStripeNotLoaded
	}
	isChild := replica.IsChild(client)
	if !isChild {
		if err := s.lowerClassIfBusy(ctx); err != nil {
			return nil, err
		}
	}
	stripeKey := record.TopicID{request.List.Stripe.Depth, request.List.Stripe.Index}
	holdCtx, release := s.holdRequest(ctx, holdKey{stripeKey, limit.GetHost(client), transport.IsValidated(ctx)})
	defer release()
	bundle, length := replica.BuildBundle(holdCtx, client, request)
	if len(bundle.Updates) == 0 && errors.Is(holdCtx.Err(), context.Canceled) {
		return nil, errDisplaced
	}
	if isChild && replica.AllowBundle(client) {
		s.chargeChildQuota(ctx, length)
	}
	transport.Charge(ctx, time.Duration(length)*updateCostPerByte)
	s.servedLength.Add(uint64(length))
	return bundle, nil
}
