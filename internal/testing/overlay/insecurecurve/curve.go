// Package insecurecurve replaces package blstcurve in simulation sweeps. Nothing imports it.
//
// It represents each group element by its discrete logarithm modulo 2^61-1, so a pairing is one
// multiplication. Signatures aggregate and fail verification when real ones do, but a public key
// reveals its private key.
package insecurecurve

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

const (
	groupOrder      = 1<<61 - 1
	compressionFlag = 1 << 63
)

type logarithm uint64

func hashToLogarithm(message []byte, domain string) logarithm {
	digest := sha256.Sum256(append(append(make([]byte, 0, 160), domain...), message...))
	return decodeLogarithm(digest[:])
}

func decodeLogarithm(encoded []byte) logarithm {
	return logarithm(binary.BigEndian.Uint64(encoded) &^ compressionFlag % groupOrder)
}

func (a logarithm) multiply(b logarithm) logarithm {
	high, low := bits.Mul64(uint64(a), uint64(b))
	return logarithm(bits.Rem64(high, low, groupOrder))
}

// Serialize returns the logarithm, padded with zeros.
func (a logarithm) Serialize() (serialized [192]byte) {
	binary.BigEndian.PutUint64(serialized[:], uint64(a)|compressionFlag)
	return serialized
}

// IsInSubgroup reports whether the point is not the identity.
func (a logarithm) IsInSubgroup() bool { return a != 0 }

// G1 is a signature or a hashed message.
type G1 struct{ logarithm }

// G2 is a public key.
type G2 struct{ logarithm }

// Compress returns the only compressed encoding of p.
func (p *G1) Compress() [48]byte { return [48]byte(new(p.Serialize())[:]) }

// Compress returns the only compressed encoding of p.
func (p *G2) Compress() [96]byte { return [96]byte(new(p.Serialize())[:]) }

// DecodeG1 returns nil unless compressed encodes a point.
func DecodeG1(compressed [48]byte) *G1 {
	if decoded := (&G1{decodeLogarithm(compressed[:])}); decoded.Compress() == compressed {
		return decoded
	}
	return nil
}

// DecodeG2 returns nil unless compressed encodes a point.
func DecodeG2(compressed [96]byte) *G2 {
	if decoded := (&G2{decodeLogarithm(compressed[:])}); decoded.Compress() == compressed {
		return decoded
	}
	return nil
}

// DeserializeG2 is DecodeG2 for the result of Serialize.
func DeserializeG2(serialized [192]byte) *G2 { return DecodeG2([96]byte(serialized[:])) }

// Multiply returns p times a number derived from coefficient.
func (p *G1) Multiply(coefficient [16]byte) *G1 {
	return &G1{p.multiply(decodeLogarithm(coefficient[:]))}
}

// Negate returns the inverse of p.
func (p *G1) Negate() *G1 { return &G1{(groupOrder - p.logarithm) % groupOrder} }

// HashToG1 maps message to a point.
func HashToG1(message []byte, domain string) *G1 { return &G1{hashToLogarithm(message, domain)} }

// SumG1 returns the sum of points.
func SumG1(points []*G1) *G1 {
	var sum logarithm
	for _, p := range points {
		sum = (sum + p.logarithm) % groupOrder
	}
	return &G1{sum}
}

// SumG2 returns the sum of added, less the sum of subtracted.
func SumG2(added, subtracted []*G2) *G2 {
	var sum logarithm
	for _, p := range added {
		sum = (sum + p.logarithm) % groupOrder
	}
	for _, p := range subtracted {
		sum = (sum + groupOrder - p.logarithm) % groupOrder
	}
	return &G2{sum}
}

// CheckPairing reports whether e(signature, generator) is the product of all e(messages[i], keys[i]).
func CheckPairing(signature *G1, messages []*G1, keys []*G2) bool {
	var sum logarithm
	for i, key := range keys {
		sum = (sum + key.multiply(messages[i].logarithm)) % groupOrder
	}
	return sum == signature.logarithm
}

// SecretKey is a private key.
type SecretKey struct{ publicKey G2 }

// NewSecretKey derives the key of seed.
func NewSecretKey(seed [32]byte) *SecretKey { return &SecretKey{G2{hashToLogarithm(seed[:], "")}} }

// PublicKey returns the compressed public key.
func (k *SecretKey) PublicKey() [96]byte { return k.publicKey.Compress() }

// Sign returns the compressed signature of message.
func (k *SecretKey) Sign(message []byte, domain string) [48]byte {
	return (&G1{k.publicKey.multiply(hashToLogarithm(message, domain))}).Compress()
}
