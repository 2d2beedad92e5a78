// Package ifma verifies batches of Ed25519 signatures with the AVX-512 IFMA instructions, eight curve points at a time.
//
// It accepts the signatures that ZIP-215 accepts, except under keys of small order: S must be below the
// group order, A and R may have non-canonical encodings, and the equation is cofactored. With random
// 128-bit coefficients z and challenges h = SHA-512(R || A || message), it checks
//
//	8 * (sum(z * R) + sum(z * h * A) - sum(z * S) * B) = 0
//
// by Straus's method with signed 4-bit windows. A batch with an invalid signature passes with a probability of at most 2^-128.
// VerifyCofactorless applies stricter rules, to one signature per lane.
//
// Nothing here takes constant time, so the package must never receive a secret.
package ifma

//go:generate go run ./generate

// GroupLength is the number of signatures that VerifyCofactorless checks at once.
const GroupLength = 8

// SignedMessage is one element of a batch.
type SignedMessage struct {
	Key                [32]byte
	Message, Signature []byte
}
