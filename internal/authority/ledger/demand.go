package ledger

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// shardDemand sums the unexpired tickets whose records belong to one shard.
type shardDemand struct {
	// ticketCount omits released tickets. It estimates the shard's records.
	ticketCount int
	// unitCount includes released tickets, because they remain valid. It bounds the shard's load.
	unitCount int
}

// exceeds reports whether d is above the given fraction of split_threshold or of cohort_capacity.
func (d shardDemand) exceeds(parameters *epoch.Parameters, divisor int) bool {
	return d.ticketCount*divisor > parameters.SplitThreshold || d.unitCount*divisor > parameters.CohortCapacity
}

func (d shardDemand) isOversized(parameters *epoch.Parameters) bool { return d.exceeds(parameters, 1) }

func (d shardDemand) isOverHalfFull(parameters *epoch.Parameters) bool {
	return d.exceeds(parameters, 2)
}

// shardOrigin names the tickets of one origin in one shard of epoch.MaxDepth.
type shardOrigin struct {
	shard  epoch.ShardID
	origin origin
}

func getDeepestShard(topic record.TopicID, position merkle.Key) epoch.ShardID {
	return epoch.ShardID{Topic: topic, Prefix: epoch.GetPrefix(position, epoch.MaxDepth)}
}

// layoutDemand holds the units of each cohort of one layout.
type layoutDemand struct {
	layout     epoch.Layout
	unitCounts []int
}

// demand indexes the tickets by shard and by cohort. It is derived from the members' slots.
//
// Capacity is planned from tickets and not from live records: an overloaded cohort lets leases
// expire, so its record count falls exactly when it needs relief.
type demand struct {
	// shards has an entry for every depth, whether or not the layout splits that far.
	shards map[epoch.ShardID]shardDemand
	// origins holds units, except those of uncappedOrigin.
	origins map[shardOrigin]int
	// topics holds the units of each root shard.
	topics map[record.TopicID]int
	// layouts holds, by generation, the layouts that are active or will be.
	layouts map[uint64]*layoutDemand
	// oversizedTopics holds the topics whose root shard is oversized under parameters.
	oversizedTopics map[record.TopicID]bool
	parameters      epoch.Parameters
}

func newDemand(parameters *epoch.Parameters) *demand {
	return &demand{
		shards:          make(map[epoch.ShardID]shardDemand),
		origins:         make(map[shardOrigin]int),
		topics:          make(map[record.TopicID]int),
		layouts:         make(map[uint64]*layoutDemand),
		oversizedTopics: make(map[record.TopicID]bool),
		parameters:      *parameters,
	}
}

// storeUnlessZero keeps a map free of zero values.
func storeUnlessZero[Key, Value comparable](values map[Key]Value, key Key, value Value) {
	var zero Value
	if value == zero {
		delete(values, key)
	} else {
		values[key] = value
	}
}

// countSlot adds the ticket of key's slot if delta is 1, and removes it if delta is -1.
func (d *demand) countSlot(key record.PublicKey, slot topicSlot, delta int) {
	if slot.isVacant() {
		return
	}
	position, unitDelta := epoch.ComputePosition(slot.Topic, key), delta*int(slot.UnitCount)
	for depth := range epoch.MaxDepth + 1 {
		shard := epoch.ShardID{Topic: slot.Topic, Prefix: epoch.GetPrefix(position, depth)}
		sum := d.shards[shard]
		sum.unitCount += unitDelta
		if !slot.IsReleased {
			sum.ticketCount += delta
		}
		storeUnlessZero(d.shards, shard, sum)
	}
	if slot.Origin != uncappedOrigin {
		group := shardOrigin{getDeepestShard(slot.Topic, position), slot.Origin}
		storeUnlessZero(d.origins, group, d.origins[group]+unitDelta)
	}
	root := d.shards[epoch.GetRootShard(slot.Topic)]
	storeUnlessZero(d.topics, slot.Topic, root.unitCount)
	storeUnlessZero(d.oversizedTopics, slot.Topic, root.isOversized(&d.parameters))
	for _, tracked := range d.layouts {
		tracked.unitCounts[tracked.layout.FindCohort(tracked.layout.FindShard(slot.Topic, position))] += unitDelta
	}
}

// trackHeaders makes the layouts of headers the tracked ones. A new one costs O(topics).
func (d *demand) trackHeaders(headers []*epoch.Header) {
	layouts := make(map[uint64]*layoutDemand, len(headers))
	for _, header := range headers {
		tracked := d.layouts[header.Generation]
		if tracked == nil {
			tracked = &layoutDemand{header.Layout, d.sumCohortUnits(&header.Layout)}
		}
		layouts[header.Generation] = tracked
	}
	d.layouts = layouts
}

func (d *demand) sumCohortUnits(layout *epoch.Layout) []int {
	unitCounts := make([]int, layout.CohortCount)
	for topic := range d.topics {
		for _, leaf := range layout.ListLeaves(topic) {
			unitCounts[layout.FindCohort(leaf)] += d.shards[leaf].unitCount
		}
	}
	return unitCounts
}

// getOwnerUnitCount returns the units of the fullest cohort that owns key's record of topic in a tracked layout.
func (d *demand) getOwnerUnitCount(key record.PublicKey, topic record.TopicID) (unitCount int) {
	position := epoch.ComputePosition(topic, key)
	for _, tracked := range d.layouts {
		unitCount = max(unitCount, tracked.unitCounts[tracked.layout.FindCohort(tracked.layout.FindShard(topic, position))])
	}
	return unitCount
}
