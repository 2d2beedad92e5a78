package merkle

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"example.com/cohortnet/internal/format/codec"
)

func unpackProof(packed []byte) ([]byte, error) {
	r := codec.NewPackedReader(packed)
	proof := AppendUnpacked(nil, &r)
	return proof, r.Finish("proof")
}

func listRankProofs(t testing.TB) (proofs [][]byte) {
	changes := Changes[int]{}
	for index := range 200 {
		changes.Put(&Leaf[int]{Commitment: Commitment{Key: sha256.Sum256([]byte{byte(index)}), Weight: uint32(min(index%9, 1))}})
	}
	for _, ranks := range [][]uint32{{}, {0}, {176}, {3, 4, 5, 6, 7, 8}, {10, 70, 71, 150}} {
		_, proof, err := Tree[int]{}.Update(changes).ProveRanks(ranks)
		if err != nil {
			t.Fatal(err)
		}
		proofs = append(proofs, proof)
	}
	return proofs
}

func TestPackedProofRestoresTheProof(t *testing.T) {
	for index, proof := range listRankProofs(t) {
		packed := AppendPacked(nil, proof)
		if unpacked, err := unpackProof(packed); err != nil || !bytes.Equal(unpacked, proof) || index > 0 && len(packed) >= len(proof) {
			t.Errorf("proof=%d: length=%d of %d, err=%v", index, len(packed), len(proof), err)
		}
		for length := range packed {
			if _, err := unpackProof(packed[:length]); err == nil {
				t.Fatalf("proof=%d: the first %d of %d bytes decode", index, length, len(packed))
			}
		}
	}
}

func FuzzPackedProof(f *testing.F) {
	for _, proof := range listRankProofs(f) {
		f.Add(proof)
		f.Add(AppendPacked(nil, proof))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if proof, err := unpackProof(AppendPacked(nil, data)); err != nil || !bytes.Equal(proof, data) && !bytes.Equal(proof, []byte{tagEmpty}) {
			t.Fatalf("proof=%x, err=%v", proof, err)
		}
		if proof, err := unpackProof(data); err == nil && (!bytes.Equal(AppendPacked(nil, proof), data) || len(proof) > 4*len(data)) {
			t.Fatalf("proof=%x has another packed form", proof)
		}
	})
}
