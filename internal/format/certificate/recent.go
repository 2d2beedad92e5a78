package certificate

import (
	"crypto/sha256"
	"slices"
	"sync"
)

// recentClaimCount exceeds the rounds during which a certificate is fresh.
const recentClaimCount = 8

// recentClaims is a ring buffer of the digests of claims on one KeySet. The zero value is empty.
type recentClaims struct {
	mutex     sync.Mutex
	digests   [recentClaimCount][sha256.Size]byte
	nextIndex int
}

// computeDigest is injective among claims that passed checkSigners, since only Message varies in length.
func (c Claim) computeDigest() [sha256.Size]byte {
	return sha256.Sum256(slices.Concat(c.Multisignature.Signature[:], c.Multisignature.Signers, c.Message))
}

func (r *recentClaims) containsClaim(claim Claim) bool {
	digest := claim.computeDigest()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Contains(r.digests[:], digest)
}

func (r *recentClaims) addClaim(claim Claim) {
	digest := claim.computeDigest()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.digests[r.nextIndex], r.nextIndex = digest, (r.nextIndex+1)%recentClaimCount
}
