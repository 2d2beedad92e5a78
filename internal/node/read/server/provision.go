package server

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/follower"
)

const (
	// lingerDuration keeps a replica that is no longer needed for the lookups that have pinned its versions.
	lingerDuration = fetch.MaxTimeout
	// A replica that has lost its slot serves as before for retirementDelay, in which its successors start. It then
	// sends a growing share of its seekers elsewhere for their records, and stops after retirementDuration.
	retirementDelay, retirementDuration = 15 * time.Second, 90 * time.Second
	// The reserve of a split topic without stripes follows for standbyDuration after it got its slots, and then only under load.
	standbyDuration = 5 * time.Minute
	// A requested topic without a snapshot after startTimeout ranks like an empty one.
	startTimeout = 10 * time.Second
	// Servers stop their activations while no seeker can use a snapshot. Without one for activationEvidenceLifetime, a new replica
	// beyond the reserve of a topic with stripes therefore downloads only complete snapshots.
	activationEvidenceLifetime = 5 * time.Second

	provisionInterval = 2 * time.Second
)

type followedTopic struct {
	follower *follower.Follower
	// scope is that of the list which last needed the replica, at neededAt.
	scope               listScope
	startedAt, neededAt time.Time
	// ownIndex is the peer's index in that list.
	ownIndex int
	// stripe is that of the follower's placement. A wider one replaces it at widensAt, unless that is zero.
	stripe   epoch.StripePrefix
	widensAt time.Time
	// isRetired is set if the peer has lost that slot since.
	isRetired bool
	// Only runProvisioning uses parentsActivatedAt.
	parentsActivatedAt time.Time
}

// standby holds the first and the latest time at which a split topic's list named the peer.
type standby struct{ assignedAt, listedAt time.Time }

func (s *Service) getFollower(topic record.TopicID) *follower.Follower {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if followed := s.followed[topic]; followed != nil {
		return followed.follower
	}
	return nil
}

// getRetirementProgress returns 0 for a replica that has its slot or has just lost it, and rises to 1 a little before the replica stops.
func (s *Service) getRetirementProgress(topic record.TopicID) (progress float64, isRetired bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if followed := s.followed[topic]; followed != nil && followed.isRetired {
		return max(float64(time.Since(followed.neededAt)-retirementDelay)/float64(retirementDuration/2-retirementDelay), 0), true
	}
	return 0, false
}

// newClaim returns the claim of a request from sender.
func newClaim(ctx context.Context, sender netip.AddrPort, replicaCount int) claim {
	if !transport.IsValidated(ctx) {
		return claim{replicaCount: replicaCount}
	}
	return claim{replicaCount: replicaCount, claimant: limit.GetHost(sender)}
}

// requestFollowing records added if it includes the peer.
func (s *Service) requestFollowing(header *epoch.Header, topic record.TopicID, added claim) {
	if added.replicaCount == 0 {
		return
	}
	list, isCached := s.candidates.Peek(candidateKey{topic, header.Generation, false})
	if !isCached || !list.isSufficient(0) {
		list, isCached = s.describeCandidates(header, topic, false), false
	}
	if isKnown := isCached || list.hasLists; isKnown && (list.ownIndex < 0 || list.ownIndex >= added.replicaCount) || !list.hasLists && !s.isInPool(header, topic) {
		return
	}
	// Requests for other topics can evict the list of a pool.
	replica := s.getFollower(topic)
	if !list.hasLists && replica != nil && replica.GetIndex() >= added.replicaCount {
		return
	}
	// A needed replica gets several claims per second. Single ones come from one server's noisy
	// estimate, or from seekers that a liar has misled.
	if replica == nil && s.ignoredClaims.Allow() {
		return
	}
	if s.requests.addClaim(topic, added, list.hasLists && !list.stripe.IsShared, time.Now()) && replica == nil {
		s.wakeProvisioning()
	}
}

