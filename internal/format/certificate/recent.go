package certificate

import (
	"crypto/sha256"
	"slices"
	"sync"
)

// recentClaimCount exceeds the rounds during which a certificate is fresh.
const recentClaimCount = 8

// recentClaims is a ring buffer of valid claims on one KeySet. The zero value is empty.
type recentClaims struct {
	mutex   sync.Mutex
	digests [recentClaimCount][sha256.Size]byte
	// signatures is zero for a claim that only an aggregate has proven.
	signatures [recentClaimCount]Signature
	nextIndex  int
}

// computeDigest omits the signature. It is injective among claims that passed checkSigners, since only Message varies in length.
func (c Claim) computeDigest() [sha256.Size]byte {
	return sha256.Sum256(slices.Concat(c.Multisignature.Signers, c.Message))
}

// findSignature reports whether the signers of claim are known to have signed its message, and returns the signature if that is known too.
func (r *recentClaims) findSignature(claim Claim) (signature Signature, found bool) {
	digest := claim.computeDigest()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.Index(r.digests[:], digest); index >= 0 {
		return r.signatures[index], true
	}
	return Signature{}, false
}

func (r *recentClaims) containsClaim(claim Claim) bool {
	signature, _ := r.findSignature(claim)
	return signature != Signature{} && signature == claim.Multisignature.Signature
}

func (r *recentClaims) addClaim(claim Claim, signature Signature) {
	digest := claim.computeDigest()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch index := slices.Index(r.digests[:], digest); {
	case index < 0:
		r.digests[r.nextIndex], r.signatures[r.nextIndex] = digest, signature
		r.nextIndex = (r.nextIndex + 1) % recentClaimCount
	case signature != Signature{}:
		r.signatures[index] = signature
	}
}
