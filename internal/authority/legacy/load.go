package legacy

import (
	"fmt"
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/format/snapshot/snapshotv1"
)

// observation is a certified count of live records.
type observation struct {
	_         struct{} `cbor:",toarray"`
	Count     int
	Timestamp int64
}

// load holds the latest observations of the leaf shards and the cohorts of the latest layout.
type load struct {
	Shards  map[epoch.ShardID]observation
	Cohorts map[int]observation
}

func (d *load) changeLayout(previous, next *epoch.Layout) {
	maps.DeleteFunc(d.Shards, func(shard epoch.ShardID, _ observation) bool {
		return !next.IsLeaf(shard) || shard.Prefix == epoch.RootPrefix
	})
	if next.CohortCount != previous.CohortCount {
		clear(d.Cohorts)
	}
}

// supersedes reports whether o is worth a transaction: it is the first observation, or a later one
// that crosses threshold or differs from previous by more than an eighth.
func (o observation) supersedes(previous observation, threshold int) bool {
	difference := max(o.Count-previous.Count, previous.Count-o.Count)
	return o.Timestamp > previous.Timestamp &&
		(previous.Timestamp == 0 || 8*difference > previous.Count || (o.Count > threshold) != (previous.Count > threshold))
}

func (l *Ledger) findReportHeader(report *snapshotv1.IndexProof) *epoch.Header {
	headers := l.listRecentHeaders()
	for i := range headers {
		if headers[i].Header.Generation == report.Certificate.Checkpoint.Cohort.Generation && report.Summary.Shard.Prefix.IsValid() {
			return &headers[i].Header
		}
	}
	return nil
}

// extractObservations returns what report, which may be unverified, would add to the state.
func (l *Ledger) extractObservations(report *snapshotv1.IndexProof) load {
	changes := load{Shards: make(map[epoch.ShardID]observation), Cohorts: make(map[int]observation)}
	header := l.findReportHeader(report)
	if header == nil {
		return changes
	}
	parameters, layout, checkpoint := &l.genesis.Parameters, &l.getLatestHeader().Layout, &report.Certificate.Checkpoint
	for _, entry := range report.ListEntries() {
		shard := epoch.ShardID{Topic: report.Summary.Shard.Topic, Prefix: entry.Prefix}
		observed := observation{Count: int(entry.Count), Timestamp: entry.Timestamp}
		// An incomplete count is a lower bound: it can justify a split but not a merge.
		isRelevant := observed.Count > parameters.SplitThreshold || !entry.Incomplete && shard.Prefix != epoch.RootPrefix
		if isRelevant && shard.Prefix.IsValid() && layout.IsLeaf(shard) && observed.supersedes(l.state.Load.Shards[shard], parameters.SplitThreshold) {
			changes.Shards[shard] = observed
		}
	}
	observed := observation{Count: int(checkpoint.RecordCount), Timestamp: checkpoint.Timestamp}
	if checkpoint.IsComplete() && header.Layout.CohortCount == layout.CohortCount &&
		observed.supersedes(l.state.Load.Cohorts[checkpoint.Cohort.Index], parameters.CohortCapacity) {
		changes.Cohorts[checkpoint.Cohort.Index] = observed
	}
	return changes
}

// isInformativeReport reports whether report would change the state if it is valid. It is much
// cheaper than verifyReport.
func (l *Ledger) isInformativeReport(report *snapshotv1.IndexProof) bool {
	changes := l.extractObservations(report)
	return len(changes.Shards)+len(changes.Cohorts) > 0
}

// verifyReport checks that a cohort of one of the two latest generations certified report.
func (l *Ledger) verifyReport(report *snapshotv1.IndexProof) error {
	header, shard := l.findReportHeader(report), report.Summary.Shard
	if header == nil {
		return fmt.Errorf("%w: report of cohort=%s is not recent or has an invalid prefix", snapshot.ErrInvalid, report.Certificate.Checkpoint.Cohort)
	}
	return report.Verify(header, l.cohorts[header.Epoch][header.Layout.FindCohort(shard)], shard)
}

func (l *Ledger) applyReport(report *snapshotv1.IndexProof) {
	if l.isInformativeReport(report) && l.verifyReport(report) == nil {
		changes := l.extractObservations(report)
		maps.Copy(l.state.Load.Shards, changes.Shards)
		maps.Copy(l.state.Load.Cohorts, changes.Cohorts)
	}
}

