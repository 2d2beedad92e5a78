package epoch

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

const (
	// DefaultStripeCapacity is the number of records for which the directory sizes a stripe. A replica of that many takes 61 MB.
	DefaultStripeCapacity = 80_000
	maxStripeCapacity     = 1 << 20
	// MaxStripeDepth allows 16 stripes per StripeSet.
	MaxStripeDepth = 4
	// StripeSplitDuration is the time in milliseconds for which replicas keep their former prefix after their stripes split.
	StripeSplitDuration = 30 * second
	// StripeMergeDuration is the time in milliseconds in which they download the wider prefix before their stripes merge.
	StripeMergeDuration = 4 * minute
)

// StripeSet divides the records of one large topic by their position, or all small topics by their ID, into
// 2^Depth stripes. Each stripe has a replica list in every region.
type StripeSet struct {
	_ struct{} `cbor:",toarray"`
	// Topic is zero in Header.SharedStripes.
	Topic record.TopicID
	Depth uint8
	// Widening is the number of levels by which the prefix that a topic's replicas hold is shorter than that of their stripe.
	// It is not 0 only around a change of Depth, so that seekers with either depth find their records.
	Widening uint8
	// Lists is indexed by stripe, and then like Header.Regions.
	Lists [][]ListInfo
}

// GetHeldDepth returns the length of the prefix whose records each replica holds.
func (s *StripeSet) GetHeldDepth() uint8 { return s.Depth - min(s.Widening, s.Depth) }

// FindStripe returns the index of the stripe that holds key, which is a position or, among shared stripes, a topic ID.
func (s *StripeSet) FindStripe(key merkle.Key) uint8 { return key[0] >> (8 - s.Depth) }

// ComputeStripeDepth returns the depth for recordCount records of a StripeSet that has currentDepth, and stripes of capacity records.
// Two stripes merge only into one that is at most three quarters full, so a count near the limit does not alternate the depth.
func ComputeStripeDepth(recordCount, capacity int, currentDepth uint8) uint8 {
	depth := currentDepth
	for depth < MaxStripeDepth && recordCount > capacity<<depth {
		depth++
	}
	for depth > 0 && 4*recordCount <= 3*capacity<<(depth-1) {
		depth--
	}
	return depth
}

// StripeID names the keys that start with the Depth bits of Index.
type StripeID struct {
	_ struct{} `cbor:",toarray"`
	// IsShared means that the keys are IDs of small topics, and Topic is zero. Otherwise they are positions in Topic.
	IsShared     bool
	Topic        record.TopicID
	Depth, Index uint8
}

// Contains reports whether key starts with the prefix of s.
func (s StripeID) Contains(key merkle.Key) bool {
	return s.Depth <= 8 && key[0]>>(8-s.Depth) == s.Index
}

// String abbreviates the stripe for logs and errors.
func (s StripeID) String() string {
	if s.IsShared {
		return fmt.Sprintf("shared/%d-of-%d", s.Index, 1<<s.Depth)
	}
	return fmt.Sprintf("%x/%d-of-%d", s.Topic[:4], s.Index, 1<<s.Depth)
}

// ListID names the replica list of one stripe in one region. It outlasts the list's redraws.
type ListID struct {
	_      struct{} `cbor:",toarray"`
	Stripe StripeID
	Region uint8
}

// String abbreviates the list for logs and errors.
func (l ListID) String() string { return fmt.Sprintf("%s@%d", l.Stripe, l.Region) }

// FindTopicStripes returns the stripes that serve topic alone, or nil.
func (h *Header) FindTopicStripes(topic record.TopicID) *StripeSet {
	index, found := slices.BinarySearchFunc(h.TopicStripes, topic, func(set StripeSet, topic record.TopicID) int { return bytes.Compare(set.Topic[:], topic[:]) })
	if !found {
		return nil
	}
	return &h.TopicStripes[index]
}

