package snapshot

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// ShardTree is the counted trie over the hashes of a manifest's shards. A leaf has the left-aligned prefix as its key,
// the live count as its weight, and the digest H("cohortnet/manifest-entry/1", prefix, root, tag root).
//
// The shard table determines the tree's shape and weights, so a proof has only hashes. It lists, in position order,
// each opened leaf and the hash of each largest subtree without one:
//
//	opened leaf = byte with leafHasRoot and leafHasTagRoot, and those hashes. An omitted one is zero.
//
// A seeker holds only the root. The type is immutable.
type ShardTree struct {
	root   merkle.Hash
	shards []ManifestEntry
	// nodes holds all hashes in preorder, or is nil if they are omitted.
	nodes []merkle.Hash
}

const (
	leafHasRoot = 1 << iota
	leafHasTagRoot
)

// maxLeafLength is the size of an opened leaf with both hashes, in bytes.
const maxLeafLength = 1 + 2*sha256.Size

// ShardHashes is the content of one leaf of a ShardTree.
type ShardHashes struct{ Root, TagRoot merkle.Hash }

// treeSpan is the subtree of shards[first:end], which has nodes[node] as its hash.
type treeSpan struct{ node, first, end int }

func (s treeSpan) isLeaf() bool { return s.end-s.first == 1 }

// computeStart returns the first position of e, in units of 1/RootWidth.
func (e *ManifestEntry) computeStart() int { return int(e.Prefix)*e.Width() - RootWidth }

// splitSpan returns the children of a branch. Both have a leaf, because the shards cover all positions.
func (t *ShardTree) splitSpan(s treeSpan) (left, right treeSpan) {
	last := &t.shards[s.end-1]
	middle := (t.shards[s.first].computeStart() + last.computeStart() + last.Width()) / 2
	leftCount := 1 + sort.Search(s.end-s.first-2, func(i int) bool { return t.shards[s.first+1+i].computeStart() >= middle })
	return treeSpan{s.node + 1, s.first, s.first + leftCount}, treeSpan{s.node + 2*leftCount, s.first + leftCount, s.end}
}

func (t *ShardTree) getRootSpan() treeSpan { return treeSpan{end: len(t.shards)} }

// hashLeaf equals codec.ComputeDigest and merkle.HashLeaf, without reflection.
func (e *ManifestEntry) hashLeaf(hashes *ShardHashes) merkle.Hash {
	const domain, textHead = "cohortnet/manifest-entry/1", 0x78
	input := append(append(make(codec.Writer, 0, 2*sha256.BlockSize).AppendArray(4), textHead, byte(len(domain))), domain...)
	input = input.AppendUint(uint64(e.Prefix)).AppendBytes(hashes.Root[:]).AppendBytes(hashes.TagRoot[:])
	key := merkle.Key{byte(e.computeStart() << (8 - 2*epoch.MaxDepth))}
	return merkle.HashLeaf(&merkle.Commitment{Key: key, Digest: sha256.Sum256(input), Weight: e.Count})
}

func buildShardTree(shards []ManifestEntry) *ShardTree {
	if len(shards) == 0 {
		return nil
	}
	t := &ShardTree{shards: shards, nodes: make([]merkle.Hash, 2*len(shards)-1)}
	t.buildNode(t.getRootSpan())
	t.root = t.nodes[0]
	return t
}

func (t *ShardTree) buildNode(s treeSpan) (weight uint32) {
	if entry := &t.shards[s.first]; s.isLeaf() {
		t.nodes[s.node] = entry.hashLeaf(&ShardHashes{entry.Root, entry.TagRoot})
		return entry.Count
	}
	left, right := t.splitSpan(s)
	leftWeight, rightWeight := t.buildNode(left), t.buildNode(right)
	t.nodes[s.node] = merkle.HashBranch(t.nodes[left.node], leftWeight, t.nodes[right.node], rightWeight)
	return leftWeight + rightWeight
}

// decodeShardTree stores hashes, the output of encodeHashes, in shards, and returns their tree.
func decodeShardTree(shards []ManifestEntry, hashes []byte) (*ShardTree, error) {
	r := codec.NewPackedReader(hashes)
	for i := range shards {
		leaf := readLeaf(&r)
		shards[i].Root, shards[i].TagRoot = leaf.Root, leaf.TagRoot
	}
	if err := r.Finish("list of shard hashes"); err != nil {
		return nil, err
	}
	return buildShardTree(shards), nil
}

func encodeHashes(shards []ManifestEntry) []byte {
	hashes := make([]byte, 0, maxLeafLength*len(shards))
	for i := range shards {
		hashes = appendLeaf(hashes, ShardHashes{shards[i].Root, shards[i].TagRoot})
	}
	return hashes
}

func appendLeaf(proof []byte, leaf ShardHashes) []byte {
	hasRoot, hasTagRoot := leaf.Root != merkle.Hash{}, leaf.TagRoot != merkle.Hash{}
	if proof = append(proof, selectBit(hasRoot, leafHasRoot)|selectBit(hasTagRoot, leafHasTagRoot)); hasRoot {
		proof = append(proof, leaf.Root[:]...)
	}
	if hasTagRoot {
		proof = append(proof, leaf.TagRoot[:]...)
	}
	return proof
}

