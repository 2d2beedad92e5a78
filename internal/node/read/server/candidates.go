package server

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	maxCandidateListCount = 32
	// A pool is useless without the earlier ones, so only the next maxMissingPoolCount are downloaded at a time.
	maxMissingPoolCount = 3
	// candidateRetryInterval separates two attempts to complete a list that lacks a descriptor.
	candidateRetryInterval = 200 * time.Millisecond
	// A redrawn pool other than the root cohort's is downloaded at a random time within poolUpdateWindow milliseconds.
	poolUpdateWindow = 10_000
)

// candidateList is the order in which peers become replicas of one topic: the pool of its root cohort, then the
// pools of the following cohorts, without repetitions. The pools are independent samples of the roster, so the list
// grows with the network, while a topic needs only the descriptors of the pools that it uses. It is immutable.
type candidateList struct {
	addresses []netip.AddrPort
	// pools holds the cohorts whose pools make up addresses.
	pools []listedPool
	// baseCount is the number of replicas that follow without load.
	baseCount int
	// descriptorCount is Service.descriptorCount at the time of the list.
	descriptorCount uint64
	// ownIndex is the index of the peer's own address, or -1.
	ownIndex int
	// isExhaustive is set if no pool is left.
	isExhaustive bool
	// retryAt is zero unless a pool was missing or outdated.
	retryAt time.Time
}

type listedPool struct {
	cohort *epoch.Cohort
	// end is the number of addresses up to and including those of cohort.
	end int
}

// candidateKey has generation 0 for the last list that was built for topic.
type candidateKey struct {
	topic      record.TopicID
	generation uint64
}

func (l *candidateList) getFirst(count int) []netip.AddrPort {
	return l.addresses[:min(count, len(l.addresses))]
}

// excludesPeer reports whether the peer is known not to be among the first count candidates.
func (l *candidateList) excludesPeer(count int) bool {
	return l.ownIndex >= count || l.ownIndex < 0 && len(l.addresses) >= count
}

// listCandidates returns a list of at least minCount peers, as far as the pools have them and their descriptors are
// cached. It downloads the missing ones in the background.
func (s *Service) listCandidates(header *epoch.Header, topic record.TopicID, minCount int) *candidateList {
	key := candidateKey{topic, header.Generation}
	list, isCached := s.candidates.Get(key)
	if isCached && list.isSufficient(minCount, s.descriptorCount.Load()) {
		return list
	}
	if isCached {
		minCount = max(minCount, len(list.addresses))
	} else if list, isCached = s.candidates.Get(candidateKey{topic: topic}); isCached {
		minCount = max(minCount, min(len(list.addresses), s.getRequest(topic).replicaCount))
	}
	list = s.buildCandidates(header, topic, max(minCount, 1), cmp.Or(list, &candidateList{}))
	s.candidates.Add(key, list)
	s.candidates.Add(candidateKey{topic: topic}, list)
	return list
}

func (l *candidateList) isSufficient(minCount int, descriptorCount uint64) bool {
	if l.retryAt.IsZero() {
		return len(l.addresses) >= minCount || l.isExhaustive
	}
	return l.descriptorCount == descriptorCount && time.Now().Before(l.retryAt)
}

func (s *Service) buildCandidates(header *epoch.Header, topic record.TopicID, minCount int, previous *candidateList) *candidateList {
	list := &candidateList{descriptorCount: s.descriptorCount.Load()}
	rootIndex, poolSize := resolver.FindRootCohort(header, topic), s.fetcher.Config().Genesis.GetParameters(header).ReplicaPoolSize
	for offset, missingCount := 0, 0; len(list.addresses)+missingCount < minCount && !list.isExhaustive && missingCount <= (maxMissingPoolCount-1)*poolSize; offset++ {
		cohort, isCurrent := s.findPool(header, topic, (rootIndex+offset)%len(header.Cohorts), list.addresses)
		// A pool below its size holds the whole roster. Before version 4, the peers of other pools may ignore the topic.
		list.isExhaustive = !header.HasVersion4() || offset+1 == len(header.Cohorts) || cohort != nil && len(cohort.Replicas) < poolSize || (offset+2)*poolSize > math.MaxUint16
		if cohort == nil || missingCount > 0 {
			missingCount, list.retryAt = missingCount+poolSize, time.Now().Add(candidateRetryInterval)
			continue
		}
		if !isCurrent {
			list.retryAt = time.Now().Add(provisionInterval)
		}
		list.addPool(cohort, topic, previous)
	}
	if len(list.pools) > 0 {
		list.baseCount = resolver.CountBaseReplicas(header, list.pools[0].cohort, topic)
	}
	list.ownIndex = slices.Index(list.addresses, s.config.Address())
	return list
}

// addPool shares the addresses of previous while both lists have the same pools.
func (l *candidateList) addPool(cohort *epoch.Cohort, topic record.TopicID, previous *candidateList) {
	if index := len(l.pools); index < len(previous.pools) && previous.pools[index].cohort == cohort && slices.Equal(l.pools, previous.pools[:index]) {
		l.addresses = slices.Clip(previous.addresses[:previous.pools[index].end])
	} else {
		pool, isNew := resolver.ListReplicas(cohort, topic, len(cohort.Replicas)), make(map[netip.AddrPort]bool, len(cohort.Replicas))
		for _, address := range pool {
			isNew[address] = true
		}
		for _, address := range l.addresses {
			delete(isNew, address)
		}
		l.addresses = slices.Concat(l.addresses, slices.DeleteFunc(slices.Clone(pool), func(address netip.AddrPort) bool { return !isNew[address] }))
	}
	l.pools = append(l.pools, listedPool{cohort, len(l.addresses)})
}

// findPool returns the cohort that header lists at index. Until that is cached, it returns nil or the latest
// cached predecessor, whose pool differs in an eighth of its peers. earlier holds the candidates of the preceding pools.
func (s *Service) findPool(header *epoch.Header, topic record.TopicID, index int, earlier []netip.AddrPort) (cohort *epoch.Cohort, isCurrent bool) {
	if cohort, _ = s.config.Resolver.GetCachedCohort(header, index); cohort != nil {
		return cohort, true
	}
	for _, previous := range slices.Backward(s.config.Resolver.ListHeaders()) {
		if cohort, _ = s.config.Resolver.GetCachedCohort(previous, index); cohort != nil {
			break
		}
	}
	isRoot := index == resolver.FindRootCohort(header, topic)
	if cohort != nil && !isRoot && s.fetcher.Now() < header.Cohorts[index].ActivatesAt+s.poolUpdateDelay {
		return cohort, false
	}
	// Other replicas come first, because the cohort's members could not supply all of them.
	requested := s.getRequest(topic)
	if isRoot && cohort != nil {
		earlier = resolver.ListReplicas(cohort, topic, max(requested.replicaCount, resolver.CountBaseReplicas(header, cohort, topic)))
	}
	s.requestCohort(header, index, drawHolders(requested.activators, earlier, header.Cohorts[index].Size)...)
	return cohort, false
}
