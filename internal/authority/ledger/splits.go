package ledger

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

// planSplits returns the splits that follow layout. An oversized leaf splits by as many levels as it
// needs. If canMerge is set, a split shard that is at most half full merges.
func (d *demand) planSplits(layout *epoch.Layout, canMerge bool) []epoch.ShardID {
	var splits []epoch.ShardID
	for _, shard := range layout.Splits {
		if !canMerge || d.shards[shard].isOverHalfFull(&d.parameters) {
			splits = append(splits, shard)
		}
	}
	for {
		added := d.selectLeavesToSplit(&epoch.Layout{Splits: splits})
		added = added[:min(len(added), epoch.MaxSplitCount-len(splits))]
		if len(added) == 0 {
			return splits
		}
		splits = append(splits, added...)
		slices.SortFunc(splits, epoch.ShardID.Compare)
	}
}

// selectLeavesToSplit returns the oversized leaves in order. Positions are hashes, so a topic's other
// leaves of the same depth would follow within seconds, each at the cost of a handover. They are
// therefore selected too, unless they are at most half full.
func (d *demand) selectLeavesToSplit(layout *epoch.Layout) (selected []epoch.ShardID) {
	for topic := range d.oversizedTopics {
		leaves := layout.ListLeaves(topic)
		var hasOversizedLeaf [epoch.MaxDepth + 1]bool
		for _, leaf := range leaves {
			if d.shards[leaf].isOversized(&d.parameters) {
				hasOversizedLeaf[leaf.Prefix.Depth()] = true
			}
		}
		for _, leaf := range leaves {
			if depth := leaf.Prefix.Depth(); depth < epoch.MaxDepth && hasOversizedLeaf[depth] && d.shards[leaf].isOverHalfFull(&d.parameters) {
				selected = append(selected, leaf)
			}
		}
	}
	slices.SortFunc(selected, epoch.ShardID.Compare)
	return selected
}
