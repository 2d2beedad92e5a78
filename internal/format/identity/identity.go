// Package identity lets a provider prove to a seeker that it holds the key of its provider ID.
//
// The seeker sends a random challenge, and the provider returns an Ed25519 signature of
//
//	"cohortnet/identity-proof/1" network(32) key(32) challengeLength(1) challenge binding
//
// No other message that an identity key signs starts with that text and has that length, so a
// caller who chooses the challenge and the binding obtains no signature that is useful elsewhere.
package identity

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
)

const (
	domain             = "cohortnet/identity-proof/1"
	minChallengeLength = 16
	maxChallengeLength = 64
	maxBindingLength   = 512
)

// Statement is what a proof covers.
type Statement struct {
	// Challenge is 16 to 64 random bytes that the seeker uses once.
	Challenge []byte `json:"challenge"`
	// Binding names the connection, for example by the hash of the provider's TLS certificate. Each side
	// derives it by itself. If the provider took it from the seeker, an impostor could relay the proof.
	Binding string `json:"binding"`
}

// Encode returns the bytes that key signs.
func (s Statement) Encode(network record.NetworkID, key record.PublicKey) ([]byte, error) {
	if length := len(s.Challenge); length < minChallengeLength || length > maxChallengeLength {
		return nil, fmt.Errorf("%w: challenge has %d bytes, expected %d to %d", codec.ErrMalformed, length, minChallengeLength, maxChallengeLength)
	}
	if length := len(s.Binding); length == 0 || length > maxBindingLength {
		return nil, fmt.Errorf("%w: binding has %d bytes, expected 1 to %d", codec.ErrMalformed, length, maxBindingLength)
	}
	return slices.Concat([]byte(domain), network[:], key[:], []byte{byte(len(s.Challenge))}, s.Challenge, []byte(s.Binding)), nil
}

// Sign returns the proof of s.
func (s Statement) Sign(network record.NetworkID, key ed25519.PrivateKey) ([]byte, error) {
	encoded, err := s.Encode(network, record.GetPublicKey(key))
	if err != nil {
		return nil, err
	}
	return ed25519.Sign(key, encoded), nil
}

// Verify returns nil if signature is the result of Sign with the private half of key.
func (s Statement) Verify(network record.NetworkID, key record.PublicKey, signature []byte) error {
	encoded, err := s.Encode(network, key)
	if err == nil && !key.VerifySignature(encoded, signature) {
		err = fmt.Errorf("%w: provider=%s has not signed this challenge and binding", record.ErrInvalidSignature, key)
	}
	return err
}
