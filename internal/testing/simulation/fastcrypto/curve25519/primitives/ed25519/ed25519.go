// Package ed25519 is a substitute for the part of curve25519-voi that package record uses. Only
// simulation sweeps link it.
//
// It verifies real signatures with crypto/ed25519, and caches the valid ones for the whole process,
// so that a signature costs one verification however many simulated peers check it.
package ed25519

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"sync/atomic"
)

// VerifyOptions is accepted and ignored.
type VerifyOptions struct {
	AllowSmallOrderA, AllowSmallOrderR, AllowNonCanonicalA, AllowNonCanonicalR, CofactorlessVerify bool
}

// Options is accepted and ignored.
type Options struct{ Verify *VerifyOptions }

// VerifyOptionsZIP_215 is accepted and ignored.
var VerifyOptionsZIP_215 = &VerifyOptions{} //nolint:revive // the name is that of curve25519-voi

type signedMessage struct{ key, message, signature []byte }

// validSignatures is a direct-mapped cache, indexed by the first bytes of the signature.
var validSignatures [1 << 18]atomic.Pointer[signedMessage]

// VerifyWithOptions reports whether signature is key's signature of message.
func VerifyWithOptions(key, message, signature []byte, _ *Options) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	entry := &validSignatures[binary.LittleEndian.Uint32(signature)%uint32(len(validSignatures))]
	if cached := entry.Load(); cached != nil && bytes.Equal(cached.signature, signature) && bytes.Equal(cached.key, key) && bytes.Equal(cached.message, message) {
		return true
	}
	if !ed25519.Verify(key, message, signature) {
		return false
	}
	entry.Store(&signedMessage{bytes.Clone(key), bytes.Clone(message), bytes.Clone(signature)})
	return true
}

// BatchVerifier verifies each signature when it is added.
type BatchVerifier struct{ hasInvalidSignature bool }

// NewBatchVerifierWithCapacity returns an empty batch.
func NewBatchVerifierWithCapacity(int) *BatchVerifier { return &BatchVerifier{} }

// ForceNoPublicKeyExpansion returns v.
func (v *BatchVerifier) ForceNoPublicKeyExpansion() *BatchVerifier { return v }

// AddWithOptions adds one signature.
func (v *BatchVerifier) AddWithOptions(key, message, signature []byte, options *Options) {
	if !VerifyWithOptions(key, message, signature, options) {
		v.hasInvalidSignature = true
	}
}

// VerifyBatchOnly reports whether every added signature is valid.
func (v *BatchVerifier) VerifyBatchOnly(any) bool { return !v.hasInvalidSignature }
