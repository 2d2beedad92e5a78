package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"reflect"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// Loads in percent of cohort_capacity. A cohort above 100 is relieved at once.
const (
	// scheduledReliefLoad is the load above which a cohort is relieved when it rotates.
	scheduledReliefLoad = 90
	// targetLoad is the load to which cohorts are relieved and filled.
	targetLoad = 75
	// consolidationLoad is the highest load that removing a cohort may cause. Its distance from 100 is the hysteresis.
	consolidationLoad = 60
	// forcedConsolidationLoad replaces consolidationLoad while the roster is too small for the cohorts.
	forcedConsolidationLoad = 150
	// negligibleLoad is not worth a handover.
	negligibleLoad = 12
	// partitionLoad is the most that a partition with more than one topic weighs.
	partitionLoad = 25
)

// maxRangeCount is the number of topic ranges above which an epoch starts from equal ranges again.
const maxRangeCount = 4 * epoch.MaxCohortCount

const unassigned = -1

// partition is the smallest part of a layout that moves between cohorts: a leaf of a split topic, or
// the root shards of a range of topics.
type partition struct {
	leaf       *epoch.ShardID // nil for a range
	rangeStart []byte
	unitCount  int
	cohort     int
}

// cohortPlan is what a placement has assigned to one cohort.
type cohortPlan struct {
	unitCount  int
	leafCounts map[record.TopicID]int
	// isChanged is set once the cohort needs a handover, after which further changes cost nothing.
	isChanged bool
}

// placement assigns partitions to cohorts. It starts from the current layout and moves few of them,
// because every cohort whose shards change must hand over.
type placement struct {
	capacity int
	splits   []epoch.ShardID
	// partitions holds the ranges in ascending order, then the leaves.
	partitions []*partition
	cohorts    []*cohortPlan
}

// newPlacement divides the topics by splits. Partitions that current has keep their cohorts.
func newPlacement(d *demand, current *epoch.Layout, splits []epoch.ShardID) *placement {
	p := &placement{capacity: d.parameters.CohortCapacity, splits: splits}
	for range current.CohortCount {
		p.addCohort()
	}
	next := &epoch.Layout{Splits: splits}
	p.addRanges(d, current, next)
	p.addLeaves(d, current, next)
	for _, part := range p.partitions {
		p.countPartition(part, 1)
	}
	for _, topic := range slices.Concat(current.ListSplitTopics(), next.ListSplitTopics()) {
		for _, leaf := range slices.DeleteFunc(current.ListLeaves(topic), next.IsLeaf) {
			p.cohorts[current.FindCohort(leaf)].isChanged = true
		}
	}
	return p
}

func (p *placement) convertLoad(percentage int) (unitCount int) { return p.capacity * percentage / 100 }

func (p *placement) addCohort() (index int) {
	p.cohorts = append(p.cohorts, &cohortPlan{leafCounts: make(map[record.TopicID]int)})
	return len(p.cohorts) - 1
}

func (p *placement) addRanges(d *demand, current, next *epoch.Layout) {
	topics := slices.SortedFunc(maps.Keys(d.topics), func(a, b record.TopicID) int { return bytes.Compare(a[:], b[:]) })
	topics = slices.DeleteFunc(topics, func(topic record.TopicID) bool { return next.IsSplit(epoch.GetRootShard(topic)) })
	ranges, position := current.ListRanges(), 0
	for i, topicRange := range ranges {
		part := &partition{rangeStart: topicRange.Start, cohort: int(topicRange.Cohort)}
		p.partitions = append(p.partitions, part)
		for ; position < len(topics) && (i+1 == len(ranges) || ranges[i+1].StartsAfter(topics[position])); position++ {
			unitCount := d.shards[epoch.GetRootShard(topics[position])].getLoad()
			if part.unitCount > 0 && part.unitCount+unitCount > p.convertLoad(partitionLoad) {
				part = &partition{rangeStart: findSeparator(topics[position-1], topics[position]), cohort: part.cohort}
				p.partitions = append(p.partitions, part)
			}
			part.unitCount += unitCount
		}
	}
}

// findSeparator returns the shortest prefix of higher that is above lower.
func findSeparator(lower, higher record.TopicID) []byte {
	length := 1
	for lower[length-1] == higher[length-1] {
		length++
	}
	return higher[:length]
}

func (p *placement) addLeaves(d *demand, current, next *epoch.Layout) {
	for _, topic := range next.ListSplitTopics() {
		for _, leaf := range next.ListLeaves(topic) {
			part := &partition{leaf: &leaf, unitCount: d.shards[leaf].getLoad(), cohort: unassigned}
			if current.IsLeaf(leaf) {
				part.cohort = current.FindCohort(leaf)
			}
			p.partitions = append(p.partitions, part)
		}
	}
}

