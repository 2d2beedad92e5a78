package server

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/replicalist"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	maxCandidateListCount = 32
	// candidateRetryInterval separates two attempts to complete a list that lacks a page or a descriptor.
	candidateRetryInterval = 200 * time.Millisecond
	// A redrawn list is downloaded at a random time within listUpdateWindow milliseconds of its activation.
	listUpdateWindow = 10_000
	// allRegions is the region of a list that takes one candidate from each region in turn.
	allRegions = -1
)

// listScope identifies a candidateList through its redraws. The zero value is the pool of the root cohort, which a header without replica lists uses.
type listScope struct {
	hasLists bool
	stripe   epoch.StripeID
	region   int
}

// candidateList is the order in which peers become replicas of one topic. Each of its counts is per region. It is immutable.
type candidateList struct {
	listScope
	// set is nil unless hasLists.
	set *resolver.ReplicaSet
	// addresses holds the cached candidates, stride for each index.
	addresses []netip.AddrPort
	stride    int
	// baseCount replicas follow without load, reserveCount at a low one, and at most maxCount.
	baseCount, reserveCount, maxCount int
	// ownIndex is the index of the peer's own address, or -1.
	ownIndex int

	// The list is outdated once pagesChanged is closed, or from retryAt unless that is zero.
	pagesChanged <-chan struct{}
	retryAt      time.Time
}

// candidateKey has generation 0 for the last list that was built for topic.
type candidateKey struct {
	topic           record.TopicID
	generation      uint64
	spansAllRegions bool
}

func (l *candidateList) getFirst(count int) []netip.AddrPort {
	return l.addresses[:min(count*l.stride, len(l.addresses))]
}

func (l *candidateList) isSufficient(minCount int) bool {
	select {
	case <-l.pagesChanged:
		return false
	default:
	}
	if l.retryAt.IsZero() {
		return len(l.addresses) >= min(minCount, l.maxCount)*l.stride
	}
	return time.Now().Before(l.retryAt)
}

// describeCandidates returns the list of topic without its addresses. It is that of the peer's own region, unless spansAllRegions is set or the peer has no slot.
func (s *Service) describeCandidates(header *epoch.Header, topic record.TopicID, spansAllRegions bool) *candidateList {
	set := resolver.FindReplicaSet(header, topic)
	list := &candidateList{set: set, stride: 1, ownIndex: -1}
	if set == nil {
		if cohort, _ := s.config.Resolver.GetCachedCohort(header, resolver.FindRootCohort(header, topic)); cohort != nil {
			list.baseCount, list.maxCount = resolver.CountBaseReplicas(header, cohort, topic), len(cohort.Replicas)
		}
		return list
	}
	list.listScope, list.pagesChanged = listScope{true, set.Stripe, allRegions}, s.config.Resolver.Lists().Changed()
	if !spansAllRegions {
		list.region, list.ownIndex = set.FindCandidate(s.listSlots(header))
	}
	if list.region != allRegions {
		list.maxCount = set.Lists[list.region].Length
	} else {
		list.stride, list.maxCount = set.CountRegions(), set.GetMaxLength()
	}
	list.baseCount, list.reserveCount = min(set.BaseCount, list.maxCount), min(set.ReserveCount, list.maxCount)
	return list
}

// slotList caches replicalist.Cache.ListSlots until pagesChanged is closed.
type slotList struct {
	header       *epoch.Header
	address      netip.AddrPort
	pagesChanged <-chan struct{}
	slots        []replicalist.Slot
}

func (s *Service) listSlots(header *epoch.Header) []replicalist.Slot {
	cache, address := s.config.Resolver.Lists(), s.config.Address()
	cached, pagesChanged := s.slots.Load(), cache.Changed()
	if cached == nil || cached.header != header || cached.address != address || cached.pagesChanged != pagesChanged {
		cached = &slotList{header, address, pagesChanged, cache.ListSlots(header, address)}
		s.slots.Store(cached)
	}
	return cached.slots
}

// listCandidates is describeCandidates with at least minCount candidates per region, as far as they exist and are cached.
// It downloads the missing ones in the background.
func (s *Service) listCandidates(header *epoch.Header, topic record.TopicID, spansAllRegions bool, minCount int) *candidateList {
	key, latestKey := candidateKey{topic, header.Generation, spansAllRegions}, candidateKey{topic, 0, spansAllRegions}
	previous, isCached := s.candidates.Get(key)
	if isCached && previous.isSufficient(minCount) {
		return previous
	}
	if !isCached {
		previous, _ = s.candidates.Get(latestKey)
	}
	list := s.describeCandidates(header, topic, spansAllRegions)
	if previous == nil || previous.listScope != list.listScope {
		previous = &candidateList{stride: 1}
	}
	if list.hasLists {
		s.addListedCandidates(list, header, topic, min(max(minCount, list.baseCount, len(previous.addresses)/previous.stride), list.maxCount), previous)
	} else {
		s.addPoolCandidates(list, header, topic)
	}
	s.candidates.Add(key, list)
	s.candidates.Add(latestKey, list)
	return list
}

