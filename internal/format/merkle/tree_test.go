package merkle_test

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/merkle"
)

type leaf = merkle.Leaf[struct{}]

// version is a tree and its reference model: the leaves in key order.
type version struct {
	merkle.Tree[struct{}]
	leaves []*leaf
}

// drawKey returns one of 512 keys. Many share 38 leading bits, which gives the trie branches with one child.
func drawKey(random *rand.Rand) merkle.Key {
	return merkle.Key{0: byte(random.IntN(64) << 2), 1: byte(random.IntN(2)), 4: byte(random.IntN(4))}
}

// generateVersions yields the empty tree, and then the results of count random updates.
func generateVersions(random *rand.Rand, count int) iter.Seq[version] {
	return func(yield func(version) bool) {
		current, model := version{}, map[merkle.Key]*leaf{}
		for i := 0; yield(current) && i < count; i++ {
			changes, deletionRate := merkle.Changes[struct{}]{}, random.Float64()
			for range 1 + random.IntN(1+i) {
				from := random.Int64N(100)
				changes.Put(&leaf{
					Commitment: merkle.Commitment{Key: drawKey(random), Digest: merkle.Hash{byte(i), byte(i >> 8)}, Weight: min(random.Uint32N(4), 1)},
					Validity:   merkle.Interval{From: from, Until: from + random.Int64N(1000)},
				})
			}
			for _, existing := range current.leaves {
				if random.Float64() < deletionRate*deletionRate {
					changes[existing.Key] = nil
				}
			}
			changes[drawKey(random)] = nil
			maps.Copy(model, changes)
			maps.DeleteFunc(model, func(_ merkle.Key, l *leaf) bool { return l == nil })
			current = version{current.Update(changes), slices.SortedFunc(maps.Values(model), func(a, b *leaf) int { return a.Key.Compare(b.Key) })}
		}
	}
}

func selectLeaves(leaves []*leaf, isSelected func(*leaf) bool) []*leaf {
	return slices.DeleteFunc(slices.Clone(leaves), func(l *leaf) bool { return !isSelected(l) })
}

func (v version) listLiveLeaves() []*leaf {
	return selectLeaves(v.leaves, func(l *leaf) bool { return l.Weight == 1 })
}

func (v version) findLeaf(key merkle.Key) *leaf {
	return append(selectLeaves(v.leaves, func(l *leaf) bool { return l.Key == key }), nil)[0]
}

// computeReferenceRoot follows the package documentation. It returns the hash, then the weight.
func computeReferenceRoot(leaves []*leaf, depth int) []byte {
	var hash [32]byte
	weight := binary.BigEndian.AppendUint32(nil, uint32(len(version{leaves: leaves}.listLiveLeaves())))
	computeChild := func(bit byte) []byte {
		return computeReferenceRoot(selectLeaves(leaves, func(l *leaf) bool { return l.Key[depth/8]>>(7-depth%8)&1 == bit }), depth+1)
	}
	switch len(leaves) {
	case 0:
	case 1:
		hash = sha256.Sum256(slices.Concat([]byte{0}, leaves[0].Key[:], leaves[0].Digest[:], weight))
	default:
		hash = sha256.Sum256(slices.Concat([]byte{1}, computeChild(0), computeChild(1)))
	}
	return append(hash[:], weight...)
}

func TestTreeMatchesReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// Collecting all versions first also shows that an update leaves the earlier ones intact.
	for i, v := range slices.Collect(generateVersions(random, 200)) {
		live := v.listLiveLeaves()
		if v.Root() != merkle.Hash(computeReferenceRoot(v.leaves, 0)) || int(v.Weight()) != len(live) ||
			v.Len() != len(v.leaves) || !slices.Equal(slices.Collect(v.All()), v.leaves) {
			t.Fatalf("version=%d: root, weight or leaves differ from the reference", i)
		}
		for rank, expected := range append(live, nil) {
			if v.GetByRank(uint32(rank)) != expected {
				t.Fatalf("version=%d: GetByRank(%d) returned another leaf", i, rank)
			}
		}
		for range 20 {
			if key := drawKey(random); v.Get(key) != v.findLeaf(key) {
				t.Fatalf("version=%d: Get(%x) returned another leaf", i, key)
			}
			timestamp := random.Int64N(200)
			expected := selectLeaves(v.leaves, func(l *leaf) bool { return timestamp < l.Validity.From || timestamp >= l.Validity.Until })
			if !slices.Equal(slices.Collect(v.FindInvalid(timestamp)), expected) || v.Validity().Contains(timestamp) != (len(expected) == 0) {
				t.Fatalf("version=%d: validity at timestamp=%d differs from the reference", i, timestamp)
			}
		}
	}
}

func TestDiffMatchesReference(t *testing.T) {
	var base version
	for v := range generateVersions(rand.New(rand.NewPCG(2, 2)), 200) {
		pairs := map[merkle.Key][2]*leaf{}
		for _, l := range slices.Concat(base.leaves, v.leaves) {
			if before, after := base.findLeaf(l.Key), v.findLeaf(l.Key); before != after {
				pairs[l.Key] = [2]*leaf{before, after}
			}
		}
		var expected, actual [][2]*leaf
		for _, key := range slices.SortedFunc(maps.Keys(pairs), merkle.Key.Compare) {
			expected = append(expected, pairs[key])
		}
		for before, after := range v.Diff(base.Tree) {
			actual = append(actual, [2]*leaf{before, after})
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("Diff yielded %d pairs, which differ from the %d expected", len(actual), len(expected))
		}
		base = v
	}
}
