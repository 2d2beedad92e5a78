// Package record defines the self-signed statement "this key provides this topic until this time".
//
// Format version 1, with big-endian integers and times in Unix milliseconds:
//
//	offset  size  field
//	     0    12  "cohortnet/r1"
//	    12    32  network ID
//	    44    32  topic ID
//	    76    32  provider's Ed25519 public key
//	   108     8  issue time, which is also the sequence number
//	   116     8  expiry time; equal to the issue time in a withdrawal
//	   124     8  capacity
//	   132        addresses: uint16 byte length, then strings with a uint8 length each
//	              tags: the same
//	              payload: uint16 byte length, then the bytes
//	              endorsements, 104 bytes each: issuer key, expiry time, issuer's signature
//	          64  Ed25519 signature of all preceding bytes
//
// Format version 2 starts with "cohortnet/r2", and inserts two fields before the addresses:
//
//	132     8  content version, from 1 to the issue time
//	140     1  Flags
//
// Each of its endorsements ends with an operator name, which has a uint8 length.
//
// Each record has exactly one encoding. Signatures are checked under ZIP-215, so batch and single
// verification agree.
package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/multiformats/go-multiaddr"
	"golang.org/x/crypto/cryptobyte"

	"example.com/cohortnet/internal/format/codec"
)

// Limits on one record. Lengths are in bytes.
const (
	MaxAddressCount  = 8
	MaxAddressLength = 255
	MaxTagCount      = 16
	MaxTagLength     = 64
	MaxPayloadLength = 256
	// MaxLength limits Record.CountedLength, and MaxEncodedLength follows from it.
	MaxLength        = 1536
	MaxEncodedLength = MaxLength + version2FieldsLength + MaxEndorsementCount
)

const (
	magic          = "cohortnet/r1"
	version2Magic  = "cohortnet/r2"
	networkOffset  = len(magic)
	topicOffset    = networkOffset + 32
	providerOffset = topicOffset + 32
	issueOffset    = providerOffset + 32
	expiryOffset   = issueOffset + 8
	capacityOffset = expiryOffset + 8
	listsOffset    = capacityOffset + 8

	changeOffset         = listsOffset
	flagsOffset          = changeOffset + 8
	version2FieldsLength = 8 + 1

	// maxTimestamp keeps time arithmetic far from overflow. It lies in the year 6429.
	maxTimestamp = 1 << 47
)

// Content is what a provider signs. A withdrawal has ExpiresAt equal to IssuedAt.
type Content struct {
	Network      NetworkID
	Topic        TopicID
	IssuedAt     int64
	ExpiresAt    int64
	Capacity     uint64
	Addresses    []string // multiaddrs in text form
	Tags         []string
	Payload      []byte
	Endorsements []Endorsement
	// ChangedAt is the content version. 0 selects format version 1, which has no Flags and no operator names.
	ChangedAt int64
	Flags     Flags
}

// Record is a well-formed record whose signature has not necessarily been checked.
// Only Parse and Sign produce usable values. Returned slices must not be modified.
type Record struct{ data []byte }

// Sign validates content and signs it with key.
func Sign(key ed25519.PrivateKey, content Content) (Record, error) {
	for _, address := range content.Addresses {
		if _, err := multiaddr.NewMultiaddr(address); err != nil {
			return Record{}, fmt.Errorf("%w: address %.300q is not a multiaddr such as /ip4/192.0.2.1/tcp/4001", codec.ErrMalformed, address)
		}
	}
	signedBytes, err := encodeContent(GetPublicKey(key), content)
	if err != nil {
		return Record{}, err
	}
	return Parse(append(signedBytes, ed25519.Sign(key, signedBytes)...))
}

// Assemble returns the record of provider that has content and signature. Like Parse, it does not check the signature.
func Assemble(provider PublicKey, content Content, signature [ed25519.SignatureSize]byte) (Record, error) {
	signedBytes, err := encodeContent(provider, content)
	if err != nil {
		return Record{}, err
	}
	return Parse(append(signedBytes, signature[:]...))
}

