package record

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
)

// Renew returns the record that has the content and lease length of r, and the given issue time and
// signature. It does not check the signature.
func (r Record) Renew(issuedAt int64, signature [ed25519.SignatureSize]byte) (Record, error) {
	data := slices.Concat(r.SignedBytes(), signature[:])
	binary.BigEndian.PutUint64(data[issueOffset:], uint64(issuedAt))
	binary.BigEndian.PutUint64(data[expiryOffset:], uint64(issuedAt+r.ExpiresAt()-r.IssuedAt()))
	return Parse(data)
}
