package manifest

import (
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// listReportsBelow returns the reports of shard and of its descendants.
func listReportsBelow(shard epoch.ShardID, reports []snapshot.IndexProof) (below []snapshot.IndexProof) {
	for i := range reports {
		if reported := reports[i].Summary.Shard; reported.Topic == shard.Topic && reported.Prefix >= shard.Prefix && reported.Prefix.Overlaps(shard.Prefix) {
			below = append(below, reports[i])
		}
	}
	return below
}

func findReport(shard epoch.ShardID, reports []snapshot.IndexProof) int {
	return slices.IndexFunc(reports, func(report snapshot.IndexProof) bool { return report.Summary.Shard == shard })
}

// selectCover returns the best prefix-free subset of reports for shard. Around a split or a merge,
// reports of two layouts overlap, and either is a correct snapshot of its positions.
func selectCover(shard epoch.ShardID, reports []snapshot.IndexProof, now, defaultLease int64) (parts []snapshot.IndexProof) {
	reports = listReportsBelow(shard, reports)
	if len(reports) <= 1 {
		return reports
	}
	for _, child := range shard.Prefix.Children() {
		parts = append(parts, selectCover(epoch.ShardID{Topic: shard.Topic, Prefix: child}, reports, now, defaultLease)...)
	}
	index := findReport(shard, reports)
	if index >= 0 && snapshot.CompareEntries(concatEntries(parts), reports[index].ListEntries(), now, defaultLease) <= 0 {
		return reports[index : index+1]
	}
	return parts
}

func concatEntries(reports []snapshot.IndexProof) (entries []snapshot.ManifestEntry) {
	for i := range reports {
		entries = append(entries, reports[i].ListEntries()...)
	}
	return entries
}

// listEntries returns the manifest entries for the positions of shard. Positions without a report
// get an incomplete entry.
func listEntries(shard epoch.ShardID, reports []snapshot.IndexProof) (entries []snapshot.ManifestEntry, _ error) {
	switch reports = listReportsBelow(shard, reports); {
	case len(reports) == 0:
		return []snapshot.ManifestEntry{{Prefix: shard.Prefix, Incomplete: true}}, nil
	case findReport(shard, reports) < 0:
	case len(reports) == 1:
		return reports[0].ListEntries(), nil
	default:
		return nil, fmt.Errorf("%w: reports overlap at shard=%s", snapshot.ErrInvalid, shard)
	}
	for _, child := range shard.Prefix.Children() {
		childEntries, err := listEntries(epoch.ShardID{Topic: shard.Topic, Prefix: child}, reports)
		if err != nil {
			return nil, err
		}
		entries = append(entries, childEntries...)
	}
	return entries, nil
}

// buildIndex returns the index that holds the manifest of each topic. Every report must have a valid prefix.
func (p *reportPool) buildIndex(reports []snapshot.IndexProof) (index snapshot.State, _ error) {
	for _, topic := range p.topics {
		entries, err := listEntries(epoch.GetRootShard(topic), reports)
		if err != nil {
			return snapshot.State{}, err
		}
		if p.header.HasVersion4() {
			index = index.SetCompactManifest(topic, entries)
		} else {
			index = index.SetManifest(topic, entries)
		}
	}
	return index, nil
}

func getManifest(index snapshot.State, topic record.TopicID) []snapshot.ManifestEntry {
	return index.GetSummary(epoch.GetRootShard(topic)).Manifest
}