func encodeContent(provider PublicKey, content Content) ([]byte, error) {
	const typicalLength = 256
	isVersion2, format := content.ChangedAt != 0, magic
	if isVersion2 {
		format = version2Magic
	} else if content.Flags != 0 || slices.ContainsFunc(content.Endorsements, Endorsement.HasOperator) {
		return nil, fmt.Errorf("%w: a record with changedAt=0 has no flags and no operator names", codec.ErrMalformed)
	}
	builder := cryptobyte.NewBuilder(append(make([]byte, 0, typicalLength), format...))
	builder.AddBytes(content.Network[:])
	builder.AddBytes(content.Topic[:])
	builder.AddBytes(provider[:])
	builder.AddUint64(uint64(content.IssuedAt))
	builder.AddUint64(uint64(content.ExpiresAt))
	builder.AddUint64(content.Capacity)
	if isVersion2 {
		builder.AddUint64(uint64(content.ChangedAt))
		builder.AddUint8(uint8(content.Flags))
	}
	addList(builder, "address", content.Addresses, MaxAddressLength)
	addList(builder, "tag", content.Tags, MaxTagLength)
	builder.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(content.Payload) })
	for _, endorsement := range content.Endorsements {
		builder.AddBytes(endorsement.encodeFixedFields())
		if isVersion2 {
			builder.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(endorsement.Operator)) })
		}
	}
	signedBytes, err := builder.Bytes()
	if err != nil {
		return nil, fmt.Errorf("%w: encode record: %w", codec.ErrMalformed, err)
	}
	return signedBytes, nil
}

func addList(builder *cryptobyte.Builder, field string, items []string, maxLength int) {
	builder.AddUint16LengthPrefixed(func(list *cryptobyte.Builder) {
		for _, item := range items {
			if len(item) > maxLength {
				list.SetError(fmt.Errorf("%s has %d bytes, limit is %d", field, len(item), maxLength))
			}
			list.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(item)) })
		}
	})
}

// Parse checks the structure and limits of data, but not its signature. The record aliases data.
func Parse(data []byte) (Record, error) {
	r := Record{data}
	if len(data) < listsOffset+ed25519.SignatureSize {
		return Record{}, fmt.Errorf("%w: record has %d bytes, expected %d to %d",
			codec.ErrMalformed, len(data), listsOffset+ed25519.SignatureSize, MaxLength)
	}
	parts, ok := r.splitSections()
	switch format := string(data[:len(magic)]); {
	case !ok || format != magic && format != version2Magic:
		return Record{}, fmt.Errorf("%w: record does not have format %q or %q", codec.ErrMalformed, magic, version2Magic)
	case r.IssuedAt() < 0 || r.ExpiresAt() < r.IssuedAt() || r.ExpiresAt() > maxTimestamp:
		return Record{}, fmt.Errorf("%w: record has issuedAt=%d, expiresAt=%d", codec.ErrMalformed, r.IssuedAt(), r.ExpiresAt())
	case r.IsVersion2() && (r.ChangedAt() < 1 || r.ChangedAt() > r.IssuedAt()):
		return Record{}, fmt.Errorf("%w: record has changedAt=%d, expected 1 to issuedAt=%d", codec.ErrMalformed, r.ChangedAt(), r.IssuedAt())
	case !r.Flags().isValid():
		return Record{}, fmt.Errorf("%w: record has flags=%#x", codec.ErrMalformed, r.Flags())
	case len(data) > MaxLength && r.CountedLength() > MaxLength:
		return Record{}, fmt.Errorf("%w: record has %d bytes, limit is %d; shorten the addresses, tags, payload or endorsements", codec.ErrMalformed, r.CountedLength(), MaxLength)
	case len(parts.payload) > MaxPayloadLength:
		return Record{}, fmt.Errorf("%w: payload has %d bytes, limit is %d", codec.ErrMalformed, len(parts.payload), MaxPayloadLength)
	}
	if err := r.validateEndorsements(parts.endorsements); err != nil {
		return Record{}, err
	}
	if err := validateList("address", parts.addresses, MaxAddressCount, MaxAddressLength); err != nil {
		return Record{}, err
	}
	if err := validateList("tag", parts.tags, MaxTagCount, MaxTagLength); err != nil {
		return Record{}, err
	}
	return r, nil
}

// sections holds the variable-length parts of a record.
type sections struct{ addresses, tags, payload, endorsements cryptobyte.String }

func (r Record) splitSections() (parts sections, ok bool) {
	input := cryptobyte.String(r.SignedBytes()[listsOffset:])
	ok = (!r.IsVersion2() || input.Skip(version2FieldsLength)) && input.ReadUint16LengthPrefixed(&parts.addresses) &&
		input.ReadUint16LengthPrefixed(&parts.tags) && input.ReadUint16LengthPrefixed(&parts.payload)
	parts.endorsements = input
	return parts, ok
}

