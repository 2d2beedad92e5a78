package merkle_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/testing/fixture"
)

func (v version) drawRanks(random *rand.Rand, maxCount int) (ranks []uint32, commitments []merkle.Commitment) {
	live := v.listLiveLeaves()
	for _, rank := range slices.Sorted(slices.Values(random.Perm(len(live))[:min(len(live), 1+random.IntN(maxCount))])) {
		ranks, commitments = append(ranks, uint32(rank)), append(commitments, live[rank].Commitment)
	}
	return ranks, commitments
}

// countLiveUpTo returns the rank of the first leaf after key.
func (v version) countLiveUpTo(key merkle.Key) uint32 {
	return uint32(len(selectLeaves(v.listLiveLeaves(), func(l *leaf) bool { return l.Key.Compare(key) <= 0 })))
}

func TestRankProofBindsRanksAndLeaves(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for v := range generateVersions(random, 40) {
		ranks, commitments := v.drawRanks(random, 6)
		_, proof, err := v.ProveRanks(ranks)
		if err != nil || merkle.VerifyRanks(v.Root(), ranks, commitments, proof) != nil {
			t.Fatalf("ranks=%v: genuine proof failed, error=%v", ranks, err)
		}
		for offset, corrupted := range fixture.CorruptBytes(proof) {
			if merkle.VerifyRanks(v.Root(), ranks, commitments, corrupted) == nil {
				t.Fatalf("ranks=%v: proof corrupted at offset=%d verified", ranks, offset)
			}
		}
		for _, corrupted := range fixture.CorruptElements(&ranks) {
			if merkle.VerifyRanks(v.Root(), *corrupted, commitments, proof) == nil {
				t.Fatalf("proof of ranks=%v verified for ranks=%v", ranks, *corrupted)
			}
		}
		for offset, corrupted := range fixture.CorruptElements(&commitments) {
			if merkle.VerifyRanks(v.Root(), ranks, *corrupted, proof) == nil {
				t.Fatalf("ranks=%v: leaves corrupted at offset=%d verified", ranks, offset)
			}
		}
		for _, invalid := range [][]uint32{{v.Weight()}, {0, 0}, {1, 0}} {
			if _, _, err := v.ProveRanks(invalid); err == nil {
				t.Fatalf("ProveRanks accepted ranks=%v at weight=%d", invalid, v.Weight())
			}
		}
	}
}

func TestLeafOfWeightZeroHasNoRank(t *testing.T) {
	for v := range generateVersions(rand.New(rand.NewPCG(4, 4)), 40) {
		for _, l := range v.leaves {
			_, proof := v.ProveKey(l.Key)
			err := merkle.VerifyRanks(v.Root(), []uint32{v.countLiveUpTo(l.Key) - l.Weight}, []merkle.Commitment{l.Commitment}, proof)
			if (err == nil) != (l.Weight == 1) {
				t.Fatalf("leaf of weight=%d: VerifyRanks = %v", l.Weight, err)
			}
		}
	}
}

func TestKeyProofDecidesMembership(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	for v := range generateVersions(random, 60) {
		keys := []merkle.Key{drawKey(random)}
		if len(v.leaves) > 0 {
			keys = append(keys, v.leaves[random.IntN(len(v.leaves))].Key)
		}
		for _, key := range keys {
			checkKeyProof(t, v, key)
		}
	}
}

