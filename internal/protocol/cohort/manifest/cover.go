package manifest

import (
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// reportTree holds the shards that have a report, and their ancestors.
type reportTree map[epoch.ShardID]reportNode

type reportNode struct {
	report         *snapshot.IndexProof // can be nil
	hasDescendants bool
}

// addReport adds report, which must have a valid prefix, and reports whether its shard had none.
func (t reportTree) addReport(report *snapshot.IndexProof) (isNew bool) {
	shard := report.Summary.Shard
	held := t[shard]
	t[shard] = reportNode{report, held.hasDescendants}
	for shard.Prefix != epoch.RootPrefix && !t[shard.Parent()].hasDescendants {
		shard = shard.Parent()
		t[shard] = reportNode{t[shard].report, true}
	}
	return held.report == nil
}

// appendCover appends the best prefix-free subset of the reports for shard, in position order. Around a split
// or a merge, reports of two layouts overlap, and either is a correct snapshot of its positions.
func (t reportTree) appendCover(cover []snapshot.IndexProof, shard epoch.ShardID, now, defaultLease int64) []snapshot.IndexProof {
	node, start := t[shard], len(cover)
	if node.hasDescendants {
		for _, child := range shard.Children() {
			cover = t.appendCover(cover, child, now, defaultLease)
		}
	}
	if node.report == nil || node.hasDescendants && snapshot.CompareEntries(concatEntries(cover[start:]), node.report.ListEntries(), now, defaultLease) > 0 {
		return cover
	}
	return append(cover[:start], *node.report)
}

func concatEntries(reports []snapshot.IndexProof) (entries []snapshot.ManifestEntry) {
	for i := range reports {
		entries = append(entries, reports[i].ListEntries()...)
	}
	return entries
}

// appendEntries appends the manifest entries for the positions of shard. Positions without a report
// get an incomplete entry.
func (t reportTree) appendEntries(entries []snapshot.ManifestEntry, shard epoch.ShardID) (_ []snapshot.ManifestEntry, err error) {
	switch node := t[shard]; {
	case node.report != nil && node.hasDescendants:
		return nil, fmt.Errorf("%w: reports overlap at shard=%s", snapshot.ErrInvalid, shard)
	case node.report != nil:
		return append(entries, node.report.ListEntries()...), nil
	case !node.hasDescendants:
		return append(entries, snapshot.ManifestEntry{Prefix: shard.Prefix, Incomplete: true}), nil
	}
	for _, child := range shard.Children() {
		if entries, err = t.appendEntries(entries, child); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// listManifests returns the manifest of each of topics. Every report must have a valid prefix.
func listManifests(topics []record.TopicID, reports []snapshot.IndexProof) (manifests [][]snapshot.ManifestEntry, _ error) {
	tree := make(reportTree, 2*len(reports))
	for i := range reports {
		if !tree.addReport(&reports[i]) {
			return nil, fmt.Errorf("%w: shard=%s has two reports", snapshot.ErrInvalid, reports[i].Summary.Shard)
		}
	}
	for _, topic := range topics {
		entries, err := tree.appendEntries(make([]snapshot.ManifestEntry, 0, len(reports)/len(topics)), epoch.GetRootShard(topic))
		if err != nil {
			return nil, err
		}
		manifests = append(manifests, entries)
	}
	return manifests, nil
}

// buildIndex returns the index that holds the result of listManifests.
func (p *reportPool) buildIndex(reports []snapshot.IndexProof) (index snapshot.State, _ error) {
	manifests, err := listManifests(p.topics, reports)
	for i, entries := range manifests {
		index = index.SetManifestUnder(p.header, p.topics[i], entries)
	}
	return index, err
}

func getManifest(index snapshot.State, topic record.TopicID) []snapshot.ManifestEntry {
	return index.GetSummary(epoch.GetRootShard(topic)).Manifest
}
