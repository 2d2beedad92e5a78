package resolver

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/replicalist"
)

const (
	// With 20% liars, all of minBaseCount replicas lie with probability 3e-6.
	minBaseCount = 8
	// MaxBaseCount bounds the replicas of a split topic in a region without any load.
	MaxBaseCount = 16
	// Few regions have more, up to minTotalBaseCount together.
	minTotalBaseCount = 4 * replicasPerShard
)

// ReplicaSet is the order in which the hosts of each region become replicas of one topic or shared stripe. It interleaves the lists
// of a topic's stripes. A candidate's index counts within its region, like every number of replicas. It is immutable. See spec/replicas.md.
type ReplicaSet struct {
	// Stripe is a shared one, or else spans the whole topic. Its 2^Depth parts each have a list in every region.
	Stripe epoch.StripeID
	Depth  uint8
	// Lists is indexed like Regions. Each element has the number of candidates, and the root of the first part's list.
	Lists   []epoch.ListInfo
	Regions []epoch.Region
	// BaseCount replicas of each region follow without load, and ReserveCount at a low load.
	BaseCount, ReserveCount int

	// parts holds the lists of each part by region, in the order of their first candidates.
	parts [][]epoch.ListInfo
	// offset selects the first slot in each list.
	offset uint16
}

// NewReplicaSet returns the lists of stripe in the order of their slots, without base replicas. It returns nil if all
// are empty, or if header is a view that lacks them. The first snapshot of the topic then brings their proof.
func NewReplicaSet(header epoch.TopicReader, stripe epoch.StripeID) *ReplicaSet {
	lists, isKnown := header.FindStripeLists(stripe)
	set := &ReplicaSet{Stripe: stripe, Lists: lists, Regions: header.GetRegions(), parts: [][]epoch.ListInfo{lists}}
	if !isKnown || set.CountRegions() == 0 || len(set.Lists) > len(set.Regions) {
		return nil
	}
	return set
}

// newStripedSet is NewReplicaSet for all stripes of topic, which have depth.
func newStripedSet(header epoch.TopicReader, topic record.TopicID, depth uint8) *ReplicaSet {
	set := &ReplicaSet{Stripe: epoch.StripeID{Topic: topic}, Depth: depth, Regions: header.GetRegions()}
	for part := range 1 << depth {
		lists, _ := header.FindStripeLists(set.getListID(part, 0).Stripe)
		if part == 0 {
			set.Lists = slices.Clone(lists)
		}
		if len(lists) != len(set.Lists) || len(lists) > len(set.Regions) {
			return nil
		}
		for region, info := range lists {
			if length := info.Length<<depth + part; part == 0 || length < set.Lists[region].Length {
				set.Lists[region].Length = length
			}
		}
		set.parts = append(set.parts, lists)
	}
	if set.CountRegions() == 0 {
		return nil
	}
	return set
}

// FindReplicaSet returns the candidates of topic, or nil if header has no lists for it. An unsplit topic
// starts at its own slot of the shared lists, so that hot ones use different hosts.
func FindReplicaSet(header epoch.TopicReader, topic record.TopicID) *ReplicaSet {
	stripes := header.ListStripes(topic)
	if len(stripes) == 0 {
		return nil
	}
	var set *ReplicaSet
	if len(stripes) == 1 {
		set = NewReplicaSet(header, stripes[0])
	} else {
		set = newStripedSet(header, topic, stripes[0].Depth)
	}
	switch {
	case set == nil:
	case set.Stripe.IsShared:
		set.offset = binary.BigEndian.Uint16(topic[len(topic)-2:])
	default:
		regionCount := set.CountRegions()
		totalCount := max(countReserve(header.GetParameters(), header.CountShards(topic)), minBaseCount*regionCount)
		totalCount = min(totalCount, (cmp.Or(header.GetParameters().ReplicaPoolSize, epoch.MaxReplicaPoolSize)+1)/2)
		set.ReserveCount = min((totalCount+regionCount-1)/regionCount, (set.GetMaxLength()+1)/2)
		set.BaseCount = min(set.ReserveCount, max(MaxBaseCount, minTotalBaseCount/regionCount))
		if set.Depth > 0 {
			set.BaseCount = max(set.BaseCount, min(minBaseCount<<set.Depth, max(set.GetMaxLength()/2, 1<<set.Depth)))
			set.ReserveCount = max(set.ReserveCount, set.BaseCount)
		}
	}
	return set
}

// CountRegions returns the number of lists that are not empty. It is 1 for a nil s, whose replicas come from one pool.
func (s *ReplicaSet) CountRegions() (regionCount int) {
	if s == nil {
		return 1
	}
	for _, info := range s.Lists {
		regionCount += min(info.Length, 1)
	}
	return regionCount
}

// GetMaxLength returns the length of the longest list.
func (s *ReplicaSet) GetMaxLength() (length int) {
	for _, info := range s.Lists {
		length = max(length, info.Length)
	}
	return length
}

// HasRegion reports whether region, which can be any number, has a list that is not empty.
func (s *ReplicaSet) HasRegion(region int) bool {
	return region >= 0 && region < len(s.Lists) && s.Lists[region].Length > 0
}

// ListRegions returns those for which HasRegion holds, by ascending distance from origin. An invalid origin keeps their order.
func (s *ReplicaSet) ListRegions(origin int) (regions []int) {
	distances := make([]int, len(s.Lists))
	for region := range s.Lists {
		if s.HasRegion(region) {
			regions = append(regions, region)
		}
		if origin >= 0 && origin < len(s.Regions) && region != origin {
			distances[region] = 1 + estimateDistance(s.Regions[origin], s.Regions[region])
		}
	}
	slices.SortStableFunc(regions, func(a, b int) int { return cmp.Compare(distances[a], distances[b]) })
	return regions
}

