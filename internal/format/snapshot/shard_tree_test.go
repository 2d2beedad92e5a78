package snapshot

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// drawManifest returns a cover of prefix in which each shard splits with splitProbability.
func drawManifest(random *rand.Rand, prefix epoch.Prefix, splitProbability float64) (shards []ManifestEntry) {
	if prefix.Depth() < epoch.MaxDepth && random.Float64() < splitProbability {
		for _, child := range prefix.Children() {
			shards = append(shards, drawManifest(random, child, splitProbability)...)
		}
		return shards
	}
	if random.IntN(10) == 0 {
		return []ManifestEntry{{Prefix: prefix, Incomplete: true}}
	}
	entry := ManifestEntry{
		Prefix: prefix, Cohort: epoch.CohortID{Generation: 5000 + random.Uint64N(100), Index: random.IntN(100)}, Count: random.Uint32N(3000),
		Timestamp: 1_800_000_000_000 + random.Int64N(3000), Root: merkle.Hash{1, byte(random.Uint32())}, TagRoot: merkle.Hash{byte(random.IntN(3))},
		IsFlagged: random.IntN(2) == 0, HasGap: random.IntN(2) == 0, HasDerivedKeys: random.IntN(2) == 0,
	}
	entry.Incomplete, entry.IsGapSettled = entry.IsFlagged || entry.HasGap, entry.HasGap && random.IntN(2) == 0
	return []ManifestEntry{entry}
}

func proveManifest(shards []ManifestEntry) *IndexProof {
	return State{}.SetCompactManifest(record.TopicID{7}, shards).Prove(&Certificate{}, epoch.GetRootShard(record.TopicID{7}))
}

func transmitProof(t *testing.T, proof *IndexProof) (received *IndexProof) {
	t.Helper()
	if err := codec.Decode(codec.Encode(proof), &received); err != nil {
		t.Fatal(err)
	}
	return received
}

func TestShardTreeEqualsCountedTrie(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for trial := range 100 {
		shards, changes := drawManifest(random, epoch.RootPrefix, float64(trial)/99), merkle.Changes[int]{}
		for _, entry := range shards {
			changes.Put(&merkle.Leaf[int]{Commitment: merkle.Commitment{
				Key:    merkle.Key{byte(entry.Prefix << (8 - 2*entry.Prefix.Depth()))},
				Digest: codec.ComputeDigest("cohortnet/manifest-entry/1", entry.Prefix, entry.Root, entry.TagRoot), Weight: entry.Count,
			}})
		}
		if root, expected := buildShardTree(shards).Root(), (merkle.Tree[int]{}).Update(changes).Root(); root != expected {
			t.Fatalf("shardCount=%d: root=%x, expected %x", len(shards), root, expected)
		}
	}
}

func TestCompactSummaryKeepsItsDigestWithoutHashes(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	for trial := range 100 {
		proof := proveManifest(drawManifest(random, epoch.RootPrefix, float64(trial)/99))
		whole, pinned := transmitProof(t, proof), transmitProof(t, proof.OmitHashes())
		attached, err := pinned.AttachHashes(proof.Summary.Tree.EncodeHashes())
		if err != nil || !reflect.DeepEqual(whole.Summary, proof.Summary) || !reflect.DeepEqual(attached.Summary, proof.Summary) {
			t.Fatalf("trial=%d: the decoded summary differs, err=%v", trial, err)
		}
		if pinned.Summary.HasHashes() || pinned.Summary.commit() != proof.Summary.commit() {
			t.Fatalf("trial=%d: the pinned summary has hashes or another digest", trial)
		}
		if slices.ContainsFunc(pinned.ListEntries(), func(e ManifestEntry) bool {
			return e.IsReported() && (e.Root == merkle.Hash{} || e.TagRoot == merkle.Hash{})
		}) {
			t.Fatalf("trial=%d: an omitted hash is that of an empty tree", trial)
		}
		if length := len(codec.Encode(&pinned.Summary)); length > 90+typicalRowLength*len(proof.ListEntries()) {
			t.Fatalf("shardCount=%d: length=%d", len(proof.ListEntries()), length)
		}
	}
}

