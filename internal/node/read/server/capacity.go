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
	cohortSize int
	proof      *snapshot.IndexProof
	isFromSeat bool
	// claimedCount is the number of replicas that most seekers expect.
	claimedCount int
	// replicas lists those of list that seekers can use.
	list     *candidateList
	replicas []netip.AddrPort
	// isExhausted is set if the load of the peer's region calls for all of its list.
	isExhausted bool
	// retirementProgress and isRetired are the results of Service.getRetirementProgress.
	retirementProgress float64
	isRetired          bool
	// mayLackReplicas is set if the server cannot judge the load yet, or gets no reports because it holds no records.
	mayLackReplicas bool
	// hasExtraReplicas is set if the load has raised replicaCount.
	hasExtraReplicas bool
	egress           transport.Egress
}

// describeTopic leaves the replicas to inspectReplicas.
func (s *Service) describeTopic(topic record.TopicID) (view topicView) {
	now := s.fetcher.Now()
	view.egress = s.fetcher.Config().Client.GetEgress()
	if view.header = s.config.Resolver.FindReadHeader(epoch.GetRootShard(topic), now); view.header != nil {
		view.retirementProgress, view.isRetired = s.getRetirementProgress(topic)
		view.proof, view.isFromSeat = s.findBestProof(topic, now)
		s.addSharedProof(&view, topic, now)
	}
	return view
}

// inspectTopic is describeTopic for a request that makes added.
func (s *Service) inspectTopic(topic record.TopicID, added claim) topicView {
	view := s.describeTopic(topic)
	if view.header == nil {
		return view
	}
	// A split topic always has replicas, so 0 comes from a first lookup, whose many requests would outvote all other claims.
	if added.replicaCount == 0 && view.header.Layout.IsSplit(epoch.GetRootShard(topic)) {
		view.claimedCount = s.demand.getClaimedCount(topic, time.Now())
		return view
	}
	view.claimedCount = s.demand.recordClaim(topic, added.replicaCount, time.Now())
	// Any one claim keeps a replica running, because a flood can lower the median.
	added.replicaCount = max(view.claimedCount, min(added.replicaCount, s.requests.getRequest(topic).replicaCount))
	s.requestFollowing(view.header, topic, added)
	return view
}

// inspectReplicas completes view, for a request that stands for weight lookups.
func (s *Service) inspectReplicas(topic record.TopicID, view *topicView, weight int) {
	if !s.isReplicationEnabled() {
		return
	}
	header, index := view.header, resolver.FindRootCohort(view.header, topic)
	cohort, _ := s.config.Resolver.GetCachedCohort(header, index)
	isSplit, isReplica := header.Layout.IsSplit(epoch.GetRootShard(topic)), s.getFollower(topic) != nil
	// Only a replica has the seekers of its own region, unless it is also a member that holds the records.
	spansAllRegions := !isReplica || view.isRetired || !isSplit && cohort != nil && cohort.FindMember(s.config.Address()) != nil
	if cohort == nil && (!isReplica && !isSplit || len(header.ListStripes(topic)) == 0) {
		return
	}
	if view.cohortSize = header.Cohorts[index].Size; isSplit || isReplica {
		view.list = s.listCandidates(header, topic, spansAllRegions, 0)
	} else {
		view.list = s.describeCandidates(header, topic, spansAllRegions)
	}
	replicaCount := view.list.baseCount
	if view.holdsRecords() && (view.list.region != allRegions || !isSplit) {
		replicaCount = s.scaleReplicas(topic, view, spansAllRegions, weight)
		view.hasExtraReplicas = max(replicaCount, view.claimedCount) > max(view.list.baseCount, view.list.reserveCount)
	}
	view.mayLackReplicas = (isReplica || view.proof != nil) && (!view.holdsRecords() || !s.demand.hasEstimate(topic))
	if view.isRetired { // Its seekers should report to its successors.
		view.mayLackReplicas = false
	}
	if view.mayLackReplicas && isReplica {
		replicaCount = max(replicaCount, min(view.list.ownIndex+1, view.claimedCount))
	}
	if replicaCount > 0 {
		view.list = s.listCandidates(header, topic, spansAllRegions, replicaCount)
		view.replicas = view.list.getFirst(replicaCount)
	}
}

// countReplicas returns the number of v.replicas in one region.
func (v *topicView) countReplicas() int {
	if v.list == nil {
		return 0
	}
	return len(v.replicas) / v.list.stride
}

func (v *topicView) holdsRecords() bool {
	return v.proof != nil && (!v.isFromSeat || len(v.proof.Summary.Manifest) == 0)
}

// hasManyReplicas reports whether there are 1.5 times as many replicas as members.
func (v *topicView) hasManyReplicas() bool {
	return len(v.replicas) > 0 && 2*len(v.replicas) >= 3*v.cohortSize
}

