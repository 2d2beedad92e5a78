package record

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"hash/maphash"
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

// Lease returns the length of the lease in milliseconds. It is 0 for a withdrawal.
func (r Record) Lease() int64 { return r.ExpiresAt() - r.IssuedAt() }

// HasSameContent reports whether r and other differ at most in issue time and signature. The format and the content version count as content.
func (r Record) HasSameContent(other Record) bool {
	return r.Lease() == other.Lease() && bytes.Equal(r.data[:issueOffset], other.data[:issueOffset]) &&
		bytes.Equal(r.SignedBytes()[capacityOffset:], other.SignedBytes()[capacityOffset:])
}

// HasSameAdvertisement is HasSameContent for what a seeker receives: it ignores the format and the content version.
func (r Record) HasSameAdvertisement(other Record) bool {
	if r.HasSameContent(other) {
		return true
	}
	parts, _ := r.splitSections()
	otherParts, _ := other.splitSections()
	return r.Lease() == other.Lease() && r.Capacity() == other.Capacity() && r.IsReachable() == other.IsReachable() &&
		bytes.Equal(r.data[networkOffset:issueOffset], other.data[networkOffset:issueOffset]) && bytes.Equal(parts.addresses, otherParts.addresses) &&
		bytes.Equal(parts.tags, otherParts.tags) && bytes.Equal(parts.payload, otherParts.payload) && slices.Equal(r.Endorsements(), other.Endorsements())
}

// HashContent returns a hash that is equal for the records of one topic and provider that have the same content.
func (r Record) HashContent(seed maphash.Seed) uint64 {
	return maphash.Bytes(seed, r.SignedBytes()[capacityOffset:]) ^ uint64(r.Lease())
}

// Content returns what the provider signed.
func (r Record) Content() Content {
	return Content{
		Network: r.Network(), Topic: r.Topic(), IssuedAt: r.IssuedAt(), ExpiresAt: r.ExpiresAt(),
		Capacity: r.Capacity(), Addresses: r.Addresses(), Tags: r.Tags(), Payload: r.Payload(), Endorsements: r.Endorsements(),
		ChangedAt: r.ChangedAt(), Flags: r.Flags(),
	}
}

// ConvertToVersion1 returns c without the content version, the flags and the endorsements that name an operator.
func (c Content) ConvertToVersion1() Content {
	c.ChangedAt, c.Flags, c.Endorsements = 0, 0, slices.DeleteFunc(slices.Clone(c.Endorsements), Endorsement.HasOperator)
	return c
}
