package server

import (
	"context"
	"maps"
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

	provisionInterval = 2 * time.Second
)

// followRequest is the unverified claim that the first replicaCount pool peers should follow a topic.
type followRequest struct {
	replicaCount int
	receivedAt   time.Time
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

// requestFollowing records that another peer expects replicaCount pool peers to follow topic.
func (s *Service) requestFollowing(header *epoch.Header, topic record.TopicID, replicaCount int) {
	index := resolver.FindRootCohort(header, topic)
	if replicaCount == 0 || !s.isInPool(header, index) {
		return
	}
	if cohort, _ := s.config.Resolver.GetCachedCohort(header, index); cohort != nil && !s.isAmongReplicas(cohort, topic, replicaCount) {
		return
	}
	// A needed replica gets several claims per second. Single ones come from one server's noisy
	// estimate, or from seekers that a liar has misled.
	if s.getFollower(topic) == nil && s.ignoredClaims.Allow() {
		return
	}
	s.mutex.Lock()
	previous, isKnown := s.requested[topic]
	if !isKnown && len(s.requested) >= maxRequestedCount {
		s.evictIdleRequest()
	}
	isAdmitted := isKnown || len(s.requested) < maxRequestedCount
	if isAdmitted {
		s.requested[topic] = followRequest{max(replicaCount, previous.replicaCount), time.Now()}
	}
	s.mutex.Unlock()
	if isAdmitted && replicaCount > previous.replicaCount {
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

// isInPool reports whether the pool of a cohort probably holds the peer. Slots last for about eight
// epochs, so an assignment from shortly before the cohort substitutes for a lost announcement.
func (s *Service) isInPool(header *epoch.Header, index int) bool {
	const assignmentLifetime = 4 // generations
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	generation, isAssigned := s.pools[index]
	return isAssigned && generation+assignmentLifetime > header.GetCohortID(index).Generation
}

func (s *Service) isAmongReplicas(cohort *epoch.Cohort, topic record.TopicID, replicaCount int) bool {
	return slices.Contains(resolver.ListReplicas(cohort, topic, replicaCount), s.config.Address())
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

	for _, header := range s.listCurrentHeaders() {
		for _, topic := range slices.AppendSeq(header.Layout.ListSplitTopics(), maps.Keys(requested)) {
			index := resolver.FindRootCohort(header, topic)
			if !s.isInPool(header, index) {
				continue
			}
			if cohort := s.requestCohort(header, index); cohort == nil {
				hasWork = true
			} else {
				s.followIfListed(header, cohort, topic, requested[topic].replicaCount)
			}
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
func (s *Service) followIfListed(header *epoch.Header, cohort *epoch.Cohort, topic record.TopicID, requestedCount int) {
	baseCount := resolver.CountBaseReplicas(header, cohort, topic)
	replicas := resolver.ListReplicas(cohort, topic, max(baseCount, requestedCount))
	index := slices.Index(replicas, s.config.Address())
	if index < 0 {
		return
	}
	s.followTopic(topic).SetFeeders(selectFeeders(replicas, index))
}

func (s *Service) followTopic(topic record.TopicID) *follower.Follower {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.followed[topic] == nil {
		s.config.Logger.Debug("starting a replica", "topic", topic)
		s.followed[topic] = &followedTopic{follower: follower.Start(follower.Config{Client: s.fetcher, Topic: topic})}
	}
	s.followed[topic].neededAt = time.Now()
	return s.followed[topic].follower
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
