package message

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// ForwardedRenewalOverhead is the encoded length of a ForwardedRenewal without its ticket, in bytes.
const ForwardedRenewalOverhead = 147

// FingerprintLength makes a collision between two records of an attacker cost 2^48 signatures.
const FingerprintLength = 12

// Fingerprint identifies a record together with its ticket.
type Fingerprint [FingerprintLength]byte

// ComputeFingerprint returns the fingerprint of entry.
func ComputeFingerprint(entry snapshot.Entry) Fingerprint {
	digest := sha256.Sum256(slices.Concat(entry.Record.Bytes(), entry.Ticket))
	return Fingerprint(digest[:])
}

// Fingerprints is encoded as one byte string.
type Fingerprints []Fingerprint

// MarshalBinary implements encoding.BinaryMarshaler.
func (f Fingerprints) MarshalBinary() (data []byte, _ error) {
	for _, fingerprint := range f {
		data = append(data, fingerprint[:]...)
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (f *Fingerprints) UnmarshalBinary(data []byte) error {
	if len(data)%FingerprintLength != 0 {
		return fmt.Errorf("%w: fingerprints have length=%d, expected a multiple of %d", codec.ErrMalformed, len(data), FingerprintLength)
	}
	*f = nil
	for chunk := range slices.Chunk(data, FingerprintLength) {
		*f = append(*f, Fingerprint(chunk))
	}
	return nil
}

// ForwardedWrites is one step in passing writes from a seat to a coordinator.
type ForwardedWrites struct {
	_             struct{} `cbor:",toarray"`
	Registrations []snapshot.Registration
	Renewals      []ForwardedRenewal
	// Offered lists writes that the sender holds. The coordinator replies with those that it lacks in Requested.
	Offered, Requested Fingerprints
}

// ForwardedRenewal is a registration without the content that it shares with the stored record, so its
// length does not depend on the record's. It keeps the ticket, which a coordinator needs if the state
// changes while its batch is pending.
type ForwardedRenewal struct {
	_         struct{} `cbor:",toarray"`
	Topic     record.TopicID
	Provider  record.PublicKey
	IssuedAt  int64
	Signature [ed25519.SignatureSize]byte
	Ticket    []byte
}

// NewForwardedRenewal returns the forwarded form of entry.
func NewForwardedRenewal(entry snapshot.Entry) ForwardedRenewal {
	r := entry.Record
	return ForwardedRenewal{
		Topic: r.Topic(), Provider: r.Provider(), IssuedAt: r.IssuedAt(), Signature: [ed25519.SignatureSize]byte(r.Signature()), Ticket: entry.Ticket,
	}
}

// Expand returns the unverified entry that r stands for if it renews stored.
func (r *ForwardedRenewal) Expand(stored record.Record) (snapshot.Entry, error) {
	renewed, err := stored.Renew(r.IssuedAt, r.Signature)
	return snapshot.Entry{Record: renewed, Ticket: r.Ticket, Grant: snapshot.ReadGrant(r.Ticket)}, err
}