func (p *placement) countPartition(part *partition, delta int) {
	if part.cohort == unassigned {
		return
	}
	plan := p.cohorts[part.cohort]
	plan.unitCount += delta * part.unitCount
	if part.leaf != nil {
		plan.leafCounts[part.leaf.Topic] += delta
	}
}

func (p *placement) movePartition(part *partition, destination int) {
	if part.cohort != unassigned {
		p.cohorts[part.cohort].isChanged = true
	}
	p.countPartition(part, -1)
	part.cohort = destination
	p.countPartition(part, 1)
	p.cohorts[destination].isChanged = true
}

// listPartitions returns the partitions of cohort, which may be unassigned, by ascending units.
func (p *placement) listPartitions(cohort int) (parts []*partition) {
	for _, part := range p.partitions {
		if part.cohort == cohort {
			parts = append(parts, part)
		}
	}
	slices.SortStableFunc(parts, func(a, b *partition) int { return cmp.Compare(a.unitCount, b.unitCount) })
	return parts
}

// compareDestinations prefers the cohort with fewer leaves of part's topic, since those grow
// together; then one that hands over anyway; then the one with fewer units.
func compareDestinations(part *partition, a, b *cohortPlan) int {
	if part.leaf != nil && a.leafCounts[part.leaf.Topic] != b.leafCounts[part.leaf.Topic] {
		return cmp.Compare(a.leafCounts[part.leaf.Topic], b.leafCounts[part.leaf.Topic])
	}
	if a.isChanged == b.isChanged {
		return cmp.Compare(a.unitCount, b.unitCount)
	}
	if a.isChanged {
		return -1
	}
	return 1
}

// findDestination returns the best other cohort that has at most maxUnitCount units with part, or unassigned.
func (p *placement) findDestination(part *partition, maxUnitCount int) int {
	best := unassigned
	for index, plan := range p.cohorts {
		if index == part.cohort || plan.unitCount+part.unitCount > maxUnitCount {
			continue
		}
		if best == unassigned || compareDestinations(part, plan, p.cohorts[best]) < 0 {
			best = index
		}
	}
	return best
}

func (p *placement) findEmptiestCohort() int {
	emptiest := slices.MinFunc(p.cohorts, func(a, b *cohortPlan) int { return cmp.Compare(a.unitCount, b.unitCount) })
	return slices.Index(p.cohorts, emptiest)
}

// placePartition moves part to a cohort with room, else to a new one, else to the emptiest one. In
// the last case an assigned partition stays unless the move is a clear improvement.
func (p *placement) placePartition(part *partition, maxCohortCount int) {
	margin := p.convertLoad(negligibleLoad)
	// A partition above the target load fits a cohort that is nearly empty.
	limit := max(p.convertLoad(targetLoad), min(part.unitCount+margin, p.capacity), part.unitCount)
	destination := p.findDestination(part, limit)
	if destination == unassigned && len(p.cohorts) < maxCohortCount {
		destination = p.addCohort()
	}
	if destination == unassigned {
		destination = p.findEmptiestCohort()
		if part.cohort != unassigned && p.cohorts[destination].unitCount+part.unitCount+margin >= p.cohorts[part.cohort].unitCount {
			return
		}
	}
	p.movePartition(part, destination)
}

// balanceCohorts assigns the new leaves, and relieves the cohorts at relievedIndexes that exceed scheduledReliefLoad.
func (p *placement) balanceCohorts(relievedIndexes []int, maxCohortCount int) {
	for _, part := range slices.Backward(p.listPartitions(unassigned)) {
		p.placePartition(part, maxCohortCount)
	}
	for index, plan := range p.cohorts {
		if plan.unitCount > p.capacity || plan.unitCount > p.convertLoad(scheduledReliefLoad) && slices.Contains(relievedIndexes, index) {
			p.relieveCohort(index, maxCohortCount)
		}
	}
}

// relieveCohort moves partitions away until the cohort has the target load or only its largest one.
// Small partitions fit the existing cohorts, so it selects the smallest ones that suffice. Each
// destination hands over, so it starts with the largest of those.
func (p *placement) relieveCohort(index, maxCohortCount int) {
	plan, parts, target := p.cohorts[index], p.listPartitions(index), p.convertLoad(targetLoad)
	largest, movable := parts[len(parts)-1], parts[:len(parts)-1]
	selectedCount := 0
	for excess := plan.unitCount - target; excess > 0 && selectedCount < len(movable); selectedCount++ {
		excess -= movable[selectedCount].unitCount
	}
	slices.Reverse(movable[:selectedCount])
	for _, part := range movable {
		// A cohort that stays overloaded could defer the first tickets of its empty partitions.
		if (part.unitCount > 0 || largest.unitCount > p.capacity) && plan.unitCount > target {
			p.placePartition(part, maxCohortCount)
		}
	}
}

