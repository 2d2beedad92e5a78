package ledger

import (
	"maps"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// maxReservedLoad is the percentage of cohort_capacity up to which unused tickets add no load. It is below the
// limit of deferralFactor, so a cohort is relieved before they defer new tickets.
const maxReservedLoad = 180

// shardDemand sums the unexpired tickets whose records belong to one shard. A ticket is in use unless it
// is released or its key is inactive.
type shardDemand struct {
	// providerCount and usedUnitCount cover the tickets in use.
	providerCount int
	usedUnitCount int
	// unitCount covers all tickets, because they remain valid. It bounds what liars can write.
	unitCount int
	// longUnitCount and usedLongUnitCount are the parts of unitCount and usedUnitCount that count half; see slotUnits.
	longUnitCount, usedLongUnitCount int
}

// getReservedLoad returns what all tickets take of a cohort's capacity.
func (d shardDemand) getReservedLoad() int { return d.unitCount - d.longUnitCount/2 }

// getLoad returns the units for which layouts are planned.
func (d shardDemand) getLoad() int {
	return max(d.usedUnitCount-d.usedLongUnitCount/2, (100*d.getReservedLoad()+maxReservedLoad-1)/maxReservedLoad)
}

func getDeepestShard(topic record.TopicID, position merkle.Key) epoch.ShardID {
	return epoch.ShardID{Topic: topic, Prefix: epoch.GetPrefix(position, epoch.MaxDepth)}
}

// layoutDemand sums, for each cohort of one layout, the units and the loads of its leaves.
type layoutDemand struct {
	layout     epoch.Layout
	unitCounts []int
	loads      []int
	// stateSizes counts the units in use without halving any, as a handover transfers them.
	stateSizes []int
}

// addLeaf adds the demand of leaf if delta is 1, and removes it if delta is -1.
func (d *layoutDemand) addLeaf(leaf epoch.ShardID, sum shardDemand, delta int) {
	index := d.layout.FindCohort(leaf)
	d.unitCounts[index] += delta * sum.getReservedLoad()
	d.stateSizes[index] += delta * sum.usedUnitCount
	d.loads[index] += delta * sum.getLoad()
}

// demand indexes the tickets by shard and by cohort. It is derived from the members' slots.
//
// Capacity is planned from tickets and check-ins, and not from live records: an overloaded or
// censoring cohort lets leases expire, so its record count falls exactly when it needs relief.
type demand struct {
	// shards has an entry for every depth, whether or not the layout splits that far.
	shards map[epoch.ShardID]shardDemand
	// peakShardCount is the largest length of shards since shrinkTables has built it.
	peakShardCount int
	// origins holds the units of each origin's scope but uncappedOrigin, by shard of epoch.MaxDepth.
	origins map[origin]map[epoch.ShardID]int
	// originTotals holds the units of each scope in all shards, and unitCount their sum.
	originTotals map[origin]int
	unitCount    int
	// longUnitCount is the part of unitCount that counts half.
	longUnitCount int
	// hostTotals holds the units of each host origin, and smallHostTotals, by scope, those of the hosts within getSmallHostLimit.
	hostTotals, smallHostTotals map[origin]int
	// topics holds the units of each root shard.
	topics map[record.TopicID]int
	// layouts holds, by generation, the layouts that are active or will be.
	layouts map[uint64]*layoutDemand
	// largeTopics holds the topics whose root shard exceeds getReliefLevel under parameters.
	largeTopics map[record.TopicID]bool
	parameters  epoch.Parameters
}

func newDemand(parameters *epoch.Parameters) *demand {
	return &demand{
		shards:          make(map[epoch.ShardID]shardDemand),
		origins:         make(map[origin]map[epoch.ShardID]int),
		originTotals:    make(map[origin]int),
		hostTotals:      make(map[origin]int),
		smallHostTotals: make(map[origin]int),
		topics:          make(map[record.TopicID]int),
		layouts:         make(map[uint64]*layoutDemand),
		largeTopics:     make(map[record.TopicID]bool),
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
func (d *demand) countSlot(key record.PublicKey, slot topicSlot, isKeyActive bool, delta int) {
	if slot.isVacant() {
		return
	}
	position, unitDelta := epoch.ComputePosition(slot.Topic, key), delta*slot.Units.getCount()
	longDelta := 0
	if slot.Units.countsHalf() {
		longDelta = unitDelta
	}
	d.countLeaves(slot.Topic, position, -1)
	for depth := range epoch.MaxDepth + 1 {
		shard := epoch.ShardID{Topic: slot.Topic, Prefix: epoch.GetPrefix(position, depth)}
		sum := d.shards[shard]
		sum.unitCount += unitDelta
		sum.longUnitCount += longDelta
		if isKeyActive && !slot.IsReleased {
			sum.providerCount += delta
			sum.usedUnitCount += unitDelta
			sum.usedLongUnitCount += longDelta
		}
		storeUnlessZero(d.shards, shard, sum)
	}
	d.countLeaves(slot.Topic, position, 1)
	d.unitCount += unitDelta
	d.longUnitCount += longDelta
	if scope := slot.Origin.getScope(); scope != uncappedOrigin {
		d.countOriginUnits(scope, getDeepestShard(slot.Topic, position), unitDelta)
		d.countHostUnits(slot.Origin, unitDelta)
	}
	root := epoch.GetRootShard(slot.Topic)
	storeUnlessZero(d.topics, slot.Topic, d.shards[root].unitCount)
	storeUnlessZero(d.largeTopics, slot.Topic, d.exceedsLevel(root, getReliefLevel()))
	d.shrinkTables()
}

// shrinkTables rebuilds shards and topics once they have lost three quarters of their entries, because a map keeps
// its peak capacity. It takes amortized constant time.
func (d *demand) shrinkTables() {
	const minPeakCount, shrinkDivisor = 256, 4
	d.peakShardCount = max(d.peakShardCount, len(d.shards))
	if d.peakShardCount >= minPeakCount && len(d.shards) < d.peakShardCount/shrinkDivisor {
		d.shards, d.topics, d.peakShardCount = maps.Collect(maps.All(d.shards)), maps.Collect(maps.All(d.topics)), len(d.shards)
	}
}

func (d *demand) countOriginUnits(o origin, shard epoch.ShardID, unitDelta int) {
	storeUnlessZero(d.originTotals, o, d.originTotals[o]+unitDelta)
	if d.origins[o] == nil {
		d.origins[o] = make(map[epoch.ShardID]int)
	}
	if storeUnlessZero(d.origins[o], shard, d.origins[o][shard]+unitDelta); len(d.origins[o]) == 0 {
		delete(d.origins, o)
	}
}

func (d *demand) countHostUnits(host origin, unitDelta int) {
	otherCount := d.sumOtherSmallHosts(host)
	storeUnlessZero(d.hostTotals, host, d.hostTotals[host]+unitDelta)
	storeUnlessZero(d.smallHostTotals, host.getScope(), otherCount+d.getSmallHostUnits(host))
}

// getSmallHostLimit returns the units of one key that has the most demanding record in each of its slots.
func (d *demand) getSmallHostLimit() int {
	return epoch.CountUnits(record.MaxLength, d.parameters.MinLease) * d.parameters.TopicSlotCount
}

// getSmallHostUnits returns 0 for a host above getSmallHostLimit.
func (d *demand) getSmallHostUnits(host origin) int {
	if unitCount := d.hostTotals[host]; unitCount <= d.getSmallHostLimit() {
		return unitCount
	}
	return 0
}

func (d *demand) sumOtherSmallHosts(host origin) int {
	return d.smallHostTotals[host.getScope()] - d.getSmallHostUnits(host)
}

// countLeaves applies addLeaf to the leaf of position in each tracked layout.
func (d *demand) countLeaves(topic record.TopicID, position merkle.Key, delta int) {
	for _, tracked := range d.layouts {
		leaf := tracked.layout.FindShard(topic, position)
		tracked.addLeaf(leaf, d.shards[leaf], delta)
	}
}

// trackHeaders makes the layouts of headers the tracked ones. A new one costs O(topics).
func (d *demand) trackHeaders(headers []*epoch.Header) {
	layouts := make(map[uint64]*layoutDemand, len(headers))
	for _, header := range headers {
		tracked := d.layouts[header.Generation]
		if tracked == nil {
			tracked = d.sumCohorts(header.Layout)
		}
		layouts[header.Generation] = tracked
	}
	d.layouts = layouts
}

func (d *demand) sumCohorts(layout epoch.Layout) *layoutDemand {
	sums := &layoutDemand{layout: layout, unitCounts: make([]int, layout.CohortCount), loads: make([]int, layout.CohortCount)}
	sums.stateSizes = make([]int, layout.CohortCount)
	for topic := range d.topics {
		for _, leaf := range layout.ListLeaves(topic) {
			sums.addLeaf(leaf, d.shards[leaf], 1)
		}
	}
	return sums
}

// sumOriginUnits returns the units of o in the cohort of layout at cohortIndex. It costs O(tickets of o).
func (d *demand) sumOriginUnits(o origin, layout *epoch.Layout, cohortIndex int) (sum int) {
	for shard, unitCount := range d.origins[o.getScope()] {
		for shard.Prefix != epoch.RootPrefix && !layout.IsSplit(shard.Parent()) {
			shard = shard.Parent()
		}
		if layout.FindCohort(shard) == cohortIndex {
			sum += unitCount
		}
	}
	return sum
}
