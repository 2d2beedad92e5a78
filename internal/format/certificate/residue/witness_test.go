package residue

import (
	"math/big"
	"testing"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// computeProduct returns the Miller loops of e(-signature G1, G2) e(G1, key G2), which is 1 if the scalars are equal.
func computeProduct(t testing.TB, signature, key int64) *gnark.E12 {
	t.Helper()
	_, _, g1, g2 := gnark.Generators()
	product, err := gnark.MillerLoop(
		[]gnark.G1Affine{*new(gnark.G1Affine).ScalarMultiplication(&g1, big.NewInt(-signature)), g1},
		[]gnark.G2Affine{g2, *new(gnark.G2Affine).ScalarMultiplication(&g2, big.NewInt(key))})
	if err != nil {
		t.Fatal(err)
	}
	return &product
}

func TestDegreeIsMultipleOfGroupOrder(t *testing.T) {
	degree := new(big.Int).Add(fp.Modulus(), new(big.Int).SetUint64(negatedCurveParameter))
	if remainder := degree.Mod(degree, fr.Modulus()); remainder.Sign() != 0 {
		t.Errorf("(p-x) mod r = %v, expected 0", remainder)
	}
}

func TestWitnessProvesExactlyTheValidEquations(t *testing.T) {
	for key := int64(2); key < 8; key++ {
		genuine := ComputeWitness(computeProduct(t, key, key))
		for signature := int64(2); signature < 8; signature++ {
			product := computeProduct(t, signature, key)
			expected := new(gnark.FinalExponentiation(product)).IsOne()
			if expected != (signature == key) || ComputeWitness(product).ProvesPairing(product) != expected || genuine.ProvesPairing(product) != expected {
				t.Errorf("signature=%d, key=%d: ProvesPairing differs from the final exponentiation, which gives %t", signature, key, expected)
			}
		}
		if genuine.ProvesPairing(new(gnark.E12)) {
			t.Errorf("key=%d: the witness proves the product 0", key)
		}
	}
}

func TestCorruptedWitnessIsNotDecoded(t *testing.T) {
	genuine := ComputeWitness(computeProduct(t, 5, 5))
	for offset := range genuine {
		corrupted := *genuine
		corrupted[offset] ^= 0x80
		if corrupted.decodeRoot() != nil {
			t.Fatalf("the witness corrupted at offset=%d is in the cyclotomic subgroup", offset)
		}
	}
}

func FuzzWitnessOfInvalidEquation(f *testing.F) {
	product := computeProduct(f, 5, 6)
	f.Add([]byte{})
	f.Add(ComputeWitness(product)[:])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var witness Witness
		copy(witness[:], encoded)
		if witness.ProvesPairing(product) {
			t.Errorf("witness=%x proves an invalid equation", witness)
		}
	})
}