// removeLastCohort moves the partitions of the last cohort to the others. If that would load one of
// them above maxLoad percent, it restores the assignment and returns false.
func (p *placement) removeLastCohort(maxLoad int) bool {
	last := len(p.cohorts) - 1
	parts := p.listPartitions(last)
	for i, part := range slices.Backward(parts) {
		destination := p.findDestination(part, max(p.convertLoad(maxLoad), part.unitCount))
		if destination == unassigned {
			for _, moved := range parts[i+1:] {
				p.movePartition(moved, last)
			}
			return false
		}
		p.movePartition(part, destination)
	}
	p.cohorts = p.cohorts[:last]
	return true
}

// consolidateCohorts removes up to maxRemovedCount cohorts that are not needed. Their count at most
// halves, which bounds the predecessors from which a cohort must import.
func (p *placement) consolidateCohorts(maxRemovedCount, maxCohortCount int) {
	for range min(maxRemovedCount, len(p.cohorts)/2) {
		maxLoad := consolidationLoad
		if len(p.cohorts) > maxCohortCount {
			maxLoad = forcedConsolidationLoad
		}
		if !p.removeLastCohort(maxLoad) {
			return
		}
	}
}

func (p *placement) buildLayout() epoch.Layout {
	layout := epoch.Layout{CohortCount: len(p.cohorts), Splits: p.splits, ChildOwners: make([][4]uint8, len(p.splits))}
	var ranges []epoch.TopicRange
	for _, part := range p.partitions {
		if part.leaf == nil {
			ranges = append(ranges, epoch.TopicRange{Start: part.rangeStart, Cohort: uint8(part.cohort)})
		} else {
			index, _ := slices.BinarySearchFunc(p.splits, part.leaf.Parent(), epoch.ShardID.Compare)
			layout.ChildOwners[index][part.leaf.Prefix%4] = uint8(part.cohort)
		}
	}
	ranges = slices.CompactFunc(ranges, func(a, b epoch.TopicRange) bool { return a.Cohort == b.Cohort })
	if !reflect.DeepEqual(ranges, layout.ListRanges()) {
		layout.Ranges = ranges
	}
	return layout
}

// layoutLimits says what a new layout may change.
type layoutLimits struct {
	maxCohortCount int
	// rotatingIndexes holds the cohorts that hand over anyway. Changes that can wait are limited to them.
	rotatingIndexes []int
	// canShrink allows merges and the removal of cohorts.
	canShrink bool
}

// planLayout returns the layout that follows current. It costs O(topics × log topics).
func (d *demand) planLayout(current epoch.Layout, limits layoutLimits) epoch.Layout {
	minCohortCount := d.parameters.CohortCount
	if limits.canShrink && slices.Contains(limits.rotatingIndexes, 0) && len(current.Ranges) > maxRangeCount {
		current.Ranges = nil
	}
	if current.CohortCount < minCohortCount && minCohortCount <= limits.maxCohortCount {
		current = epoch.Layout{CohortCount: minCohortCount, Splits: current.Splits}
	}
	splits := current.Splits
	if limits.canShrink {
		splits = d.listRemainingSplits(&current, limits.rotatingIndexes)
	}
	overloadedIndexes := d.listOverloadedCohorts(d.sumCohorts(current))
	planner := splitPlanner{demand: d, current: &current, rotatingIndexes: limits.rotatingIndexes, overloadedIndexes: overloadedIndexes}
	p := newPlacement(d, &current, planner.addSplits(splits))
	for _, index := range limits.rotatingIndexes {
		p.cohorts[index].isChanged = true
	}
	p.balanceCohorts(slices.Concat(limits.rotatingIndexes, overloadedIndexes), limits.maxCohortCount)
	if limits.canShrink {
		p.consolidateCohorts(min(len(p.cohorts)-minCohortCount, len(limits.rotatingIndexes)), limits.maxCohortCount)
	}
	return p.buildLayout()
}

// listOverloadedCohorts returns the cohorts that exceed their capacity or own an urgent leaf. It can repeat an index.
func (d *demand) listOverloadedCohorts(sums *layoutDemand) (indexes []int) {
	for index, load := range sums.loads {
		if load > d.parameters.CohortCapacity {
			indexes = append(indexes, index)
		}
	}
	for _, leaf := range d.listSplittableLeaves(&sums.layout) {
		if d.isUrgentLeaf(leaf) {
			indexes = append(indexes, sums.layout.FindCohort(leaf))
		}
	}
	return indexes
}

// exceedsLayout reports whether header, which must be tracked, has an overloaded cohort.
func (d *demand) exceedsLayout(header *epoch.Header) bool {
	return len(d.listOverloadedCohorts(d.layouts[header.Generation])) > 0
}