// estimateDistance returns the shortest round trip between two regions by way of an authority.
func estimateDistance(from, to epoch.Region) int {
	distance := epoch.UnknownDistance - 1
	for index := range min(len(from), len(to)) {
		if from[index] != 0 && to[index] != 0 {
			distance = min(distance, int(from[index])+int(to[index]))
		}
	}
	return distance
}

func (s *ReplicaSet) getListID(part, region int) epoch.ListID {
	id := epoch.ListID{Stripe: s.Stripe, Region: uint8(region)}
	if s.Depth > 0 {
		id.Stripe.Depth, id.Stripe.Index = s.Depth, epoch.GetCandidateStripe(part, s.Depth).Index
	}
	return id
}

// locateCandidate returns the part whose list has the candidate at index, and its slot in that list.
func (s *ReplicaSet) locateCandidate(region, index int) (part, slot int) {
	slot = s.getSlot(region, index)
	return slot % len(s.parts), slot >> s.Depth
}

// getSlot returns the slot of the candidate at index in the interleaved lists. The first slot moves only when the list's length crosses a power of two.
func (s *ReplicaSet) getSlot(region, index int) int {
	length := s.Lists[region].Length
	return (int(s.offset)<<bits.Len(uint(length))>>17 + index) % length
}

// FindCandidate returns the region and the index that slots give their host, or -1 for both.
func (s *ReplicaSet) FindCandidate(slots []replicalist.Slot) (region, index int) {
	for _, slot := range slots {
		for part := range s.parts {
			if region = int(slot.List.Region); slot.List == s.getListID(part, region) && s.HasRegion(region) && slot.Index<<s.Depth+part < s.Lists[region].Length {
				length := s.Lists[region].Length
				return region, (slot.Index<<s.Depth + part - s.getSlot(region, 0) + length) % length
			}
		}
	}
	return -1, -1
}

// GetCandidates returns those of region from index start up to end. It ends early with the list or at a page that cache lacks.
func (s *ReplicaSet) GetCandidates(cache *replicalist.Cache, region, start, end int) (addresses []netip.AddrPort) {
	var pages [1 << epoch.MaxStripeDepth]*epoch.ListPage
	for index := start; index < min(end, s.Lists[region].Length); index++ {
		part, slot := s.locateCandidate(region, index)
		if pages[part] == nil || int(pages[part].Index) != slot/epoch.ListPageLength {
			pages[part] = cache.GetPage(s.getListID(part, region), s.parts[part][region], slot/epoch.ListPageLength)
		}
		if pages[part] == nil {
			break
		}
		addresses = append(addresses, pages[part].Addresses[slot%epoch.ListPageLength])
	}
	return addresses
}

// FetchCandidates is GetCandidates after a download of the missing pages, from holders if possible.
func (s *ReplicaSet) FetchCandidates(ctx context.Context, cache *replicalist.Cache, region, start, end int, holders ...netip.AddrPort) ([]netip.AddrPort, error) {
	pageMasks := make([]uint64, len(s.parts))
	for index := start; index < min(end, s.Lists[region].Length); index++ {
		part, slot := s.locateCandidate(region, index)
		pageMasks[part] |= 1 << (slot / epoch.ListPageLength)
	}
	var downloads errgroup.Group
	for part, pageMask := range pageMasks {
		downloads.Go(func() error {
			return cache.FetchPages(ctx, s.getListID(part, region), s.parts[part][region], pageMask, holders...)
		})
	}
	err := downloads.Wait()
	return s.GetCandidates(cache, region, start, end), err
}

// SampleAllRegions returns equally many cached candidates of each region, from its base replicas or its first minCount candidates. They are interleaved at depth.
func (s *ReplicaSet) SampleAllRegions(cache *replicalist.Cache, minCount int, depth uint8) ReplicaSample {
	sample, regionCount := ReplicaSample{Count: min(max(minCount, s.BaseCount), s.GetMaxLength())}, s.CountRegions()
	lengthPerRegion := (CountReferrals(depth)>>depth + regionCount - 1) / regionCount << depth
	for _, region := range s.ListRegions(-1) {
		referrals := SampleReferrals(s.GetCandidates(cache, region, 0, sample.Count), 1, depth)
		sample.Addresses = append(sample.Addresses, referrals[:min(len(referrals)>>depth<<depth, lengthPerRegion)]...)
	}
	if sample.Addresses = SampleReferrals(sample.Addresses, 1, depth); len(sample.Addresses) == 0 {
		return ReplicaSample{}
	}
	return sample
}

// SampleCachedReplicas returns referrals to the base replicas of topic, or to its first minCount candidates, in all regions.
// It returns none unless the pages of the lists are cached or, without lists, the root cohort's descriptor.
func (r *Resolver) SampleCachedReplicas(header epoch.TopicReader, topic record.TopicID, minCount int) ReplicaSample {
	if set := FindReplicaSet(header, topic); set != nil {
		return set.SampleAllRegions(r.lists, minCount, r.SelectReferralDepth(set))
	}
	if cohort := r.FindCachedCohort(header.FindRootCohort(topic)); cohort != nil {
		return SampleReplicas(header, cohort, topic, minCount)
	}
	return ReplicaSample{}
}