func validateList(field string, list cryptobyte.String, maxCount, maxLength int) error {
	for count := 1; !list.Empty(); count++ {
		var item cryptobyte.String
		if !list.ReadUint8LengthPrefixed(&item) {
			return fmt.Errorf("%w: %s list is truncated", codec.ErrMalformed, field)
		}
		if count > maxCount {
			return fmt.Errorf("%w: %s list has more than %d items", codec.ErrMalformed, field, maxCount)
		}
		if err := validateText(field, item, maxLength); err != nil {
			return err
		}
	}
	return nil
}

func decodeList(list cryptobyte.String) (items []string) {
	for item := cryptobyte.String(nil); list.ReadUint8LengthPrefixed(&item); {
		items = append(items, string(item))
	}
	return items
}

// Bytes returns the whole encoding.
func (r Record) Bytes() []byte { return r.data }

// SignedBytes returns the part of the encoding that the signature covers.
func (r Record) SignedBytes() []byte { return r.data[:len(r.data)-ed25519.SignatureSize] }

// Signature returns the provider's Ed25519 signature.
func (r Record) Signature() []byte { return r.data[len(r.data)-ed25519.SignatureSize:] }

// Network returns the only network in which the record is valid.
func (r Record) Network() NetworkID { return NetworkID(r.data[networkOffset:]) }

// Topic returns the advertised topic.
func (r Record) Topic() TopicID { return TopicID(r.data[topicOffset:]) }

// Provider returns the signing key.
func (r Record) Provider() PublicKey { return PublicKey(r.data[providerOffset:]) }

// IssuedAt returns the issue time. It is also the sequence number, so ordering survives a lost disk.
func (r Record) IssuedAt() int64 { return int64(binary.BigEndian.Uint64(r.data[issueOffset:])) }

// ExpiresAt returns the first millisecond at which the lease no longer holds.
func (r Record) ExpiresAt() int64 { return int64(binary.BigEndian.Uint64(r.data[expiryOffset:])) }

// Capacity returns the provider's self-reported capacity, in application-defined units.
func (r Record) Capacity() uint64 { return binary.BigEndian.Uint64(r.data[capacityOffset:]) }

// IsVersion2 reports whether the record has the format "cohortnet/r2".
func (r Record) IsVersion2() bool { return r.data[len(magic)-1] == version2Magic[len(magic)-1] }

// ChangedAt returns the content version: the time of the request that the record carries.
// It is 0, for unknown, in format version 1.
func (r Record) ChangedAt() int64 {
	if !r.IsVersion2() {
		return 0
	}
	return int64(binary.BigEndian.Uint64(r.data[changeOffset:]))
}

// CountedLength returns the length that MaxLength and tickets limit: that of format version 1, plus the operator names.
func (r Record) CountedLength() int {
	if !r.IsVersion2() {
		return len(r.data)
	}
	return len(r.data) - version2FieldsLength - len(r.Endorsements())
}

// Addresses returns the advertised addresses. A provider can sign any printable text here.
func (r Record) Addresses() []string {
	parts, _ := r.splitSections()
	return decodeList(parts.addresses)
}

// Tags returns the advertised tags.
func (r Record) Tags() []string {
	parts, _ := r.splitSections()
	return decodeList(parts.tags)
}

// Payload returns the opaque application data.
func (r Record) Payload() []byte {
	parts, _ := r.splitSections()
	return parts.payload
}

// IsWithdrawal reports whether the record is a tombstone.
func (r Record) IsWithdrawal() bool { return r.ExpiresAt() == r.IssuedAt() }

// IsLive reports whether the record holds an unexpired lease at timestamp.
func (r Record) IsLive(timestamp int64) bool { return !r.IsWithdrawal() && timestamp < r.ExpiresAt() }

// ComputeDigest returns the SHA-256 hash of the whole encoding.
func (r Record) ComputeDigest() [sha256.Size]byte { return sha256.Sum256(r.data) }

// Supersedes reports whether r replaces other, a record of the same provider and topic.
// The later issue time wins, and the larger digest breaks a tie.
func (r Record) Supersedes(other Record) bool {
	if r.IssuedAt() != other.IssuedAt() || bytes.Equal(r.data, other.data) {
		return r.IssuedAt() > other.IssuedAt()
	}
	digest, otherDigest := r.ComputeDigest(), other.ComputeDigest()
	return bytes.Compare(digest[:], otherDigest[:]) > 0
}