func checkKeyProof(t *testing.T, v version, key merkle.Key) {
	t.Helper()
	found, proof := v.ProveKey(key)
	var commitment *merkle.Commitment
	verify := func(proof []byte) error { return merkle.VerifyAbsence(v.Root(), key, proof) }
	if found != nil {
		commitment = &found.Commitment
		verify = func(proof []byte) error { return merkle.VerifyInclusion(v.Root(), *commitment, proof) }
	}
	rank, err := merkle.LocateKey(v.Root(), key, commitment, proof)
	if found != v.findLeaf(key) || err != nil || verify(proof) != nil || rank != v.countLiveUpTo(key) {
		t.Fatalf("key=%x: LocateKey = %d, %v; expected rank=%d", key, rank, err, v.countLiveUpTo(key))
	}
	for offset, corrupted := range fixture.CorruptBytes(proof) {
		if verify(corrupted) == nil {
			t.Fatalf("key=%x: proof corrupted at offset=%d verified", key, offset)
		}
	}
	_, prunedRoot, _ := v.ProveRanks(nil)
	for _, l := range v.leaves {
		if merkle.VerifyAbsence(v.Root(), l.Key, proof) == nil || merkle.VerifyAbsence(v.Root(), l.Key, prunedRoot) == nil {
			t.Fatalf("present key=%x was proven absent", l.Key)
		}
	}
}

// FuzzVerify checks soundness: whatever the proof, only true claims verify.
func FuzzVerify(f *testing.F) {
	versions := slices.Collect(generateVersions(rand.New(rand.NewPCG(6, 6)), 30))
	v := slices.MaxFunc(versions, func(a, b version) int { return a.Len() - b.Len() })
	for index, l := range v.leaves {
		_, proof := v.ProveKey(l.Key)
		_, absenceProof := v.ProveKey(merkle.Key{l.Key[0] ^ 1})
		f.Add(proof, uint8(index), v.countLiveUpTo(l.Key)-l.Weight)
		f.Add(absenceProof, uint8(index), uint32(0))
	}
	f.Fuzz(func(t *testing.T, proof []byte, index uint8, rank uint32) {
		l := v.leaves[int(index)%len(v.leaves)]
		if merkle.VerifyRanks(v.Root(), []uint32{rank}, []merkle.Commitment{l.Commitment}, proof) == nil && v.GetByRank(rank) != l {
			t.Errorf("key=%x verified at the wrong rank=%d", l.Key, rank)
		}
		forged := l.Commitment
		forged.Weight ^= 1
		if merkle.VerifyAbsence(v.Root(), l.Key, proof) == nil || merkle.VerifyInclusion(v.Root(), forged, proof) == nil {
			t.Errorf("key=%x verified as absent or with another weight", l.Key)
		}
	})
}

func TestKeysThatDifferOnlyInTheLastBit(t *testing.T) {
	first, second := &leaf{Commitment: merkle.Commitment{Weight: 1}}, &leaf{Commitment: merkle.Commitment{Key: merkle.Key{31: 1}, Weight: 1}}
	v := version{leaves: []*leaf{first, second}}
	v.Tree = v.Update(merkle.Changes[struct{}]{first.Key: first, second.Key: second})
	checkKeyProof(t, v, second.Key)
}

// A packed proof holds two branches per byte, so expanded subtrees would let a server demand millions of hashes.
func TestProofExpandsOnlyThePathsOfItsLeaves(t *testing.T) {
	const tagBranch, tagOpened = 1, 3
	leaves := []*leaf{{Commitment: merkle.Commitment{Weight: 1}}, {Commitment: merkle.Commitment{Key: merkle.Key{0x80}, Weight: 1}}, {Commitment: merkle.Commitment{Key: merkle.Key{0xc0}, Weight: 1}}}
	tree := merkle.Tree[struct{}]{}.Update(merkle.Changes[struct{}]{leaves[0].Key: leaves[0], leaves[1].Key: leaves[1], leaves[2].Key: leaves[2]})
	pruneLeaf := func(l *leaf) []byte {
		const tagPruned = 2
		hash := merkle.HashLeaf(&l.Commitment)
		return slices.Concat([]byte{tagPruned}, hash[:], []byte{1})
	}
	expanded := slices.Concat([]byte{tagBranch, tagOpened, tagBranch}, pruneLeaf(leaves[1]), pruneLeaf(leaves[2]))
	if merkle.VerifyRanks(tree.Root(), []uint32{0}, []merkle.Commitment{leaves[0].Commitment}, expanded) == nil {
		t.Error("a proof with a branch that leads to no opened leaf verified")
	}
}
