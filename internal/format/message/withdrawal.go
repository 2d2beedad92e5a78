package message

import (
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
)

// WithdrawalRetention is the time, in milliseconds, for which a directory of epoch.Version3 remembers a withdrawal or change.
const WithdrawalRetention = 30 * 24 * 60 * 60 * 1000

// WriteTimes holds the issue times of a key's latest withdrawal from a topic and of its latest reported change, or 0.
type WriteTimes struct {
	_                      struct{} `cbor:",toarray"`
	WithdrawnAt, ChangedAt int64
}

// GetLatest returns the later of the times.
func (t WriteTimes) GetLatest() int64 { return max(t.WithdrawnAt, t.ChangedAt) }

// WriteHistory is what the directory knows of a key's writes to a topic.
type WriteHistory struct {
	WriteTimes
	// RememberedSince is that of FindWithdrawalResponse.
	RememberedSince int64
}

// FindWithdrawalRequest asks an authority for the WriteTimes of Key in Topic.
type FindWithdrawalRequest struct {
	_     struct{} `cbor:",toarray"`
	Key   record.PublicKey
	Topic record.TopicID
	// Nonce is random. It binds the response to this request.
	Nonce [16]byte
}

// FindWithdrawalResponse is one authority's view. A peer believes what f+1 authorities agree on.
type FindWithdrawalResponse struct {
	_     struct{} `cbor:",toarray"`
	Times WriteTimes
	// LedgerTime is the time of the latest block that the authority has applied, or 0 if its ledger is not current.
	LedgerTime int64
	// RememberedSince is the end of the latest return to a version before epoch.Version3, or 0. Times can lack earlier writes.
	RememberedSince int64
	Signature       []byte
}

// ComputeDigest returns the message that the authority signs in its response to request.
func (r *FindWithdrawalResponse) ComputeDigest(network record.NetworkID, request *FindWithdrawalRequest) []byte {
	digest := codec.ComputeDigest("cohortnet/withdrawal/1", network[:], request, r.Times, r.LedgerTime, r.RememberedSince)
	return digest[:]
}

// basicTicketRequest is the encoding of a TicketRequest without WithdrawnAt, and datedTicketRequest that of one with it.
type (
	basicTicketRequest struct {
		_         struct{} `cbor:",toarray"`
		Topic     record.TopicID
		UnitCount uint8
	}
	datedTicketRequest TicketRequest
)

// datedTicketRequestHead starts a CBOR array of three elements.
const datedTicketRequestHead = 0x83

// MarshalCBOR implements cbor.Marshaler.
func (r TicketRequest) MarshalCBOR() ([]byte, error) {
	if r.WithdrawnAt == 0 {
		return codec.Encode(basicTicketRequest{Topic: r.Topic, UnitCount: r.UnitCount}), nil
	}
	return codec.Encode(datedTicketRequest(r)), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *TicketRequest) UnmarshalCBOR(data []byte) error {
	if len(data) > 0 && data[0] == datedTicketRequestHead {
		return codec.Decode(data, (*datedTicketRequest)(r))
	}
	var basic basicTicketRequest
	err := codec.Decode(data, &basic)
	*r = TicketRequest{Topic: basic.Topic, UnitCount: basic.UnitCount}
	return err
}