// planSplits returns the splits of the next layout. An oversized leaf splits as many levels as its
// count needs. If canMerge is set, a subtree merges below half the threshold.
func (l *Ledger) planSplits(layout *epoch.Layout, canMerge bool) []epoch.ShardID {
	threshold := l.genesis.Parameters.SplitThreshold
	var splits []epoch.ShardID
	for _, shard := range layout.Splits {
		if !canMerge || 2*l.estimateCount(layout, shard) >= threshold {
			splits = append(splits, shard)
		}
	}
	counts := l.selectLeavesToSplit(layout)
	for _, shard := range slices.SortedFunc(maps.Keys(counts), epoch.ShardID.Compare) {
		if extended := appendSplits(splits, shard, counts[shard], threshold); len(extended) <= epoch.MaxSplitCount {
			splits = extended
		}
	}
	slices.SortFunc(splits, epoch.ShardID.Compare)
	return splits
}

// selectLeavesToSplit returns the oversized leaves with their counts. Positions are hashes, so the
// other leaves of the same depth would follow within seconds, each at the cost of a handover.
// They are therefore selected too, unless they are known to be at most half full.
func (l *Ledger) selectLeavesToSplit(layout *epoch.Layout) map[epoch.ShardID]int {
	threshold, counts := l.genesis.Parameters.SplitThreshold, make(map[epoch.ShardID]int)
	for shard, observed := range l.state.Load.Shards {
		if observed.Count <= threshold || shard.Prefix.Depth() == epoch.MaxDepth {
			continue
		}
		for _, leaf := range layout.ListLeaves(shard.Topic) {
			count := l.estimateCount(layout, leaf)
			if leaf.Prefix.Depth() == shard.Prefix.Depth() && 2*count > threshold {
				counts[leaf] = max(count, threshold+1)
			}
		}
	}
	return counts
}

func appendSplits(splits []epoch.ShardID, shard epoch.ShardID, recordCount, threshold int) []epoch.ShardID {
	if recordCount <= threshold || shard.Prefix.Depth() == epoch.MaxDepth {
		return splits
	}
	splits = append(splits, shard)
	children := shard.Prefix.Children()
	for _, child := range children {
		splits = appendSplits(splits, epoch.ShardID{Topic: shard.Topic, Prefix: child}, recordCount/len(children), threshold)
	}
	return splits
}

// estimateCount returns the observed records under shard. A leaf without an observation counts
// as full, which prevents a merge.
func (l *Ledger) estimateCount(layout *epoch.Layout, shard epoch.ShardID) (recordCount int) {
	if layout.IsSplit(shard) {
		for _, child := range shard.Prefix.Children() {
			recordCount += l.estimateCount(layout, epoch.ShardID{Topic: shard.Topic, Prefix: child})
		}
		return recordCount
	}
	if observed, ok := l.state.Load.Shards[shard]; ok {
		return observed.Count
	}
	return l.genesis.Parameters.SplitThreshold
}

// planCohortCount keeps the mean records per cohort between half of the capacity and all of it. Outside
// that range it aims at four fifths. Cohorts add capacity only while their seats fall on distinct peers.
// The count at most halves, which bounds the predecessors from which a cohort must import.
func (l *Ledger) planCohortCount(latest *epoch.Header) int {
	parameters, cohortCount := &l.genesis.Parameters, latest.Layout.CohortCount
	recordCount := 0
	for _, observed := range l.state.Load.Cohorts {
		recordCount += observed.Count
	}
	targetLoad := parameters.CohortCapacity * 4 / 5
	targetCount := (recordCount + targetLoad - 1) / targetLoad
	minCount, maxCount := max(cohortCount/2, parameters.CohortCount), min(l.reachableCount/parameters.CohortSize, epoch.MaxCohortCount)
	switch capacity := cohortCount * parameters.CohortCapacity; {
	case cohortCount*parameters.CohortSize > 2*l.reachableCount:
		return minCount
	case recordCount > capacity:
		return max(cohortCount, min(targetCount, maxCount))
	case 2*recordCount < capacity:
		return max(targetCount, minCount)
	default:
		return cohortCount
	}
}
