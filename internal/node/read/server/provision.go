package server

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/follower"
)

const (
	// idleTimeout is how long a request keeps a replica that load has started.
	idleTimeout = 50 * time.Second
	// lingerDuration keeps a replica that is no longer needed for the lookups that have pinned its versions.
	lingerDuration = fetch.MaxTimeout
	// maxRequestedCount bounds the topics that other peers can make this one follow.
	maxRequestedCount = 4
	maxActivatorCount = 3

	provisionInterval = 2 * time.Second
)

// followRequest is the unverified claim that the first replicaCount pool peers should follow a topic.
type followRequest struct {
	replicaCount int
	receivedAt   time.Time
	// activators have sent the last activations, so they should hold the descriptors. The slice is immutable.
	activators []netip.AddrPort
}

type followedTopic struct {
	follower *follower.Follower
	neededAt time.Time
}

func (s *Service) getFollower(topic record.TopicID) *follower.Follower {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if followed := s.followed[topic]; followed != nil {
		return followed.follower
	}
	return nil
}

func (s *Service) getRequest(topic record.TopicID) followRequest {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.requested[topic]
}

// requestFollowing records that another peer expects replicaCount pool peers to follow topic.
func (s *Service) requestFollowing(header *epoch.Header, topic record.TopicID, replicaCount int, activator netip.AddrPort) {
	if replicaCount == 0 || !s.isInPool(header, topic, replicaCount) {
		return
	}
	if list, isCached := s.candidates.Peek(candidateKey{topic, header.Generation}); isCached && list.excludesPeer(replicaCount) {
		return
	}
	// Requests for other topics can evict that list.
	replica := s.getFollower(topic)
	if replica != nil && replica.GetIndex() >= replicaCount {
		return
	}
	// A needed replica gets several claims per second. Single ones come from one server's noisy
	// estimate, or from seekers that a liar has misled.
	if replica == nil && s.ignoredClaims.Allow() {
		return
	}
	s.mutex.Lock()
	previous, isKnown := s.requested[topic]
	if !isKnown && len(s.requested) >= maxRequestedCount {
		s.evictIdleRequest()
	}
	isAdmitted := isKnown || len(s.requested) < maxRequestedCount
	if isAdmitted {
		activators := previous.activators
		if activator.IsValid() && !slices.Contains(activators, activator) {
			activators = append([]netip.AddrPort{activator}, activators[:min(len(activators), maxActivatorCount-1)]...)
		}
		s.requested[topic] = followRequest{replicaCount, time.Now(), activators}
	}
	s.mutex.Unlock()
	if isAdmitted && replicaCount > previous.replicaCount && s.getFollower(topic) == nil {
		s.wakeProvisioning()
	}
}

// evictIdleRequest drops one request whose topic has proved empty or that was not repeated recently,
// so that invented topics cannot keep a hot one out. It requires s.mutex.
func (s *Service) evictIdleRequest() {
	for topic, request := range s.requested {
		isEmpty := false
		if followed := s.followed[topic]; followed != nil {
			latest := followed.follower.GetState().Latest
			isEmpty = latest != nil && slices.Max(latest.Pin.ListShardCounts()) == 0
		}
		if isEmpty || time.Since(request.receivedAt) > lingerDuration {
			delete(s.requested, topic)
			if followed := s.followed[topic]; followed != nil && isEmpty {
				followed.neededAt = time.Time{}
			}
			return
		}
	}
}

// isInPool reports whether one of the pools that supply the first replicaCount replicas of topic probably holds the
// peer. It stays there for about eight epochs, so an assignment from shortly before the cohort substitutes for a lost announcement.
func (s *Service) isInPool(header *epoch.Header, topic record.TopicID, replicaCount int) bool {
	const assignmentLifetime = 4 // generations
	rootIndex, poolSize := resolver.FindRootCohort(header, topic), s.fetcher.Config().Genesis.GetParameters(header).ReplicaPoolSize
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for index, generation := range s.pools {
		if (index == rootIndex || replicaCount > poolSize && index < len(header.Cohorts)) && generation+assignmentLifetime > header.Cohorts[index].Generation {
			return true
		}
	}
	return false
}