// isInPool reports whether the pool of topic's root cohort probably holds the peer. It stays there for about
// eight epochs, so an assignment from shortly before the cohort substitutes for a lost announcement.
func (s *Service) isInPool(header *epoch.Header, topic record.TopicID) bool {
	const assignmentLifetime = 4 // generations
	index := resolver.FindRootCohort(header, topic)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	generation, isAssigned := s.pools[index]
	return isAssigned && generation+assignmentLifetime > header.Cohorts[index].Generation
}

// runProvisioning starts and stops followers until ctx ends.
func (s *Service) runProvisioning(ctx context.Context) {
	defer s.stopFollowers(func(*followedTopic) bool { return true })
	for ctx.Err() == nil {
		headerChanged := s.config.Resolver.Changed()
		var retry <-chan time.Time
		if hasWork := s.startFollowers(); hasWork || s.Stats().FollowedTopics > 0 {
			retry = time.After(provisionInterval)
		}
		s.stopFollowers(func(followed *followedTopic) bool {
			return time.Since(followed.neededAt) >= retirementDuration || !followed.isRetired && time.Since(followed.neededAt) >= lingerDuration
		})
		select {
		case <-ctx.Done():
		case <-headerChanged:
		case <-s.wakeup:
		case <-retry:
		}
	}
}

