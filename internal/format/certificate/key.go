// Package certificate implements quorum certificates as BLS12-381 multisignatures.
//
// It uses the minimal-signature-size proof-of-possession scheme of draft-irtf-cfrg-bls-signature.
// Aggregation is safe only over keys whose proof of possession was verified; the directory does
// that before it admits a key, and its signature on a descriptor vouches for it.
package certificate

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"

	"example.com/cohortnet/internal/format/codec"
)

const (
	signatureDomain  = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	possessionDomain = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
)

// Seed is the stored form of a private key.
type Seed [32]byte

// PublicKey is a compressed G2 point.
type PublicKey [96]byte

// Signature is a compressed G1 point.
type Signature [48]byte

// PrivateKey signs for one peer's seats.
type PrivateKey struct {
	seed      Seed
	scalar    *secretKey
	publicKey PublicKey
}

// GenerateKey returns a random key.
func GenerateKey() *PrivateKey {
	var seed Seed
	_, _ = rand.Read(seed[:]) // never fails
	return NewPrivateKey(seed)
}

// NewPrivateKey derives the key of seed.
func NewPrivateKey(seed Seed) *PrivateKey {
	scalar := newSecretKey(seed)
	return &PrivateKey{seed, scalar, scalar.PublicKey()}
}

// Seed returns the secret from which NewPrivateKey derives k.
func (k *PrivateKey) Seed() Seed { return k.seed }

// PublicKey returns the public half of k.
func (k *PrivateKey) PublicKey() PublicKey { return k.publicKey }

// Sign signs message.
func (k *PrivateKey) Sign(message []byte) Signature { return k.scalar.Sign(message, signatureDomain) }

// ProvePossession returns the proof that PublicKey.VerifyPossession checks.
func (k *PrivateKey) ProvePossession() Signature {
	publicKey := k.publicKey // cgo rejects a pointer into a struct that holds other pointers
	return k.scalar.Sign(publicKey[:], possessionDomain)
}

// VerifyPossession checks that k is a valid key and that its presenter holds the private key.
func (k PublicKey) VerifyPossession(proof Signature) error {
	return VerifyPossessions([]PublicKey{k}, []Signature{proof})
}

// VerifyPossessions is VerifyPossession for one or more keys, with one final exponentiation. Its
// error does not identify the invalid proof.
func VerifyPossessions(keys []PublicKey, proofs []Signature) error {
	equations := make([]equation, len(keys))
	for i, key := range keys {
		point := decodeG2(key)
		if point == nil || !point.IsInSubgroup() {
			return fmt.Errorf("%w: key=%x is not in G2", ErrInvalidSignature, key[:8])
		}
		equations[i] = equation{hashMessage(key[:], possessionDomain), proofs[i].decompress(), point}
	}
	if !checkEquations(equations...) {
		return fmt.Errorf("%w: proof of possession in a batch of %d", ErrInvalidSignature, len(keys))
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler with base64.
func (k PublicKey) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, k[:]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(k) {
		return fmt.Errorf("%w: BLS public key %.32q is not %d bytes in base64", codec.ErrMalformed, text, len(k))
	}
	*k = PublicKey(decoded)
	return nil
}

// decompress returns nil if s is not on the curve. It performs no subgroup check.
func (s Signature) decompress() *g1Point { return decodeG1(s) }