// runProvisioning starts and stops followers until ctx ends.
func (s *Service) runProvisioning(ctx context.Context) {
	defer s.stopFollowers(0)
	for ctx.Err() == nil {
		headerChanged := s.config.Resolver.Changed()
		var retry <-chan time.Time
		if hasWork := s.startFollowers(); hasWork || s.Stats().FollowedTopics > 0 {
			retry = time.After(provisionInterval)
		}
		s.stopFollowers(lingerDuration)
		select {
		case <-ctx.Done():
		case <-headerChanged:
		case <-s.wakeup:
		case <-retry:
		}
	}
}

// startFollowers follows each topic that the active or the announced header assigns to the peer.
// It reports whether a request is open or a descriptor was unavailable.
func (s *Service) startFollowers() (hasWork bool) {
	s.mutex.Lock()
	maps.DeleteFunc(s.requested, func(_ record.TopicID, request followRequest) bool {
		return time.Since(request.receivedAt) > idleTimeout
	})
	requested := maps.Clone(s.requested)
	s.mutex.Unlock()

	// The active header comes last, so that its placement prevails.
	for _, header := range slices.Backward(s.listCurrentHeaders()) {
		for _, topic := range slices.AppendSeq(header.Layout.ListSplitTopics(), maps.Keys(requested)) {
			if !s.isInPool(header, topic, requested[topic].replicaCount) {
				continue
			}
			hasWork = !s.followIfListed(header, topic, requested[topic].replicaCount) || hasWork
		}
	}
	return hasWork || len(requested) > 0
}

// listCurrentHeaders returns the active header and its announced successor, as far as they exist.
func (s *Service) listCurrentHeaders() []*epoch.Header {
	headers := slices.Compact([]*epoch.Header{s.config.Resolver.GetActiveHeader(s.fetcher.Now()), s.config.Resolver.GetLatestHeader()})
	return slices.DeleteFunc(headers, func(header *epoch.Header) bool { return header == nil })
}

// followIfListed follows topic if the peer is among its base replicas or the first requestedCount.
// It reports false if the root cohort's descriptor is not cached yet.
func (s *Service) followIfListed(header *epoch.Header, topic record.TopicID, requestedCount int) bool {
	list := s.listCandidates(header, topic, 0)
	cohort, _ := s.config.Resolver.GetCachedCohort(header, resolver.FindRootCohort(header, topic))
	if cohort == nil {
		return false
	}
	// requestedCount is unverified, so the list grows only to the peer's own index, and then to its children.
	count := max(resolver.CountBaseReplicas(header, cohort, topic), requestedCount)
	for knownCount := 0; list.ownIndex < 0 && len(list.addresses) > knownCount; {
		knownCount = len(list.addresses)
		list = s.listCandidates(header, topic, min(count, follower.TreeDegree*knownCount))
	}
	if list.ownIndex >= 0 && list.ownIndex < count {
		placement := &follower.Placement{Index: list.ownIndex, CohortSize: len(cohort.Members)}
		list = s.listCandidates(header, topic, min(max(count, s.demand.getExpectedCount(topic)), placement.CountCandidates()))
		placement.Replicas, placement.Candidates = list.getFirst(count), list.addresses
		if list.ownIndex == placement.Index {
			s.followTopic(topic, placement)
		}
	}
	return true
}

func (s *Service) followTopic(topic record.TopicID, placement *follower.Placement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.followed[topic] == nil {
		s.config.Logger.Debug("starting a replica", "topic", topic)
		s.followed[topic] = &followedTopic{follower: follower.Start(follower.Config{Client: s.fetcher, Topic: topic, Placement: placement})}
	}
	s.followed[topic].neededAt = time.Now()
	s.followed[topic].follower.SetPlacement(placement)
}

// stopFollowers stops the followers that have not been needed for minIdleTime.
func (s *Service) stopFollowers(minIdleTime time.Duration) {
	var idle []*follower.Follower
	s.mutex.Lock()
	for topic, followed := range s.followed {
		if time.Since(followed.neededAt) >= minIdleTime {
			idle = append(idle, followed.follower)
			delete(s.followed, topic)
		}
	}
	s.mutex.Unlock()
	for _, stopped := range idle {
		stopped.Close()
	}
}