func (v *topicView) describeCapacity() message.Capacity {
	capacity := message.Capacity{ServesRecords: v.holdsRecords() && rand.Float64() >= max(v.computeSpillProbability(), v.retirementProgress)}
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

func (s *Service) handleProbe(ctx context.Context, client netip.AddrPort, query *message.ServerProbe) (*message.Capacity, error) {
	view := s.inspectTopic(query.Topic, newClaim(ctx, client, int(query.ReplicaCount)))
	if view.header != nil && (query.Weight > 0 || view.isFromSeat && view.egress.Utilization > idleUtilization) {
		s.inspectReplicas(query.Topic, &view, int(query.Weight))
	}
	return new(view.describeCapacity()), nil
}

// handleDescribeReplica makes no claim, because the authority has no count of its own.
func (s *Service) handleDescribeReplica(_ context.Context, _ netip.AddrPort, query *message.ServerProbe) (*message.ReplicaStatus, error) {
	view := s.describeTopic(query.Topic)
	if view.header == nil || !view.holdsRecords() || view.isRetired {
		return &message.ReplicaStatus{}, nil
	}
	view.claimedCount = s.demand.getClaimedCount(query.Topic, time.Now())
	s.inspectReplicas(query.Topic, &view, 0)
	return &message.ReplicaStatus{Capacity: view.describeCapacity(), ReplicaCount: uint16(view.countReplicas())}, nil
}

// scaleReplicas adds weight lookups to the load of topic, activates candidates of view.list if that calls for more, and
// returns the number that seekers can use.
func (s *Service) scaleReplicas(topic record.TopicID, view *topicView, spansAllRegions bool, weight int) int {
	list := view.list
	observed := observation{
		weight: weight, claimedCount: view.claimedCount, cohortSize: view.cohortSize,
		isBusy: view.egress.Utilization > busyUtilization, bitsPerSecond: view.egress.BitsPerSecond, isLinkLimited: view.egress.IsLinkLimited,
		scope: list.listScope, baseCount: list.baseCount, reserveCount: list.reserveCount, poolSize: list.maxCount, regionCount: list.set.CountRegions(),
		stripeDepth: list.getDepth(), isRefused: !view.proof.IsComplete(s.fetcher.Now()),
		isLate: !view.proof.IsComplete(s.fetcher.Now() + follower.MinOfferLifetime.Milliseconds()),
	}
	if !spansAllRegions && list.hasLists && !list.stripe.IsShared {
		observed.precedingCount = list.ownIndex
	}
	if list.stride > 1 { // A member cannot tell the regions of its seekers apart, so it starts only the first replicas of each.
		observed.poolSize = min(list.maxCount, (surgeReplicaCount+list.stride-1)/list.stride)
	}
	for _, entry := range view.proof.ListEntries() {
		observed.population += int(entry.Count)
	}
	// Members stop counting as soon as a split is announced, so that replicas are ready when it happens.
	if !s.config.Resolver.GetLatestHeader().Layout.IsSplit(epoch.GetRootShard(topic)) {
		observed.memberCount = view.cohortSize
	}
	readyCount, step := s.demand.recordRequest(topic, observed, time.Now())
	view.isExhausted = list.hasLists && list.region != allRegions && s.demand.copyDemand(topic).requiredCount >= list.maxCount
	// While replicas lag, the downloads of further ones would take the bandwidth that their catch-up needs.
	if replica := s.getFollower(topic); step.targetCount > 0 && (replica == nil || !replica.IsLagging()) {
		list = s.listCandidates(view.header, topic, spansAllRegions, step.targetCount)
		candidates := list.getFirst(step.targetCount)
		if view.header.HasVersion4() {
			s.startTask(func(ctx context.Context) { s.activateReplicas(ctx, topic, candidates, list.stride, step.runningCount) })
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
	index := resolver.FindRootCohort(header, topic)
	if set := resolver.FindReplicaSet(header, topic); set != nil {
		directCount := follower.CountDirectReplicas(header.Cohorts[index].Size, set.CountRegions()) << set.Depth
		switch list := s.listCandidates(header, topic, true, directCount); {
		case slices.Contains(list.getFirst(directCount), client):
			return nil
		case !list.retryAt.IsZero():
			return transport.LowerClass(ctx, transport.ClassRecords) // The client may be one that the list omits.
		}
		return transport.LowerClass(ctx, transport.ClassLookup)
	}
	switch cohort := s.requestCohort(header, index); {
	case cohort == nil:
		return transport.LowerClass(ctx, transport.ClassRecords)
	case !slices.Contains(cohort.Replicas, client): // In an earlier release, any of the pool may follow the members.
		return transport.LowerClass(ctx, transport.ClassLookup)
	}
	return nil
}
