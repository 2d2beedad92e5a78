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
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/follower"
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

// topicView is what a server holds of one topic when a request arrives. Its pointers can be nil.
type topicView struct {
	header     *epoch.Header
	cohort     *epoch.Cohort
	proof      *snapshot.IndexProof
	isFromSeat bool
	// claimedCount is the number of replicas that most seekers expect.
	claimedCount int
	// replicas lists those that seekers can use.
	replicas []netip.AddrPort
	// mayLackReplicas is set if the server cannot judge the load yet, or gets no reports because it holds no records.
	mayLackReplicas bool
	// hasExtraReplicas is set if the load has raised replicaCount.
	hasExtraReplicas bool
	egress           transport.Egress
}

// inspectTopic accounts for a request that expects claimedCount replicas. It leaves the replicas to inspectReplicas.
func (s *Service) inspectTopic(topic record.TopicID, claimedCount int) (view topicView) {
	now := s.fetcher.Now()
	view.egress = s.fetcher.Config().Client.GetEgress()
	view.header = s.config.Resolver.FindReadHeader(epoch.GetRootShard(topic), now)
	if view.header == nil {
		return view
	}
	view.claimedCount = s.demand.recordClaim(topic, claimedCount, time.Now())
	// Any one claim keeps a replica running, because a flood can lower the median.
	s.requestFollowing(view.header, topic, max(view.claimedCount, min(claimedCount, s.getRequest(topic).replicaCount)), netip.AddrPort{})
	view.proof, view.isFromSeat = s.findBestProof(topic, now)
	return view
}

// inspectReplicas completes view, for a request that stands for weight lookups.
func (s *Service) inspectReplicas(topic record.TopicID, view *topicView, weight int) {
	view.cohort, _ = s.config.Resolver.GetCachedCohort(view.header, resolver.FindRootCohort(view.header, topic))
	if view.cohort == nil || !s.isReplicationEnabled() {
		return
	}
	baseCount := 0
	if view.header.Layout.IsSplit(epoch.GetRootShard(topic)) {
		baseCount = s.listCandidates(view.header, topic, 0).baseCount
	}
	replicaCount := baseCount
	if view.holdsRecords() {
		replicaCount = s.scaleReplicas(topic, view, observation{weight: weight, baseCount: baseCount, claimedCount: view.claimedCount})
		view.hasExtraReplicas = max(replicaCount, view.claimedCount) > baseCount
	}
	isReplica := s.getFollower(topic) != nil
	view.mayLackReplicas = (isReplica || view.proof != nil) && (!view.holdsRecords() || !s.demand.hasEstimate(topic))
	if replicaCount > 0 || isReplica {
		list := s.listCandidates(view.header, topic, 0)
		if view.mayLackReplicas && isReplica {
			replicaCount = max(replicaCount, min(list.ownIndex+1, view.claimedCount))
		}
		view.replicas = list.getFirst(replicaCount)
	}
}

func (v *topicView) holdsRecords() bool {
	return v.proof != nil && (!v.isFromSeat || len(v.proof.Summary.Manifest) == 0)
}

// hasManyReplicas reports whether there are 1.5 times as many replicas as members.
func (v *topicView) hasManyReplicas() bool {
	return len(v.replicas) > 0 && 2*len(v.replicas) >= 3*len(v.cohort.Members)
}

func (v *topicView) describeCapacity() message.Capacity {
	capacity := message.Capacity{ServesRecords: v.holdsRecords() && rand.Float64() >= v.computeSpillProbability()}
	capacity.IsIdle = capacity.ServesRecords && v.egress.Utilization < idleUtilization && !v.hasExtraReplicas
	if v.egress.IsLinkLimited {
		capacity.BitsPerSecond = uint32(v.egress.BitsPerSecond)
	}
	return capacity
}

