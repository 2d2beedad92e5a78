package server

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// Thresholds of transport.Egress.Utilization.
const (
	// Below idleUtilization, a server invites redundant requests.
	idleUtilization = 0.3
	// From busyUtilization it sends a growing share of its seekers elsewhere for their records.
	busyUtilization = 0.6
	// From fullUtilization it sends all of them elsewhere, for their snapshots too.
	fullUtilization = 0.95
)

// maxActivationCount is the number of pool peers that one server activates at a time. The
// 50 honest servers of a small split topic together reach 96% of 500 peers.
const maxActivationCount = 32

// topicView is what a server holds of one topic when a request arrives. Its pointers can be nil.
type topicView struct {
	header       *epoch.Header
	cohort       *epoch.Cohort
	proof        *snapshot.IndexProof
	isFromSeat   bool
	replicaCount int
	// hasExtraReplicas is set if the load has raised replicaCount.
	hasExtraReplicas bool
	egress           transport.Egress
}

// inspectTopic accounts for a request that stands for weight lookups and expects claimedCount replicas.
func (s *Service) inspectTopic(topic record.TopicID, weight, claimedCount int) (view topicView) {
	now := s.fetcher.Now()
	view.egress = s.fetcher.Config().Client.GetEgress()
	view.header = s.config.Resolver.FindReadHeader(epoch.GetRootShard(topic), now)
	if view.header == nil {
		return view
	}
	s.requestFollowing(view.header, topic, claimedCount)
	view.proof, view.isFromSeat = s.findBestProof(topic, now)
	view.cohort, _ = s.config.Resolver.GetCachedCohort(view.header, resolver.FindRootCohort(view.header, topic))
	switch {
	case view.cohort == nil || !s.isReplicationEnabled():
	case view.proof == nil:
		view.replicaCount = resolver.CountBaseReplicas(view.header, view.cohort, topic)
	default:
		view.replicaCount = s.scaleReplicas(topic, &view, weight, claimedCount)
		view.hasExtraReplicas = max(view.replicaCount, claimedCount) > resolver.CountBaseReplicas(view.header, view.cohort, topic)
	}
	return view
}

func (v *topicView) describeCapacity() message.Capacity {
	holdsRecords := v.proof != nil && (!v.isFromSeat || len(v.proof.Summary.Manifest) == 0)
	capacity := message.Capacity{ServesRecords: holdsRecords && rand.Float64() >= v.computeSpillProbability()}
	capacity.IsIdle = capacity.ServesRecords && v.egress.Utilization < idleUtilization && !v.hasExtraReplicas
	if v.egress.IsLinkLimited {
		capacity.BitsPerSecond = uint32(v.egress.BitsPerSecond)
	}
	return capacity
}

// computeSpillProbability can be outside [0, 1]. A member passes seekers on to replicas early, because
// those depend on its bandwidth for their records.
func (v *topicView) computeSpillProbability() float64 {
	if v.isFromSeat && v.replicaCount > 0 {
		return (v.egress.Utilization - idleUtilization) / (fullUtilization - idleUtilization)
	}
	return (v.egress.Utilization - busyUtilization) / (fullUtilization - busyUtilization)
}

// isOverloaded reports whether the server's last bandwidth is better spent on referrals to replicas.
func (v *topicView) isOverloaded() bool {
	return v.replicaCount > 0 && v.egress.Utilization >= fullUtilization
}

func (s *Service) handleProbe(_ context.Context, _ netip.AddrPort, probe *message.ServerProbe) (*message.Capacity, error) {
	view := s.inspectTopic(probe.Topic, int(probe.Weight), int(probe.ReplicaCount))
	return new(view.describeCapacity()), nil
}

// scaleReplicas adds weight to the load of topic, activates replicas if that calls for more, and
// returns the number that seekers can use.
func (s *Service) scaleReplicas(topic record.TopicID, view *topicView, weight, claimedCount int) int {
	cohort := view.cohort
	observed := observation{
		weight:        min(weight, len(cohort.Members)+len(cohort.Replicas)),
		baseCount:     resolver.CountBaseReplicas(view.header, cohort, topic),
		claimedCount:  claimedCount,
		isBusy:        view.egress.Utilization > busyUtilization,
		bitsPerSecond: view.egress.BitsPerSecond,
		poolSize:      len(cohort.Replicas),
	}
	for _, entry := range view.proof.ListEntries() {
		observed.population += int(entry.Count)
	}
	// Members stop counting as soon as a split is announced, so that replicas are ready when it happens.
	if !s.config.Resolver.GetLatestHeader().Layout.IsSplit(epoch.GetRootShard(topic)) {
		observed.memberCount = len(cohort.Members)
	}
	readyCount, targetCount := s.demand.recordRequest(topic, observed, time.Now())
	if targetCount > 0 {
		// The running replicas activate too, so a small step needs few messages from each.
		added := resolver.ListReplicas(cohort, topic, targetCount)[readyCount:]
		recipients := resolver.SampleAddresses(added, max(maxActivationCount*len(added)/targetCount, 1))
		rpc.ActivateReplica.Send(s.fetcher.Config().Client, &message.ReplicaActivation{Topic: topic, ReplicaCount: uint16(targetCount)}, recipients...)
	}
	return readyCount
}

func (s *Service) handleActivation(_ context.Context, _ netip.AddrPort, activation *message.ReplicaActivation) (*rpc.Empty, error) {
	if header := s.config.Resolver.FindReadHeader(epoch.GetRootShard(activation.Topic), s.fetcher.Now()); header != nil {
		s.requestFollowing(header, activation.Topic, int(activation.ReplicaCount))
	}
	return &rpc.Empty{}, nil
}

// classifyFollower leaves the priority of replication only to the pool of topic. An idle server does
// not need the descriptor that this takes.
func (s *Service) classifyFollower(ctx context.Context, client netip.AddrPort, topic record.TopicID) error {
	header := s.config.Resolver.FindReadHeader(epoch.GetRootShard(topic), s.fetcher.Now())
	if header == nil || s.fetcher.Config().Client.GetEgress().Utilization < idleUtilization {
		return nil
	}
	switch cohort := s.requestCohort(header, resolver.FindRootCohort(header, topic)); {
	case cohort == nil:
		return transport.LowerClass(ctx, transport.ClassRecords)
	case !slices.Contains(cohort.Replicas, client):
		return transport.LowerClass(ctx, transport.ClassLookup)
	}
	return nil
}