func readLeaf(r *codec.PackedReader) (leaf ShardHashes) {
	fields := r.ReadUint8()
	if fields&leafHasRoot != 0 {
		r.CopyBytes(leaf.Root[:])
	}
	if fields&leafHasTagRoot != 0 {
		r.CopyBytes(leaf.TagRoot[:])
	}
	if fields != selectBit(leaf.Root != merkle.Hash{}, leafHasRoot)|selectBit(leaf.TagRoot != merkle.Hash{}, leafHasTagRoot) {
		r.Fail()
	}
	return leaf
}

// Root returns the hash that a Summary commits to. It is zero for a nil tree.
func (t *ShardTree) Root() merkle.Hash {
	if t == nil {
		return merkle.Hash{}
	}
	return t.root
}

// HasHashes reports whether t holds more than its root. EncodeHashes, GetHashes and ProveLeaves require that.
func (t *ShardTree) HasHashes() bool { return t.nodes != nil }

// EncodeHashes returns the proof of all leaves.
func (t *ShardTree) EncodeHashes() []byte { return encodeHashes(t.shards) }

// FindShard returns the index of the shard with prefix.
func (t *ShardTree) FindShard(prefix epoch.Prefix) (shard int, found bool) {
	start := (&ManifestEntry{Prefix: prefix}).computeStart()
	shard = sort.Search(len(t.shards), func(i int) bool { return t.shards[i].computeStart() >= start })
	return shard, shard < len(t.shards) && t.shards[shard].Prefix == prefix
}

// GetHashes returns the leaf of the shard at index shard.
func (t *ShardTree) GetHashes(shard int) ShardHashes {
	return ShardHashes{t.shards[shard].Root, t.shards[shard].TagRoot}
}

// ProveLeaves returns the proof of the leaves at the indexes shards, which must be strictly ascending.
// With omitsRoots, the verifier must derive their Root from other proofs.
func (t *ShardTree) ProveLeaves(shards []int, omitsRoots bool) []byte {
	return t.appendProof(make([]byte, 0, EstimateLeafProofLength(len(shards), len(t.shards))), t.getRootSpan(), shards, omitsRoots)
}

func (t *ShardTree) appendProof(proof []byte, s treeSpan, shards []int, omitsRoots bool) []byte {
	switch {
	case len(shards) == 0:
		return append(proof, t.nodes[s.node][:]...)
	case s.isLeaf() && omitsRoots:
		return appendLeaf(proof, ShardHashes{TagRoot: t.shards[s.first].TagRoot})
	case s.isLeaf():
		return appendLeaf(proof, t.GetHashes(s.first))
	}
	left, right := t.splitSpan(s)
	leftCount, _ := slices.BinarySearch(shards, right.first)
	return t.appendProof(t.appendProof(proof, left, shards[:leftCount], omitsRoots), right, shards[leftCount:], omitsRoots)
}

// EstimateLeafProofLength returns the typical size in bytes of the proof of openedCount of shardCount leaves, without their roots.
func EstimateLeafProofLength(openedCount, shardCount int) int {
	length := openedCount * (1 + sha256.Size)
	for width := shardCount; width > openedCount && openedCount > 0; width /= 2 {
		length += min(openedCount, width-openedCount) * sha256.Size
	}
	return length
}

// VerifyLeaves returns the leaves at the indexes shards, which must be strictly ascending. roots is nil,
// or holds the claimed Root of each for a proof that omits them.
func (t *ShardTree) VerifyLeaves(shards []int, roots []merkle.Hash, proof []byte) ([]ShardHashes, error) {
	v := leafVerifier{tree: t, proof: codec.NewPackedReader(proof), roots: roots, leaves: make([]ShardHashes, 0, len(shards))}
	root, _ := v.readNode(t.getRootSpan(), shards)
	if v.proof.Finish("leaf proof") != nil || root != t.root {
		return nil, fmt.Errorf("%w: treeRoot=%x, openedCount=%d", merkle.ErrInvalidProof, t.root[:8], len(shards))
	}
	return v.leaves, nil
}

type leafVerifier struct {
	tree   *ShardTree
	proof  codec.PackedReader
	roots  []merkle.Hash
	leaves []ShardHashes
}

func (v *leafVerifier) readNode(s treeSpan, shards []int) (hash merkle.Hash, weight uint32) {
	switch entry := &v.tree.shards[s.first]; {
	case len(shards) == 0:
		v.proof.CopyBytes(hash[:])
		for i := s.first; i < s.end; i++ {
			weight += v.tree.shards[i].Count
		}
		return hash, weight
	case s.isLeaf():
		leaf := readLeaf(&v.proof)
		if len(shards) > 1 || shards[0] != s.first || v.roots != nil && leaf.Root != (merkle.Hash{}) {
			v.proof.Fail()
		} else if v.roots != nil {
			leaf.Root = v.roots[len(v.leaves)]
		}
		v.leaves = append(v.leaves, leaf)
		return entry.hashLeaf(&leaf), entry.Count
	}
	left, right := v.tree.splitSpan(s)
	leftCount, _ := slices.BinarySearch(shards, right.first)
	leftHash, leftWeight := v.readNode(left, shards[:leftCount])
	rightHash, rightWeight := v.readNode(right, shards[leftCount:])
	return merkle.HashBranch(leftHash, leftWeight, rightHash, rightWeight), leftWeight + rightWeight
}
