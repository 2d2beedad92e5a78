package merkle_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/merkle"
)

// The tags of a proof's nodes.
const tagEmpty, tagBranch, tagPruned, tagOpened = 0, 1, 2, 3

// expandSubtree returns a proof that lists every branch above leaves, and opens only opened, which can be nil.
func expandSubtree(leaves []*leaf, depth int, opened *leaf) []byte {
	switch {
	case len(leaves) == 0:
		return []byte{tagEmpty}
	case len(leaves) == 1 && leaves[0] == opened:
		return []byte{tagOpened}
	case len(leaves) == 1:
		hash := merkle.HashLeaf(&leaves[0].Commitment)
		return slices.Concat([]byte{tagPruned}, hash[:], []byte{byte(leaves[0].Weight)})
	}
	expandChild := func(bit byte) []byte {
		return expandSubtree(selectLeaves(leaves, func(l *leaf) bool { return l.Key[depth/8]>>(7-depth%8)&1 == bit }), depth+1, opened)
	}
	return slices.Concat([]byte{tagBranch}, expandChild(0), expandChild(1))
}

// Coordinators and servers pass a verified proof on, so its length must follow from the claim and not from its sender.
func TestPaddedProofIsInvalid(t *testing.T) {
	// Only the first leaf has a key that starts with bit 0, and none starts with the bits 10.
	leaves, changes := []*leaf{{Commitment: merkle.Commitment{Weight: 1}}}, merkle.Changes[struct{}]{}
	for index := range 200 {
		key := merkle.Key(sha256.Sum256([]byte{byte(index)}))
		key[0] |= 0b1100_0000
		leaves = append(leaves, &leaf{Commitment: merkle.Commitment{Key: key, Weight: 1}})
	}
	for _, l := range leaves {
		changes.Put(l)
	}
	tree, first := merkle.Tree[struct{}]{}.Update(changes), leaves[0]
	_, shortest := tree.ProveKey(first.Key)
	overlongWeight := append(slices.Clone(shortest), 0)
	overlongWeight[len(shortest)-1] |= 0x80
	expanded := expandSubtree(leaves, 0, first)
	for name, err := range map[string]error{
		"inclusion":       merkle.VerifyInclusion(tree.Root(), first.Commitment, expanded),
		"rank":            merkle.VerifyRanks(tree.Root(), []uint32{0}, []merkle.Commitment{first.Commitment}, expanded),
		"absence":         merkle.VerifyAbsence(tree.Root(), merkle.Key{0b1000_0000}, expandSubtree(leaves, 0, nil)),
		"overlong weight": merkle.VerifyInclusion(tree.Root(), first.Commitment, overlongWeight),
	} {
		if err == nil {
			t.Errorf("%s: a padded proof is valid; expandedLength=%d, shortestLength=%d", name, len(expanded), len(shortest))
		}
	}
}
