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

// Loads in percent of cohort_capacity. A cohort above 100 is relieved.
const (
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
			unitCount := d.topics[topics[position]]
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
			part := &partition{leaf: &leaf, unitCount: d.shards[leaf].unitCount, cohort: unassigned}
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

// balanceCohorts assigns the new leaves and relieves the cohorts that exceed their capacity.
func (p *placement) balanceCohorts(maxCohortCount int) {
	for _, part := range slices.Backward(p.listPartitions(unassigned)) {
		p.placePartition(part, maxCohortCount)
	}
	for index, plan := range p.cohorts {
		if plan.unitCount > p.capacity {
			p.relieveCohort(index, maxCohortCount)
		}
	}
}

// relieveCohort moves partitions away, smallest first, until the cohort has the target load or only its largest one.
func (p *placement) relieveCohort(index, maxCohortCount int) {
	parts := p.listPartitions(index)
	// A cohort that stays overloaded could defer the first tickets of its empty partitions.
	staysOverloaded := parts[len(parts)-1].unitCount > p.capacity
	for _, part := range parts[:len(parts)-1] {
		if (part.unitCount > 0 || staysOverloaded) && p.cohorts[index].unitCount > p.convertLoad(targetLoad) {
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

// consolidateCohorts removes cohorts that are not needed, down to minCohortCount. Their count at most
// halves, which bounds the predecessors from which a cohort must import.
func (p *placement) consolidateCohorts(minCohortCount, maxCohortCount int) {
	for range min(len(p.cohorts)-minCohortCount, len(p.cohorts)/2) {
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
	// canShrink allows merges and the removal of cohorts.
	canShrink bool
}

// planLayout returns the layout that follows current. It costs O(topics × log topics).
func (d *demand) planLayout(current epoch.Layout, limits layoutLimits) epoch.Layout {
	if limits.canShrink && len(current.Ranges) > maxRangeCount {
		current.Ranges = nil
	}
	if minCount := d.parameters.CohortCount; current.CohortCount < minCount && minCount <= limits.maxCohortCount {
		current = epoch.Layout{CohortCount: minCount, Splits: current.Splits}
	}
	p := newPlacement(d, &current, d.planSplits(&current, limits.canShrink))
	p.balanceCohorts(limits.maxCohortCount)
	if limits.canShrink {
		p.consolidateCohorts(d.parameters.CohortCount, limits.maxCohortCount)
	}
	return p.buildLayout()
}

// exceedsLayout reports whether a cohort or a leaf of header, which must be tracked, is over its limit.
func (d *demand) exceedsLayout(header *epoch.Header) bool {
	return slices.Max(d.layouts[header.Generation].unitCounts) > d.parameters.CohortCapacity || len(d.selectLeavesToSplit(&header.Layout)) > 0
}
