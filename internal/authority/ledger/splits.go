package ledger

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// fillLevel bounds a shard's load in percent of cohort_capacity, and its providers in percent of its split threshold.
type fillLevel struct{ load, providers int }

func (l fillLevel) isExceededBy(sum shardDemand, population int, parameters *epoch.Parameters) bool {
	return 100*sum.getLoad() > l.load*parameters.CohortCapacity || 100*sum.providerCount > l.providers*parameters.GetSplitThreshold(population)
}

// IsSplitImminent reports whether the leaf at prefix, with providerCount of its topic's population, splits
// without waiting for a rotation.
func IsSplitImminent(parameters *epoch.Parameters, prefix epoch.Prefix, providerCount, population int) bool {
	return prefix.Depth() < epoch.MaxDepth && getUrgentLevel(prefix).isExceededBy(shardDemand{providerCount: providerCount}, population, parameters)
}

// getUrgentLevel returns the level above which the leaf at prefix splits at once.
func getUrgentLevel(prefix epoch.Prefix) fillLevel {
	if prefix == epoch.RootPrefix { // its split also starts the topic's replicas
		return fillLevel{load: 100, providers: 100}
	}
	return fillLevel{load: 100, providers: 115}
}

// getScheduledLevel returns the level above which a leaf splits when its cohort rotates. Slow growth
// therefore never reaches the urgent level.
func getScheduledLevel() fillLevel { return fillLevel{load: scheduledReliefLoad, providers: 100} }

// getReliefLevel returns the level above which a leaf of an overloaded cohort splits. Moving the
// cohort's other shards instead would postpone the split by seconds, at the cost of a second handover.
func getReliefLevel() fillLevel { return fillLevel{load: scheduledReliefLoad, providers: targetLoad} }

// getSiblingLevel returns the level above which a leaf splits together with an urgent one of its topic and
// depth. Positions are hashes, so it would follow within seconds, at the cost of further handovers.
func getSiblingLevel() fillLevel { return fillLevel{load: targetLoad, providers: targetLoad} }

// getMergeLevel returns the level up to which a split shard merges.
func getMergeLevel() fillLevel { return fillLevel{load: 50, providers: 50} }

func (d *demand) exceedsLevel(shard epoch.ShardID, level fillLevel) bool {
	return level.isExceededBy(d.shards[shard], d.shards[epoch.GetRootShard(shard.Topic)].providerCount, &d.parameters)
}

// listSplittableLeaves returns, in order, the leaves of the large topics that are above epoch.MaxDepth.
func (d *demand) listSplittableLeaves(layout *epoch.Layout) (leaves []epoch.ShardID) {
	for topic := range d.largeTopics {
		leaves = append(leaves, layout.ListLeaves(topic)...)
	}
	slices.SortFunc(leaves, epoch.ShardID.Compare)
	return slices.DeleteFunc(leaves, func(leaf epoch.ShardID) bool { return leaf.Prefix.Depth() == epoch.MaxDepth })
}

func (d *demand) isUrgentLeaf(leaf epoch.ShardID) bool {
	return d.exceedsLevel(leaf, getUrgentLevel(leaf.Prefix))
}

// splitPlanner decides the splits that follow current.
type splitPlanner struct {
	*demand
	current *epoch.Layout
	// The indexes are those of current's cohorts.
	rotatingIndexes, overloadedIndexes []int
}

// addSplits splits each selected leaf by as many levels as it needs.
func (p splitPlanner) addSplits(splits []epoch.ShardID) []epoch.ShardID {
	for {
		added := p.selectLeavesToSplit(&epoch.Layout{Splits: splits})
		added = added[:min(len(added), epoch.MaxSplitCount-len(splits))]
		if len(added) == 0 {
			return splits
		}
		splits = slices.Concat(splits, added)
		slices.SortFunc(splits, epoch.ShardID.Compare)
	}
}

func (p splitPlanner) selectLeavesToSplit(layout *epoch.Layout) (selected []epoch.ShardID) {
	type tier struct {
		topic record.TopicID
		depth int
	}
	leaves, hasUrgentLeaf := p.listSplittableLeaves(layout), make(map[tier]bool)
	for _, leaf := range leaves {
		if p.isUrgentLeaf(leaf) {
			hasUrgentLeaf[tier{leaf.Topic, leaf.Prefix.Depth()}] = true
		}
	}
	for _, leaf := range leaves {
		if p.isSplitDue(leaf) || hasUrgentLeaf[tier{leaf.Topic, leaf.Prefix.Depth()}] && p.exceedsLevel(leaf, getSiblingLevel()) {
			selected = append(selected, leaf)
		}
	}
	return selected
}

// isSplitDue reports whether leaf is large and its cohort hands over in any case.
func (p splitPlanner) isSplitDue(leaf epoch.ShardID) bool {
	switch owner := p.current.FindCohort(leaf); {
	case !p.current.IsLeaf(leaf):
		return p.exceedsLevel(leaf, getScheduledLevel())
	case slices.Contains(p.overloadedIndexes, owner):
		return p.exceedsLevel(leaf, getReliefLevel())
	default:
		return slices.Contains(p.rotatingIndexes, owner) && p.exceedsLevel(leaf, getScheduledLevel())
	}
}

// listRemainingSplits omits the splits of layout that merge. A merge changes the owners of all its leaves,
// so it waits until rotatingIndexes has the owner of the first one.
func (d *demand) listRemainingSplits(layout *epoch.Layout, rotatingIndexes []int) (splits []epoch.ShardID) {
	for _, shard := range layout.Splits {
		firstLeaf := shard
		for layout.IsSplit(firstLeaf) {
			firstLeaf = firstLeaf.Children()[0]
		}
		isMerged := slices.Contains(rotatingIndexes, layout.FindCohort(firstLeaf)) && !d.exceedsLevel(shard, getMergeLevel())
		if remaining := (epoch.Layout{Splits: splits}); !isMerged && remaining.IsLeaf(shard) {
			splits = append(splits, shard)
		}
	}
	return splits
}
