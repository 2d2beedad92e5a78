package epoch

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// One unit of capacity admits a record of UnitLength bytes with a lease of UnitLease milliseconds.
const (
	UnitLength = 400
	UnitLease  = 120 * second
)

// LongLease is the MinLease, in milliseconds, of the tickets whose units count half against Parameters.CohortCapacity.
const LongLease = 2 * UnitLease

// Refusals that a new ticket resolves.
var (
	// ErrTicketExpired reports a record issued after its ticket expired.
	ErrTicketExpired = errors.New("ticket expired")
	// ErrTicketExceeded reports a record that is larger, or has a shorter lease, than its ticket allows.
	ErrTicketExceeded = errors.New("record exceeds the limits of its ticket")
)

// CountUnits returns the units that a record of recordLength bytes needs. lease is in milliseconds,
// and 0 for a withdrawal.
func CountUnits(recordLength int, lease int64) int {
	unitCount := max((recordLength+UnitLength-1)/UnitLength, 1)
	if lease <= 0 {
		return unitCount
	}
	return max(unitCount, int((UnitLease+lease-1)/lease))
}

// CountRecordUnits returns the units that r needs.
func CountRecordUnits(r record.Record) int {
	return CountUnits(r.CountedLength(), r.ExpiresAt()-r.IssuedAt())
}

// Ticket admits one key to one topic. Key and topic are signed but not stored: the record that the
// ticket accompanies supplies them.
type Ticket struct {
	// Slot is the one of the key's limited topic slots that the directory bound to the topic.
	Slot      uint16 `cbor:"1,keyasint"`
	ExpiresAt int64  `cbor:"2,keyasint"`
	// UnitCount is the capacity that the directory reserved. It fixes a maximum record length of
	// UnitCount × UnitLength and a minimum lease of UnitLease / UnitCount. It is 0 in a ticket of
	// version 1, which has neither limit.
	UnitCount uint8 `cbor:"3,keyasint"`
	// Signatures come from f+1 authorities, so at least one is honest.
	Signatures []AuthoritySignature `cbor:"4,keyasint"`
	// MinLease is 0 or, from protocol version 4 on, LongLease. The ticket admits withdrawals, and no shorter lease.
	MinLease int64 `cbor:"5,keyasint,omitempty"`
}

// ticketFields is Ticket without its CBOR methods.
type ticketFields Ticket

type ticketVersion1 struct {
	_          struct{} `cbor:",toarray"`
	Slot       uint16
	ExpiresAt  int64
	Signatures []AuthoritySignature
}

func (t *Ticket) isVersion1() bool { return t.UnitCount == 0 }

// MarshalCBOR implements cbor.Marshaler.
func (t *Ticket) MarshalCBOR() ([]byte, error) {
	if t.isVersion1() {
		return codec.Encode(ticketVersion1{Slot: t.Slot, ExpiresAt: t.ExpiresAt, Signatures: t.Signatures}), nil
	}
	return codec.Encode((*ticketFields)(t)), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (t *Ticket) UnmarshalCBOR(data []byte) error {
	*t = Ticket{}
	if !codec.IsArray(data) {
		return codec.Decode(data, (*ticketFields)(t))
	}
	var decoded ticketVersion1
	err := codec.Decode(data, &decoded)
	*t = Ticket{Slot: decoded.Slot, ExpiresAt: decoded.ExpiresAt, Signatures: decoded.Signatures}
	return err
}

// ComputeDigest returns the message that authorities sign.
func (t *Ticket) ComputeDigest(network record.NetworkID, provider record.PublicKey, topic record.TopicID) merkle.Hash {
	if t.isVersion1() {
		return codec.ComputeDigest("cohortnet/ticket/1", network[:], provider[:], topic[:], t.Slot, t.ExpiresAt)
	}
	if t.MinLease != 0 {
		return codec.ComputeDigest("cohortnet/ticket/3", network[:], provider[:], topic[:], t.Slot, t.ExpiresAt, t.UnitCount, t.MinLease)
	}
	return codec.ComputeDigest("cohortnet/ticket/2", network[:], provider[:], topic[:], t.Slot, t.ExpiresAt, t.UnitCount)
}

// Covers reports whether the length and the lease of r are within the limits of t.
func (t *Ticket) Covers(r record.Record) bool {
	return t.isVersion1() || CountRecordUnits(r) <= int(t.UnitCount) && (r.IsWithdrawal() || r.Lease() >= t.MinLease)
}

// QueueTicket checks that the encoded ticket covers r's issue time, length and lease, and adds its signatures to
// batch. The ticket admits r only if the batch then verifies.
func (h *Header) QueueTicket(batch *record.Batch, encoded []byte, r record.Record) error {
	var ticket Ticket
	if err := codec.Decode(encoded, &ticket); err != nil {
		return fmt.Errorf("decode ticket: %w", err)
	}
	// Members store and relay encoded, and the decoder would ignore any amount of padding in it.
	if !bytes.Equal(encoded, codec.Encode(&ticket)) {
		return fmt.Errorf("%w: ticket of %d bytes is not in its deterministic encoding", codec.ErrMalformed, len(encoded))
	}
	if r.IssuedAt() >= ticket.ExpiresAt {
		return fmt.Errorf("%w: expiresAt=%d, record issuedAt=%d", ErrTicketExpired, ticket.ExpiresAt, r.IssuedAt())
	}
	if ticket.MinLease != 0 && (ticket.MinLease != LongLease || !h.HasVersion4()) {
		return fmt.Errorf("%w: protocolVersion=%d accepts no ticket with minLease=%d ms", ErrTicketExceeded, h.ProtocolVersion, ticket.MinLease)
	}
	if !ticket.Covers(r) {
		return fmt.Errorf("%w: ticket has unitCount=%d and minLease=%d ms, record needs %d and has lease=%d ms",
			ErrTicketExceeded, ticket.UnitCount, ticket.MinLease, CountRecordUnits(r), r.Lease())
	}
	return queueSignatures(batch, h.TicketSigners, ticket.ComputeDigest(h.Network, r.Provider(), r.Topic()),
		ticket.Signatures, h.getTicketQuorumSize())
}

func (h *Header) getTicketQuorumSize() int {
	// A header of version 1 has no TicketQuorumSize, and each of its replacements kept the authority count.
	return cmp.Or(h.TicketQuorumSize, certificate.ComputeFaultLimit(len(h.TicketSigners)-len(h.Replacements))+1)
}
