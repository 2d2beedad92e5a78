package merkle_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/merkle"
)

// BenchmarkColdShard uses the shards of a topic of 30,000 providers, so many that they exceed the processor's caches.
// An update holds one slot's renewals, and a proof one shard's share of a sample of 50.
func BenchmarkColdShard(b *testing.B) {
	const treeCount, leafCount, changeCount, rankCount = 1_024, 1_875, 19, 3
	type value [8]*byte // as large as a record's entry
	source := rand.NewChaCha8([32]byte{})
	random, keys := rand.New(source), make([]merkle.Key, leafCount)
	for index := range keys {
		_, _ = source.Read(keys[index][:])
	}
	trees := make([]merkle.Tree[value], treeCount)
	updateTree := func(tree *merkle.Tree[value], keys []merkle.Key) {
		changes := make(merkle.Changes[value], len(keys))
		for _, key := range keys {
			changes.Put(&merkle.Leaf[value]{Commitment: merkle.Commitment{Key: key, Weight: 1}})
		}
		*tree = tree.Update(changes)
	}
	updateRandomTree := func() {
		updateTree(&trees[random.IntN(treeCount)], keys[random.IntN(leafCount-changeCount):][:changeCount])
	}
	for index := range trees {
		updateTree(&trees[index], keys)
	}
	for range treeCount * leafCount / changeCount { // scatters the nodes over the heap
		updateRandomTree()
	}
	b.Run("Update", func(b *testing.B) {
		for b.Loop() {
			updateRandomTree()
		}
	})
	for name, prefetchCount := range map[string]int{"GetAndUpdate": 0, "PrefetchGetAndUpdate": changeCount} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				tree, renewed := &trees[random.IntN(treeCount)], keys[random.IntN(leafCount-changeCount):][:changeCount]
				tree.Prefetch(prefetchCount, func(index int) merkle.Key { return renewed[index] })
				for _, key := range renewed {
					if tree.Get(key) == nil {
						b.Fatalf("key=%x is missing", key)
					}
				}
				updateTree(tree, renewed)
			}
		})
	}
	b.Run("All", func(b *testing.B) {
		for b.Loop() {
			for leaf := range trees[random.IntN(treeCount)].All() {
				if leaf.Digest != (merkle.Hash{}) {
					b.Fatalf("key=%x has a digest", leaf.Key)
				}
			}
		}
	})
	bases := slices.Clone(trees)
	for index := range trees {
		updateTree(&trees[index], keys[random.IntN(leafCount-changeCount):][:changeCount])
	}
	b.Run("Diff", func(b *testing.B) {
		for b.Loop() {
			index, count := random.IntN(treeCount), 0
			for range trees[index].DiffValues(bases[index]) {
				count++
			}
			if count != changeCount {
				b.Fatalf("count=%d, expected %d", count, changeCount)
			}
		}
	})
	b.Run("ProveRanks", func(b *testing.B) {
		var ranks [rankCount]uint32
		for b.Loop() {
			for index := range ranks {
				ranks[index] = uint32(index*leafCount/rankCount + random.IntN(leafCount/rankCount))
			}
			if _, _, err := trees[random.IntN(treeCount)].ProveRanks(ranks[:]); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("CollectGarbage", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
	})
	runtime.KeepAlive(trees)
}
