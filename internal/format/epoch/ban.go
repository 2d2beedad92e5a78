package epoch

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/cohortnet/internal/format/record"
)

// MaxBannedKeyCount bounds the list of banned keys in a header.
const MaxBannedKeyCount = 4096

// IsBanned reports whether the authorities have voided the tickets of key.
func (h *Header) IsBanned(key record.PublicKey) bool {
	if len(h.BannedKeys) == 0 {
		return false
	}
	_, isListed := slices.BinarySearch(h.BannedKeys, h.computeFingerprint(key))
	return isListed
}

// SetBannedKeys makes IsBanned true for exactly keys. h.Seed must be final.
func (h *Header) SetBannedKeys(keys []record.PublicKey) {
	h.BannedKeys = nil
	for _, key := range keys {
		h.BannedKeys = append(h.BannedKeys, h.computeFingerprint(key))
	}
	slices.Sort(h.BannedKeys)
}

// computeFingerprint is salted with the seed. To have a rival banned along with itself, an attacker
// would have to find a 64-bit second preimage within one epoch.
func (h *Header) computeFingerprint(key record.PublicKey) uint64 {
	digest := sha256.Sum256(slices.Concat(h.Seed[:], key[:]))
	return binary.BigEndian.Uint64(digest[:])
}