// startFollowers follows each topic that the active or the announced header assigns to the peer.
// It reports whether a request is open, or a page or a descriptor was unavailable.
func (s *Service) startFollowers() (hasWork bool) {
	s.inspectFollowers()
	requested, displaced := s.requests.selectTopics(time.Now())
	// The active header comes last, so that its placement prevails.
	headers, startedAt := s.listCurrentHeaders(), time.Now()
	assignments := map[record.TopicID]*assignment{}
	for _, header := range slices.Backward(headers) {
		for _, topic := range slices.AppendSeq(header.Layout.ListSplitTopics(), maps.Keys(requested)) {
			assigned, isKnown := s.findAssignment(header, topic, requested[topic])
			if hasWork = hasWork || !isKnown; assigned != nil {
				assignments[topic] = assigned
			}
		}
	}
	s.addSharedAssignments(assignments, headers)
	for topic, assigned := range assignments {
		s.followTopic(topic, assigned)
	}
	maps.DeleteFunc(s.standbys, func(_ listScope, known standby) bool { return known.listedAt.Before(startedAt) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for topic, followed := range s.followed {
		if !followed.neededAt.Before(startedAt) {
			continue
		}
		if slices.Contains(displaced, topic) {
			followed.neededAt = time.Time{}
		} else if len(headers) > 0 {
			list := s.describeCandidates(headers[0], topic, false)
			followed.isRetired = list.hasLists && (list.listScope != followed.scope || list.ownIndex != followed.ownIndex)
		}
	}
	return hasWork || len(requested) > 0
}

// inspectFollowers marks the topics without records as void. It activates the parents of each replica that has none, so
// that feigned demand cannot make many replicas follow the members.
func (s *Service) inspectFollowers() {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for topic, followed := range s.followed {
		latest := followed.follower.GetState().Latest
		s.requests.setVoid(topic, latest == nil && time.Since(followed.startedAt) > startTimeout || latest != nil && latest.Pin.CountRecords() == 0)
		if latest == nil || time.Since(followed.neededAt) > 2*provisionInterval || time.Since(followed.parentsActivatedAt) < provisionInterval {
			continue
		}
		if parents := followed.follower.ListMissingParents(); len(parents) > 0 {
			followed.parentsActivatedAt = time.Now()
			rpc.ActivateReplica.Send(s.fetcher.Config().Client, &message.ReplicaActivation{Topic: topic, ReplicaCount: uint16(followed.ownIndex + 1)}, parents...)
		}
	}
}

// listCurrentHeaders returns the active header and its announced successor, as far as they exist.
func (s *Service) listCurrentHeaders() []*epoch.Header {
	headers := slices.Compact([]*epoch.Header{s.config.Resolver.GetActiveHeader(s.fetcher.Now()), s.config.Resolver.GetLatestHeader()})
	return slices.DeleteFunc(headers, func(header *epoch.Header) bool { return header == nil })
}

// findAssignment returns nil unless the peer is among the base replicas of topic or the first requestedCount.
// isKnown is false if that takes a page or a descriptor that is not cached yet.
func (s *Service) findAssignment(header *epoch.Header, topic record.TopicID, requestedCount int) (_ *assignment, isKnown bool) {
	list := s.describeCandidates(header, topic, false)
	if !list.hasLists && s.isInPool(header, topic) {
		if list = s.listCandidates(header, topic, false, 0); !list.retryAt.IsZero() {
			return nil, false
		}
	}
	if list.ownIndex < 0 {
		return nil, true
	}
	count := min(max(s.countUnrequested(list), requestedCount), list.maxCount)
	if list.ownIndex >= count {
		return nil, true
	}
	ownIndex, stripe := list.ownIndex, list.getOwnStripe()
	placement := &follower.Placement{
		Index: ownIndex >> stripe.Depth, Stripe: list.getHeldStripe(header, topic),
		CohortSize: header.Cohorts[resolver.FindRootCohort(header, topic)].Size, RegionCount: list.set.CountRegions(),
	}
	list = s.listCandidates(header, topic, false, max(count, min(s.demand.getExpectedCount(topic), placement.CountCandidates()<<stripe.Depth)))
	placement.Replicas, placement.Candidates = resolver.SelectStripe(list.getFirst(count), stripe), resolver.SelectStripe(list.addresses, stripe)
	if s.requestRootCohort(header, topic, list) == nil || list.ownIndex != ownIndex || len(placement.Replicas) <= placement.Index {
		return nil, false
	}
	placement.Backbones = s.listBackbones(list)
	placement.NeedsCompleteSnapshot = stripe.Depth > 0 && ownIndex >= list.reserveCount && time.Since(s.requests.getRequest(topic).activatedAt) > activationEvidenceLifetime
	return &assignment{list.listScope, ownIndex, placement}, true
}

// countUnrequested returns the replicas of list that follow without a request. Only runProvisioning may call it.
func (s *Service) countUnrequested(list *candidateList) int {
	if list.ownIndex >= list.reserveCount {
		return list.baseCount
	}
	if list.getDepth() > 0 { // Seekers rely on it after stale offers.
		return list.reserveCount
	}
	known := standby{cmp.Or(s.standbys[list.listScope].assignedAt, time.Now()), time.Now()}
	if s.standbys[list.listScope] = known; time.Since(known.assignedAt) < standbyDuration {
		return list.reserveCount
	}
	return list.baseCount
}

// followTopic replaces a replica of another stripe, which has none of the records. Only runProvisioning may call it.
func (s *Service) followTopic(topic record.TopicID, assigned *assignment) {
	placement := assigned.placement
	s.stopFollowers(func(followed *followedTopic) bool {
		return followed == s.followed[topic] && !followed.stripe.Overlaps(placement.Stripe)
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	followed := s.followed[topic]
	if followed == nil {
		s.config.Logger.Debug("starting a replica", "topic", topic)
		followed = &followedTopic{follower: follower.Start(follower.Config{Client: s.fetcher, Topic: topic, Placement: placement}), startedAt: time.Now(), stripe: placement.Stripe}
		s.followed[topic] = followed
	}
	followed.scope, followed.ownIndex, followed.neededAt, followed.isRetired = assigned.scope, assigned.ownIndex, time.Now(), false
	if followed.stripe = followed.selectStripe(placement); followed.stripe != placement.Stripe {
		placement.Stripe = followed.stripe
	}
	followed.follower.SetPlacement(placement)
}

// stopFollowers stops the followers for which isUnused holds.
func (s *Service) stopFollowers(isUnused func(*followedTopic) bool) {
	var idle []*follower.Follower
	s.mutex.Lock()
	for topic, followed := range s.followed {
		if isUnused(followed) {
			idle = append(idle, followed.follower)
			delete(s.followed, topic)
		}
	}
	s.mutex.Unlock()
	for _, stopped := range idle {
		stopped.Close()
	}
}
