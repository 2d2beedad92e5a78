package gocurve

import (
	"crypto/sha256"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	"github.com/cloudflare/circl/sign/bls"
)

// SecretKey signs in constant time.
type SecretKey struct{ scalar circl.Scalar }

// NewSecretKey implements KeyGen of draft-irtf-cfrg-bls-signature-04.
func NewSecretKey(seed [32]byte) *SecretKey {
	salt := sha256.Sum256([]byte("BLS-SIG-KEYGEN-SALT-"))
	generated, err := bls.KeyGen[bls.KeyG2SigG1](seed[:], salt[:], nil)
	if err != nil {
		panic(err) // It needs a short seed, or eight hashes that are zero.
	}
	encoded, _ := generated.MarshalBinary() // never fails
	key := new(SecretKey)
	key.scalar.SetBytes(encoded)
	return key
}

// PublicKey returns the compressed public key.
func (k *SecretKey) PublicKey() [96]byte {
	var point circl.G2
	point.ScalarMult(&k.scalar, circl.G2Generator())
	return [96]byte(point.BytesCompressed())
}

// Sign returns the compressed signature of message.
func (k *SecretKey) Sign(message []byte, domain string) [48]byte {
	var point circl.G1
	point.Hash(message, []byte(domain))
	point.ScalarMult(&k.scalar, &point)
	return [48]byte(point.BytesCompressed())
}
