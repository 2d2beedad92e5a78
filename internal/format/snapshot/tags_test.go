package snapshot_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

func newTagScope() snapshot.Scope {
	directory := fixture.NewDirectory()
	return snapshot.Scope{Parameters: new(epoch.DefaultParameters()), Header: directory.AddGeneration(0, 1<<40, nil, fixture.NewPeers(1))}
}

func signTagged(t testing.TB, index int, issuedAt int64, tags []string) snapshot.Entry {
	t.Helper()
	signed, err := record.Sign(fixture.DeriveKey("provider", index), record.Content{IssuedAt: issuedAt, ExpiresAt: issuedAt + 30_000, Tags: tags})
	if err != nil {
		t.Fatal(err)
	}
	return snapshot.Entry{Record: signed}
}

func TestTagRootFollowsWritesAndExpiries(t *testing.T) {
	scope, id, random := newTagScope(), epoch.GetRootShard(record.TopicID{}), rand.New(rand.NewPCG(1, 1))
	var state snapshot.State
	for now := int64(1); now < 2_000_000; now += 2_000 {
		tags := [][]string{nil, nil, nil, nil, nil, {"gpu"}, {"eu", "gpu"}}[random.IntN(7)]
		state = state.Merge(scope, []snapshot.Entry{signTagged(t, random.IntN(12), now, tags)}, now).Advance(scope.Parameters, now)
		if actual, expected := state.GetSummary(id).TagRoot, state.GetShard(id).BuildTagIndex().Root(); actual != expected {
			t.Fatalf("timestamp=%d: tagRoot=%x, expected %x", now, actual, expected)
		}
	}
}

func BenchmarkBuildTagIndex(b *testing.B) {
	const recordCount = 2048
	for _, shape := range []struct{ tagCount, distinctCount int }{{2, 20}, {record.MaxTagCount, recordCount * record.MaxTagCount}} {
		scope, entries := newTagScope(), make([]snapshot.Entry, recordCount)
		for index := range entries {
			tags := make([]string, shape.tagCount)
			for i := range tags {
				tags[i] = fmt.Sprint((index*shape.tagCount + i) % shape.distinctCount)
			}
			entries[index] = signTagged(b, index, 1, tags)
		}
		shard := snapshot.State{}.Merge(scope, entries, 1).GetShard(epoch.GetRootShard(record.TopicID{}))
		b.Run(fmt.Sprintf("distinct=%d", shape.distinctCount), func(b *testing.B) {
			for b.Loop() {
				shard.BuildTagIndex()
			}
		})
	}
}