// GetMaxStripeCount returns the most stripes that any topic has of its own.
func (h *Header) GetMaxStripeCount() (stripeCount int) {
	for _, set := range h.TopicStripes {
		stripeCount = max(stripeCount, len(set.Lists))
	}
	return stripeCount
}

// ListStripes returns the stripes whose replicas serve topic: all of its own, or else the shared one that contains
// an unsplit topic. It returns nil if h has neither.
func (h *Header) ListStripes(topic record.TopicID) (stripes []StripeID) {
	if set := h.FindTopicStripes(topic); set != nil {
		for index := range set.Lists {
			stripes = append(stripes, StripeID{Topic: topic, Depth: set.Depth, Index: uint8(index)})
		}
	} else if set := h.SharedStripes; set != nil && !h.Layout.IsSplit(GetRootShard(topic)) {
		stripes = append(stripes, StripeID{IsShared: true, Depth: set.Depth, Index: set.FindStripe(merkle.Key(topic))})
	}
	return stripes
}

// GetStripeLists returns the lists of stripe, indexed like h.Regions, or nil if h does not have stripe.
func (h *Header) GetStripeLists(stripe StripeID) []ListInfo {
	set := h.SharedStripes
	if !stripe.IsShared {
		set = h.FindTopicStripes(stripe.Topic)
	}
	if set == nil || set.Topic != stripe.Topic || set.Depth != stripe.Depth || int(stripe.Index) >= len(set.Lists) {
		return nil
	}
	return set.Lists[stripe.Index]
}

// GetListInfo returns the commitment to the list with id. It is zero, like that of an empty list, if h does not have the list.
func (h *Header) GetListInfo(id ListID) ListInfo {
	if lists := h.GetStripeLists(id.Stripe); int(id.Region) < len(lists) {
		return lists[id.Region]
	}
	return ListInfo{}
}

// IterateLists yields the lists of h that are not empty: the shared ones first, and then by topic, stripe and region.
func (h *Header) IterateLists() iter.Seq2[ListID, ListInfo] {
	return func(yield func(ListID, ListInfo) bool) {
		if h.SharedStripes != nil && !h.SharedStripes.yieldLists(true, yield) {
			return
		}
		for i := range h.TopicStripes {
			if !h.TopicStripes[i].yieldLists(false, yield) {
				return
			}
		}
	}
}

func (s *StripeSet) yieldLists(isShared bool, yield func(ListID, ListInfo) bool) bool {
	for index, lists := range s.Lists {
		stripe := StripeID{IsShared: isShared, Topic: s.Topic, Depth: s.Depth, Index: uint8(index)}
		for region, info := range lists {
			if info.Length > 0 && !yield(ListID{Stripe: stripe, Region: uint8(region)}, info) {
				return false
			}
		}
	}
	return true
}

// SetLists replaces the regions and stripes of h with those that lists name. It modifies no memory that h shares with
// another header. All stripes of one topic, like all shared ones, must have one depth.
func (h *Header) SetLists(regions []Region, lists map[ListID]ListInfo) {
	h.Regions, h.SharedStripes, h.TopicStripes = regions, nil, nil
	sets := make(map[StripeID]*StripeSet)
	for id, info := range lists {
		first := id.Stripe
		first.Index = 0
		if sets[first] == nil {
			sets[first] = &StripeSet{Topic: first.Topic, Depth: first.Depth}
			for range 1 << first.Depth {
				sets[first].Lists = append(sets[first].Lists, make([]ListInfo, len(regions)))
			}
		}
		sets[first].Lists[id.Stripe.Index][id.Region] = info
	}
	for first, set := range sets {
		if first.IsShared {
			h.SharedStripes = set
		} else {
			h.TopicStripes = append(h.TopicStripes, *set)
		}
	}
	slices.SortFunc(h.TopicStripes, func(a, b StripeSet) int { return bytes.Compare(a.Topic[:], b.Topic[:]) })
}