// addListedCandidates gives list count candidates per region. Those of previous, of which seven in eight have kept their slot, replace missing pages.
func (s *Service) addListedCandidates(list *candidateList, header *epoch.Header, topic record.TopicID, count int, previous *candidateList) {
	regions := []int{list.region}
	if list.region == allRegions {
		regions = list.set.ListRegions(allRegions)
	}
	isUrgent := len(previous.addresses) < count*list.stride || previous.stride != list.stride
	var prefixes [][]netip.AddrPort
	for _, region := range regions {
		prefix := list.set.GetCandidates(s.config.Resolver.Lists(), region, 0, list.maxCount)
		if len(prefix) < min(count, list.set.Lists[region].Length) {
			list.retryAt = time.Now().Add(candidateRetryInterval)
			if isUrgent || s.fetcher.Now() >= header.ActivatesAt+s.listUpdateDelay {
				s.requestPages(list.set, region, count, s.drawPageHolders(topic, list, previous))
			}
		}
		if list.stride > 1 { // A repeated prefix must keep each index in its stripe.
			prefix = prefix[:len(prefix)>>list.getDepth()<<list.getDepth()]
		}
		if len(prefix) > 0 {
			prefixes = append(prefixes, prefix)
		}
	}
	if !list.retryAt.IsZero() && previous.stride == list.stride && len(previous.addresses) > 0 && list.stride > 1 {
		list.addresses = previous.addresses
		return
	}
	if list.stride == 1 {
		list.addresses = slices.Concat(prefixes...)
		list.addresses = append(list.addresses, previous.addresses[min(len(list.addresses), len(previous.getFirst(count))):len(previous.getFirst(count))]...)
		return
	}
	for index := 0; index < count*list.stride && len(prefixes) > 0; index++ {
		prefix := prefixes[index%list.stride%len(prefixes)] // A missing region or a short list causes repetitions.
		list.addresses = append(list.addresses, prefix[index/list.stride%len(prefix)])
	}
}

// drawPageHolders returns peers that should have the pages of list: the activators, and replicas with a low index.
func (s *Service) drawPageHolders(topic record.TopicID, list, previous *candidateList) []netip.AddrPort {
	const holderCount = 3
	if list.region == allRegions {
		return nil
	}
	return slices.Concat(s.requests.getRequest(topic).activators, resolver.SampleAddresses(previous.getFirst(list.ownIndex), holderCount))
}

// addPoolCandidates gives list the pool of topic's root cohort. Until that is cached, it takes the latest cached
// predecessor, whose pool differs in an eighth of its peers.
func (s *Service) addPoolCandidates(list *candidateList, header *epoch.Header, topic record.TopicID) {
	index := resolver.FindRootCohort(header, topic)
	cohort, _ := s.config.Resolver.GetCachedCohort(header, index)
	isCurrent := cohort != nil
	for _, previous := range slices.Backward(s.config.Resolver.ListHeaders()) {
		if cohort == nil {
			cohort, _ = s.config.Resolver.GetCachedCohort(previous, index)
		}
	}
	if cohort != nil {
		list.addresses = resolver.ListReplicas(cohort, topic, len(cohort.Replicas))
		list.baseCount, list.maxCount = resolver.CountBaseReplicas(header, cohort, topic), len(cohort.Replicas)
		list.ownIndex = slices.Index(list.addresses, s.config.Address())
	}
	if !isCurrent {
		list.retryAt = time.Now()
		s.requestRootCohort(header, topic, list)
	}
}

// requestRootCohort is requestCohort for the root cohort of topic. It asks the replicas of list first, because the members could not supply all of them.
func (s *Service) requestRootCohort(header *epoch.Header, topic record.TopicID, list *candidateList) *epoch.Cohort {
	index, requested := resolver.FindRootCohort(header, topic), s.requests.getRequest(topic)
	if cohort, _ := s.config.Resolver.GetCachedCohort(header, index); cohort != nil {
		return cohort
	}
	replicas, seatCount := list.getFirst(max(requested.replicaCount, list.baseCount)), header.Cohorts[index].Size/list.set.CountRegions()
	return s.requestCohort(header, index, drawHolders(requested.activators, replicas, cmp.Or(seatCount, 1))...)
}