func TestEveryBitOfCompactSummaryIsCommitted(t *testing.T) {
	random, shards := rand.New(rand.NewPCG(5, 0)), []ManifestEntry{{Prefix: 4, Incomplete: true}}
	for _, prefix := range []epoch.Prefix{20, 21, 22, 92, 93, 94, 95, 6, 7} {
		shards = append(shards, drawManifest(random, prefix, 0)...)
	}
	proof := proveManifest(shards)
	for _, summary := range []Summary{proof.Summary, proof.OmitHashes().Summary} {
		encoded := codec.Encode(&summary)
		for bit := range 8 * len(encoded) {
			var decoded Summary
			encoded[bit/8] ^= 1 << (bit % 8)
			if codec.Decode(encoded, &decoded) == nil && decoded.commit() == summary.commit() {
				t.Fatalf("hasHashes=%t: bit=%d does not change the digest", summary.HasHashes(), bit)
			}
			encoded[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestLeafProofs(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	for trial := range 40 {
		proof := proveManifest(drawManifest(random, epoch.RootPrefix, float64(trial)/39))
		tree, pinned, shardCount := proof.Summary.Tree, transmitProof(t, proof.OmitHashes()).Summary.Tree, len(proof.ListEntries())
		opened := slices.Sorted(slices.Values(random.Perm(shardCount)[:1+random.IntN(min(shardCount, 6))]))
		var expected []ShardHashes
		var roots []merkle.Hash
		for _, shard := range opened {
			expected, roots = append(expected, tree.GetHashes(shard)), append(roots, tree.GetHashes(shard).Root)
			if index, found := tree.FindShard(proof.ListEntries()[shard].Prefix); !found || index != shard {
				t.Fatalf("FindShard returned index=%d, expected %d", index, shard)
			}
		}
		for _, claimed := range [][]merkle.Hash{nil, roots} {
			path := tree.ProveLeaves(opened, claimed != nil)
			if leaves, err := pinned.VerifyLeaves(opened, claimed, path); err != nil || !slices.Equal(leaves, expected) {
				t.Fatalf("trial=%d: leaves=%x, err=%v", trial, leaves, err)
			}
			corrupted := [][]byte{path[:len(path)-1], append(slices.Clone(path), 0)}
			for offset := 0; offset < len(path); offset += 1 + random.IntN(8) {
				corrupted = append(corrupted, slices.Clone(path))
				corrupted[len(corrupted)-1][offset] ^= 1 << random.IntN(8)
			}
			for index, other := range corrupted {
				if _, err := pinned.VerifyLeaves(opened, claimed, other); err == nil {
					t.Fatalf("trial=%d: corruption=%d verifies", trial, index)
				}
			}
		}
		roots[0][5] ^= 1
		if _, err := pinned.VerifyLeaves(opened, roots, tree.ProveLeaves(opened, true)); err == nil {
			t.Fatalf("trial=%d: a false root verifies", trial)
		}
		if _, err := pinned.VerifyLeaves([]int{opened[0] + 1}, nil, tree.ProveLeaves(opened[:1], false)); err == nil {
			t.Fatalf("trial=%d: the leaf of another shard verifies", trial)
		}
	}
}

func FuzzShardTable(f *testing.F) {
	random := rand.New(rand.NewPCG(4, 0))
	for _, splitProbability := range []float64{0, 0.5, 1} {
		shards := drawManifest(random, epoch.RootPrefix, splitProbability)
		f.Add(encodeShardTable(shards), buildShardTree(shards).ProveLeaves([]int{0}, false))
	}
	f.Fuzz(func(t *testing.T, table, proof []byte) {
		shards, err := decodeShardTable(table)
		if err != nil {
			return
		}
		var prefixes []epoch.Prefix
		for _, entry := range shards {
			prefixes = append(prefixes, entry.Prefix)
		}
		if !epoch.IsCover(prefixes) || !bytes.Equal(encodeShardTable(shards), table) {
			t.Fatalf("table=%x is no cover, or has another encoding", table)
		}
		tree := buildShardTree(shards)
		if _, err := tree.VerifyLeaves([]int{0}, nil, proof); err == nil && !bytes.Equal(proof, tree.ProveLeaves([]int{0}, false)) {
			t.Fatalf("proof=%x is a second encoding", proof)
		}
	})
}
