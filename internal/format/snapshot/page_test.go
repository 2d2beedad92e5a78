package snapshot_test

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
)

func TestPagesReproduceShard(t *testing.T) {
	c := newTestCohort()
	var entries []snapshot.Entry
	for index := range 900 {
		entries = append(entries, c.directory.NewEntry(index, c.unsplitTopic, int64(index), 30_000))
	}
	// The target deletes 100 records, lets 100 lapse, keeps 100 and adds 600.
	id := epoch.GetRootShard(c.unsplitTopic)
	base := snapshot.State{}.Merge(c.Scope, entries[:300], 1_000).GetShard(id)
	target := snapshot.State{}.Merge(c.Scope, entries[100:], 30_199).GetShard(id)
	fingerprints := base.ComputeFingerprints(target.Root())
	for name, computePage := range map[string]func(merkle.Key) *snapshot.DeltaPage{
		"common base":  func(start merkle.Key) *snapshot.DeltaPage { return target.ComputeDeltaPage(base, start) },
		"fingerprints": func(start merkle.Key) *snapshot.DeltaPage { return target.ComputeBucketPage(fingerprints, start) },
	} {
		var pages []*snapshot.DeltaPage
		for next := new(merkle.Key); next != nil; next = pages[len(pages)-1].Next {
			if pages = append(pages, computePage(*next)); pages[len(pages)-1].IsOversized() {
				t.Errorf("%s: page %d is oversized", name, len(pages))
			}
		}
		result, err := base.ApplyDelta(c.Parameters, base.JoinPages(pages))
		if err != nil || result.Root() != target.Root() || len(pages) < 2 {
			t.Errorf("%s: pageCount=%d, error=%v; expected several pages that lead to the target", name, len(pages), err)
		}
	}
}
