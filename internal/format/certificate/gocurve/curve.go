// Package gocurve has the API and results of package blstcurve, without cgo. Operations on public
// values use gnark-crypto. Its scalar multiplication takes variable time, so secret keys use CIRCL.
package gocurve

import (
	"bytes"
	"math/big"
	"slices"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// G1 is a point on the curve of signatures and hashed messages.
type G1 struct{ point gnark.G1Affine }

// G2 is a point on the curve of public keys.
type G2 struct{ point gnark.G2Affine }

func decodePoint(encoded []byte, point interface{ IsOnCurve() bool }) bool {
	return gnark.NewDecoder(bytes.NewReader(encoded), gnark.NoSubgroupChecks()).Decode(point) == nil && point.IsOnCurve()
}

// DecodeG1 returns nil unless compressed is a point on the curve. It performs no subgroup check,
// except that it rejects the two points of order 3, whose x is 0, as blst does.
func DecodeG1(compressed [48]byte) *G1 {
	if decoded := new(G1); decodePoint(compressed[:], &decoded.point) && decoded.point.X.IsZero() == decoded.point.IsInfinity() {
		return decoded
	}
	return nil
}

func decodeG2(encoded []byte) *G2 {
	if decoded := new(G2); decodePoint(encoded, &decoded.point) {
		return decoded
	}
	return nil
}

// DecodeG2 returns nil unless compressed is a point on the curve. It performs no subgroup check.
func DecodeG2(compressed [96]byte) *G2 { return decodeG2(compressed[:]) }

// DeserializeG2 is DecodeG2 for the result of Serialize.
func DeserializeG2(serialized [192]byte) *G2 { return decodeG2(serialized[:]) }

// Compress returns the x coordinate with its flag bits.
func (p *G1) Compress() [48]byte { return p.point.Bytes() }

// Compress returns the x coordinate with its flag bits.
func (p *G2) Compress() [96]byte { return p.point.Bytes() }

// Serialize returns both coordinates.
func (p *G2) Serialize() [192]byte { return p.point.RawBytes() }

// IsInSubgroup reports whether p is in the prime-order subgroup and is not its identity.
func (p *G1) IsInSubgroup() bool { return !p.point.IsInfinity() && p.point.IsInSubGroup() }

// IsInSubgroup reports whether p is in the prime-order subgroup and is not its identity.
func (p *G2) IsInSubgroup() bool { return !p.point.IsInfinity() && p.point.IsInSubGroup() }

// Multiply returns p times a public little-endian coefficient.
func (p *G1) Multiply(coefficient [16]byte) *G1 {
	slices.Reverse(coefficient[:])
	return &G1{*new(gnark.G1Affine).ScalarMultiplication(&p.point, new(big.Int).SetBytes(coefficient[:]))}
}

// Negate returns the inverse of p.
func (p *G1) Negate() *G1 { return &G1{*new(gnark.G1Affine).Neg(&p.point)} }

// HashToG1 implements hash_to_curve of RFC 9380. It panics if domain exceeds 255 bytes.
func HashToG1(message []byte, domain string) *G1 {
	point, err := gnark.HashToG1(message, []byte(domain))
	if err != nil {
		panic(err)
	}
	return &G1{point}
}

// SumG1 returns the sum of points.
func SumG1(points []*G1) *G1 {
	var sum gnark.G1Jac
	for _, p := range points {
		sum.AddMixed(&p.point)
	}
	return &G1{*new(gnark.G1Affine).FromJacobian(&sum)}
}

// SumG2 returns the sum of added, less the sum of subtracted.
func SumG2(added, subtracted []*G2) *G2 {
	var sum gnark.G2Jac
	for _, p := range subtracted {
		sum.AddMixed(&p.point)
	}
	sum.Neg(&sum)
	for _, p := range added {
		sum.AddMixed(&p.point)
	}
	return &G2{*new(gnark.G2Affine).FromJacobian(&sum)}
}

// CheckPairing reports whether e(signature, generator) is the product of all e(messages[i], keys[i]).
// It is false if the signature or a key is the identity.
func CheckPairing(signature *G1, messages []*G1, keys []*G2) bool {
	if signature.point.IsInfinity() || slices.ContainsFunc(keys, func(key *G2) bool { return key.point.IsInfinity() }) {
		return false
	}
	_, _, _, generator := gnark.Generators()
	left, right := []gnark.G1Affine{*new(gnark.G1Affine).Neg(&signature.point)}, []gnark.G2Affine{generator}
	for i, key := range keys {
		left = append(left, messages[i].point)
		right = append(right, key.point)
	}
	isOne, err := gnark.PairingCheck(left, right)
	return err == nil && isOne
}
