package epoch

import (
	"bytes"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// ErrTicketExpired reports a record issued after its ticket expired. A new ticket resolves it.
var ErrTicketExpired = errors.New("ticket expired")

// Ticket admits one key to one topic. Key and topic are signed but not stored: the record that the
// ticket accompanies supplies them.
type Ticket struct {
	_ struct{} `cbor:",toarray"`
	// Slot is the one of the key's limited topic slots that the directory bound to the topic.
	Slot      uint16
	ExpiresAt int64
	// Signatures come from f+1 authorities, so at least one is honest.
	Signatures []AuthoritySignature
}

// ComputeDigest returns the message that authorities sign.
func (t *Ticket) ComputeDigest(network record.NetworkID, provider record.PublicKey, topic record.TopicID) merkle.Hash {
	return codec.ComputeDigest("cohortnet/ticket/1", network[:], provider[:], topic[:], t.Slot, t.ExpiresAt)
}

// QueueTicket checks that the encoded ticket covers r's issue time, and adds its signatures to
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
	return queueSignatures(batch, h.TicketSigners, ticket.ComputeDigest(h.Network, r.Provider(), r.Topic()),
		ticket.Signatures, certificate.ComputeFaultLimit(len(h.TicketSigners)-len(h.Replacements))+1)
}