// computeSpillProbability can be outside [0, 1]. A member passes seekers on to replicas early, because
// those depend on its bandwidth for their records.
func (v *topicView) computeSpillProbability() float64 {
	if v.isFromSeat && len(v.replicas) > 0 {
		return (v.egress.Utilization - idleUtilization) / (fullUtilization - idleUtilization)
	}
	return (v.egress.Utilization - busyUtilization) / (fullUtilization - busyUtilization)
}

// isOverloaded reports whether the server's last bandwidth is better spent on referrals to replicas. The
// members of a split topic keep more of it, for their manifests and their cohort's other topics.
func (v *topicView) isOverloaded() bool {
	return len(v.replicas) > 0 && (v.egress.Utilization >= fullUtilization || !v.holdsRecords() && v.egress.Utilization >= busyUtilization)
}

func (s *Service) handleProbe(_ context.Context, _ netip.AddrPort, query *message.ServerProbe) (*message.Capacity, error) {
	view := s.inspectTopic(query.Topic, int(query.ReplicaCount))
	if view.header != nil && (query.Weight > 0 || view.isFromSeat && view.egress.Utilization > idleUtilization) {
		s.inspectReplicas(query.Topic, &view, int(query.Weight))
	}
	return new(view.describeCapacity()), nil
}

// scaleReplicas adds observed to the load of topic, activates replicas if that calls for more, and
// returns the number that seekers can use.
func (s *Service) scaleReplicas(topic record.TopicID, view *topicView, observed observation) int {
	cohort := view.cohort
	observed.isBusy, observed.bitsPerSecond, observed.poolSize = view.egress.Utilization > busyUtilization, view.egress.BitsPerSecond, len(cohort.Replicas)
	observed.isLinkLimited = view.egress.IsLinkLimited
	if expectedCount := s.demand.getExpectedCount(topic); max(expectedCount, observed.claimedCount) > observed.poolSize {
		observed.poolSize = len(s.listCandidates(view.header, topic, expectedCount).addresses)
	}
	observed.cohortSize = len(cohort.Members)
	for _, entry := range view.proof.ListEntries() {
		observed.population += int(entry.Count)
	}
	// Members stop counting as soon as a split is announced, so that replicas are ready when it happens.
	if !s.config.Resolver.GetLatestHeader().Layout.IsSplit(epoch.GetRootShard(topic)) {
		observed.memberCount = len(cohort.Members)
	}
	readyCount, step := s.demand.recordRequest(topic, observed, time.Now())
	if step.targetCount > 0 {
		candidates := s.listCandidates(view.header, topic, step.targetCount).getFirst(step.targetCount)
		if view.header.HasVersion4() {
			s.startTask(func(ctx context.Context) { s.activateReplicas(ctx, topic, candidates, step.runningCount) })
		} else {
			s.startTask(func(ctx context.Context) {
				s.activateUnconfirmed(ctx, topic, candidates, step.runningCount, observed.population)
			})
		}
	}
	return readyCount
}

// classifyFollower leaves the priority of replication only to the first replicas of topic. An idle server
// does not need the descriptor that this takes.
func (s *Service) classifyFollower(ctx context.Context, client netip.AddrPort, topic record.TopicID) error {
	header := s.config.Resolver.FindReadHeader(epoch.GetRootShard(topic), s.fetcher.Now())
	if header == nil || s.fetcher.Config().Client.GetEgress().Utilization < idleUtilization {
		return nil
	}
	switch cohort := s.requestCohort(header, resolver.FindRootCohort(header, topic)); {
	case cohort == nil:
		return transport.LowerClass(ctx, transport.ClassRecords)
	case !header.HasVersion4() && slices.Contains(cohort.Replicas, client): // Any of them may follow the members.
	case !slices.Contains(s.listCandidates(header, topic, 0).getFirst(follower.CountDirectReplicas(len(cohort.Members), 1)), client):
		return transport.LowerClass(ctx, transport.ClassLookup)
	}
	return nil
}
