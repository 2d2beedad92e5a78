// Package residue shortens the final exponentiation of a BLS12-381 pairing check with an untrusted
// hint, the residue witness of Novakovic and Eagen, "On Proving Pairings" (eprint 2024/640).
//
// Let p be the field's modulus, r the order of the pairing groups and x the curve's parameter. Let f be
// a product of Miller loops, raised to (p^6-1)(p^2+1). It lies in the cyclotomic subgroup, whose order
// is p^4-p^2+1 = rh, and the pairing equation holds if and only if f^h = 1. A witness is an element c of
// that subgroup with f = c^(p-x). Checking it takes a Frobenius map and a 64-bit exponent instead of h.
//
//   - Soundness: r divides p-x, so f = c^(p-x) implies f^h = 1, whoever chose c.
//   - Completeness: p-x is coprime to h, so if f^h = 1, then c = f^(1/(p-x) mod h) is a witness.
//
// All arithmetic is gnark-crypto's. See journal/residue-witness.md.
package residue

import (
	"math/big"
	"sync"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// negatedCurveParameter is -x.
const negatedCurveParameter uint64 = 0xd201000000010000

// Witness is c in torus-compressed form: six big-endian field elements.
type Witness [6 * fp.Bytes]byte

// getRootExponent returns 1/(p-x) mod h.
var getRootExponent = sync.OnceValue(func() *big.Int {
	modulus := fp.Modulus()
	square := new(big.Int).Mul(modulus, modulus)
	cofactor := new(big.Int).Mul(square, square)
	cofactor.Sub(cofactor, square).Add(cofactor, big.NewInt(1)).Div(cofactor, fr.Modulus())
	degree := new(big.Int).Add(modulus, new(big.Int).SetUint64(negatedCurveParameter))
	return degree.ModInverse(degree, cofactor)
})

// ComputeWitness returns the witness for millerProduct, which is valid if the pairing equation holds.
// It returns nil if c = 1, which has no encoding.
func ComputeWitness(millerProduct *gnark.E12) *Witness {
	compressed, err := new(gnark.E12).CyclotomicExp(*mapToCyclotomic(millerProduct), getRootExponent()).CompressTorus()
	if err != nil {
		return nil
	}
	witness := new(Witness)
	for i, coordinate := range listCoordinates(&compressed) {
		fp.BigEndian.PutElement((*[fp.Bytes]byte)(witness[i*fp.Bytes:]), *coordinate)
	}
	return witness
}

// ProvesPairing reports whether w proves that the final exponentiation maps millerProduct to 1.
// A false result says nothing about millerProduct. w can be nil.
func (w *Witness) ProvesPairing(millerProduct *gnark.E12) bool {
	root := w.decodeRoot()
	if root == nil {
		return false
	}
	// Expt is faster, but its compressed squarings have exceptional inputs, which a sender could choose.
	power := new(gnark.E12).CyclotomicExp(*root, new(big.Int).SetUint64(negatedCurveParameter))
	return power.Mul(power, new(gnark.E12).Frobenius(root)).Equal(mapToCyclotomic(millerProduct))
}

// decodeRoot returns nil unless w encodes an element of the cyclotomic subgroup.
func (w *Witness) decodeRoot() *gnark.E12 {
	if w == nil {
		return nil
	}
	var compressed gnark.E6
	for i, coordinate := range listCoordinates(&compressed) {
		if coordinate.SetBytesCanonical(w[i*fp.Bytes:][:fp.Bytes]) != nil {
			return nil
		}
	}
	root := compressed.DecompressTorus() // has norm 1, so it is not zero
	var secondPower, fourthPower gnark.E12
	fourthPower.FrobeniusSquare(secondPower.FrobeniusSquare(&root))
	if !fourthPower.Mul(&fourthPower, &root).Equal(&secondPower) {
		return nil
	}
	return &root
}

// mapToCyclotomic returns element^((p^6-1)(p^2+1)), or zero if element is zero.
func mapToCyclotomic(element *gnark.E12) *gnark.E12 {
	var unitary, result gnark.E12
	unitary.Conjugate(element).Mul(&unitary, result.Inverse(element))
	return result.FrobeniusSquare(&unitary).Mul(&result, &unitary)
}

func listCoordinates(element *gnark.E6) [6]*fp.Element {
	return [6]*fp.Element{&element.B0.A0, &element.B0.A1, &element.B1.A0, &element.B1.A1, &element.B2.A0, &element.B2.A1}
}
