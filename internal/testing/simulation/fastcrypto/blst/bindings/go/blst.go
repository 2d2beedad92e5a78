// Package blst is an insecure substitute for the part of blst that package certificate uses. Only
// simulation sweeps link it.
//
// It represents each group element by its discrete logarithm modulo 2^61-1, so a pairing is one
// multiplication. Signatures aggregate and fail verification exactly when real ones do, but a
// public key reveals its private key.
package blst

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// Lengths of encoded points.
//
//nolint:revive // the names are those of blst
const (
	BLST_P1_COMPRESS_BYTES  = 48
	BLST_P2_COMPRESS_BYTES  = 96
	BLST_P2_SERIALIZE_BYTES = 192
)

const (
	groupOrder      = 1<<61 - 1
	compressionFlag = 1 << 63
)

type logarithm uint64

func hashToLogarithm(message, domain []byte) logarithm {
	digest := sha256.Sum256(append(append(make([]byte, 0, 160), domain...), message...))
	return logarithm(binary.BigEndian.Uint64(digest[:]) % groupOrder)
}

func (a logarithm) add(b logarithm) logarithm { return (a + b) % groupOrder }

func (a logarithm) multiply(b logarithm) logarithm {
	high, low := bits.Mul64(uint64(a), uint64(b))
	return logarithm(bits.Rem64(high, low, groupOrder))
}

type group interface{ getEncodedLength() int }

type (
	g1 struct{}
	g2 struct{}
)

func (g1) getEncodedLength() int { return BLST_P1_COMPRESS_BYTES }
func (g2) getEncodedLength() int { return BLST_P2_COMPRESS_BYTES }

// Point is an element of G. The zero value is the identity.
type Point[G group] struct{ logarithm }

// The point types of blst.
type (
	P1       = Point[g1] // P1 is a point of G1.
	P1Affine = Point[g1] // P1Affine is P1.
	P2       = Point[g2] // P2 is a point of G2.
	P2Affine = Point[g2] // P2Affine is P2.
)

// SecretKey is a private key.
type SecretKey struct{ logarithm }

// KeyGen derives the key of seed.
func KeyGen(seed []byte) *SecretKey { return &SecretKey{hashToLogarithm(seed, nil)} }

// HashToG1 maps message to a point.
func HashToG1(message, domain []byte) *P1 { return &P1{hashToLogarithm(message, domain)} }

// P2Generator returns the generator of G2.
func P2Generator() *P2 { return &P2{1} }

func (p *Point[G]) set(value logarithm) *Point[G] {
	p.logarithm = value
	return p
}

// From sets p to the public half of key.
func (p *Point[G]) From(key *SecretKey) *Point[G] { return p.set(key.logarithm) }

// Sign sets p to the signature of message.
func (p *Point[G]) Sign(key *SecretKey, message, domain []byte) *Point[G] {
	return p.set(hashToLogarithm(message, domain).multiply(key.logarithm))
}

// FromAffine sets p to other.
func (p *Point[G]) FromAffine(other *Point[G]) { *p = *other }

// ToAffine returns a copy of p.
func (p *Point[G]) ToAffine() *Point[G] { return new(*p) }

// AddAssign adds other to p.
func (p *Point[G]) AddAssign(other *Point[G]) *Point[G] { return p.set(p.add(other.logarithm)) }

// SubAssign subtracts other from p.
func (p *Point[G]) SubAssign(other *Point[G]) *Point[G] {
	return p.set(p.add(groupOrder - other.logarithm))
}

// MultAssign multiplies p by a number derived from scalar.
func (p *Point[G]) MultAssign(scalar []byte) *Point[G] {
	return p.set(p.multiply(hashToLogarithm(scalar, nil)))
}

// SigValidate reports whether p is a possible signature.
func (p *Point[G]) SigValidate(rejectsIdentity bool) bool {
	return !rejectsIdentity || p.logarithm != 0
}

// Compress returns the only encoding of p.
func (p *Point[G]) Compress() []byte {
	var g G
	encoded := make([]byte, g.getEncodedLength())
	binary.BigEndian.PutUint64(encoded, uint64(p.logarithm)|compressionFlag)
	return encoded
}

// Uncompress sets p to the point with the given encoding. It returns nil if there is none.
func (p *Point[G]) Uncompress(encoded []byte) *Point[G] {
	p.set(logarithm(binary.BigEndian.Uint64(encoded) &^ compressionFlag % groupOrder))
	if !bytes.Equal(p.Compress(), encoded) {
		return nil
	}
	return p
}

// KeyValidate reports whether p is a possible public key.
func (p *Point[G]) KeyValidate() bool { return p.logarithm != 0 }

// Serialize returns the compressed encoding twice, which has the length of an uncompressed point.
func (p *Point[G]) Serialize() []byte { return bytes.Repeat(p.Compress(), 2) }

// Deserialize sets p to the point in the second half of encoded. It returns nil if there is none.
func (p *Point[G]) Deserialize(encoded []byte) *Point[G] {
	return p.Uncompress(encoded[len(encoded)/2:])
}

// Fp12 is an element of the target group.
type Fp12 struct{ logarithm }

// Fp12One returns the identity.
func Fp12One() Fp12 { return Fp12{} }

// FinalExp has no effect, because elements have one representation.
func (*Fp12) FinalExp() {}

// Equals reports whether f equals other.
func (f *Fp12) Equals(other *Fp12) bool { return *f == *other }

// PairingCtx returns an empty product of pairings.
func PairingCtx(bool, []byte) *Fp12 { return &Fp12{} }

// PairingRawAggregate multiplies product by the pairing of p and q.
func PairingRawAggregate(product *Fp12, q *P2Affine, p *P1Affine) {
	product.logarithm = product.add(p.multiply(q.logarithm))
}

// PairingAsFp12 returns product.
func PairingAsFp12(product *Fp12) *Fp12 { return product }
