package ledger

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

const (
	// maxStripedTopicCount bounds the split topics with lists, and so the header. The largest ones get them.
	maxStripedTopicCount = 64
	// A topic gets more stripes only while the roster has minHostsPerStripe for each.
	minHostsPerStripe = 8
)

// plannedList is one list that each region draws: that of a shared stripe, or the interleaved lists of a topic's stripes.
type plannedList struct {
	// Stripe is a shared one, or else spans the whole topic.
	Stripe epoch.StripeID
	// Depth and Widening are those of the topic's epoch.StripeSet.
	Depth, Widening uint8
}

// getPart returns the stripe whose list starts with the element at index of the interleaved list.
func (p plannedList) getPart(index int) epoch.StripeID {
	if p.Stripe.IsShared {
		return p.Stripe
	}
	return epoch.StripeID{Topic: p.Stripe.Topic, Depth: p.Depth, Index: epoch.GetCandidateStripe(index, p.Depth).Index}
}

func (l *Ledger) countProviders(topic record.TopicID) int {
	return l.demand.shards[epoch.GetRootShard(topic)].providerCount
}

// planStripes returns the lists of the shared stripes, and those of the largest topics that layout splits.
func (l *Ledger) planStripes(layout *epoch.Layout) (lists []plannedList) {
	previous, topics, sharedCount := l.getPreviousHeader(), layout.ListSplitTopics(), 0
	for topic := range l.demand.topics {
		if !layout.IsSplit(epoch.GetRootShard(topic)) {
			sharedCount += l.countProviders(topic)
		}
	}
	depth := epoch.ComputeStripeDepth(sharedCount, epoch.DefaultStripeCapacity, cmp.Or(previous.SharedStripes, &epoch.StripeSet{}).Depth)
	for index := range uint8(1) << depth {
		lists = append(lists, plannedList{Stripe: epoch.StripeID{IsShared: true, Depth: depth, Index: index}})
	}
	slices.SortFunc(topics, func(a, b record.TopicID) int {
		return cmp.Or(l.countProviders(b)-l.countProviders(a), bytes.Compare(a[:], b[:]))
	})
	for _, topic := range topics[:min(len(topics), maxStripedTopicCount)] {
		lists = append(lists, l.planTopicStripes(layout, topic, previous.FindTopicStripes(topic)))
	}
	return lists
}

// planTopicStripes returns the successor of current, which can be nil. In each step the replicas already hold the records
// of their next stripe: they narrow only after a split, and widen before a merge.
func (l *Ledger) planTopicStripes(layout *epoch.Layout, topic record.TopicID, current *epoch.StripeSet) plannedList {
	next := plannedList{Stripe: epoch.StripeID{Topic: topic}}
	if current != nil {
		next.Depth, next.Widening = current.Depth, current.Widening
	}
	depth := epoch.ComputeStripeDepth(l.countProviders(topic), cmp.Or(l.genesis.StripeCapacity, epoch.DefaultStripeCapacity), next.Depth)
	if depth > next.Depth {
		maxStripeCount := max(min(len(layout.ListLeaves(topic)), l.countCandidates()/minHostsPerStripe), 1)
		depth = max(min(depth, uint8(bits.Len(uint(maxStripeCount))-1)), next.Depth)
	}
	switch age := l.state.Time - cmp.Or(l.state.Lists, &listState{}).StripesChangedAt[topic]; {
	case current == nil:
		next.Depth = depth
	case depth > next.Depth:
		next.Depth, next.Widening = depth, next.Widening+depth-next.Depth
	case depth < next.Depth && next.Widening == 0:
		next.Widening = 1
	case depth < next.Depth && age >= epoch.StripeMergeDuration:
		next.Depth, next.Widening = next.Depth-1, next.Widening-1
	case depth == next.Depth && age >= epoch.StripeSplitDuration:
		next.Widening = 0
	}
	return next
}

// hasOutdatedStripes reports whether the stripes of a topic that layout splits are due for their next step.
func (l *Ledger) hasOutdatedStripes(layout *epoch.Layout) bool {
	return l.state.Lists != nil && l.state.Time >= l.state.Lists.DrawnAt+minListInterval && slices.ContainsFunc(l.getPreviousHeader().TopicStripes, func(set epoch.StripeSet) bool {
		next := l.planTopicStripes(layout, set.Topic, &set)
		return next.Depth != set.Depth || next.Widening != set.Widening
	})
}

// commitWidenings follows header.SetLists for plan. previous is the preceding header.
func (s *listState) commitWidenings(header, previous *epoch.Header, plan []plannedList, now int64) {
	changedAt := map[record.TopicID]int64{}
	for _, planned := range plan {
		topic := planned.Stripe.Topic
		if set := header.FindTopicStripes(topic); set != nil && !planned.Stripe.IsShared && planned.Widening > 0 {
			set.Widening, changedAt[topic] = planned.Widening, now
			if former := previous.FindTopicStripes(topic); former != nil && former.Depth == set.Depth && former.Widening == set.Widening {
				changedAt[topic] = s.StripesChangedAt[topic]
			}
		}
	}
	s.StripesChangedAt = changedAt
}

// getInheritedAddresses returns the list of previous in region that continues as planned. A topic's lists are interleaved, so at
// any depth each host keeps its index, and its new stripe overlaps its former one.
func (l *Ledger) getInheritedAddresses(previous *epoch.Header, planned plannedList, region uint8) (addresses epoch.AddressList) {
	if planned.Stripe.IsShared {
		return l.GetListAddresses(findInheritedList(previous, epoch.ListID{Stripe: planned.Stripe, Region: region}))
	}
	planned.Depth = cmp.Or(previous.FindTopicStripes(planned.Stripe.Topic), &epoch.StripeSet{}).Depth
	parts := make([]epoch.AddressList, 1<<planned.Depth)
	for index := range parts {
		parts[index] = l.GetListAddresses(previous.GetListInfo(epoch.ListID{Stripe: planned.getPart(index), Region: region}))
	}
	for index := 0; index/len(parts) < len(parts[index%len(parts)]); index++ {
		addresses = append(addresses, parts[index%len(parts)][index/len(parts)])
	}
	return addresses
}

// findInheritedList returns the list of previous that continues as id, which is shared. If the depth has changed, that is the list
// of the stripe that starts at the same key, because its replicas already hold records of the new stripe.
func findInheritedList(previous *epoch.Header, id epoch.ListID) epoch.ListInfo {
	set, start := previous.SharedStripes, id.Stripe.Index<<(8-id.Stripe.Depth)
	if set == nil || start<<set.Depth != 0 {
		return epoch.ListInfo{}
	}
	id.Stripe.Depth, id.Stripe.Index = set.Depth, set.FindStripe(merkle.Key{start})
	return previous.GetListInfo(id)
}
