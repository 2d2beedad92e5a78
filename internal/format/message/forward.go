package message

import (
	"crypto/ed25519"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// ForwardedRenewalOverhead is the encoded length of a ForwardedRenewal without its ticket, in bytes.
const ForwardedRenewalOverhead = 147

// ForwardedWrites holds the writes that a seat passes to a coordinator.
type ForwardedWrites struct {
	_             struct{} `cbor:",toarray"`
	Registrations []snapshot.Registration
	Renewals      []ForwardedRenewal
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
