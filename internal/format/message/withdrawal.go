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

// A TicketRequest is encoded as the shortest of these that holds its values, because earlier releases know only the shorter ones.
type (
	basicTicketRequest struct {
		_         struct{} `cbor:",toarray"`
		Topic     record.TopicID
		UnitCount uint8
	}
	datedTicketRequest struct {
		_           struct{} `cbor:",toarray"`
		Topic       record.TopicID
		UnitCount   uint8
		WithdrawnAt int64
	}
	fullTicketRequest TicketRequest
)

// MarshalCBOR implements cbor.Marshaler.
func (r TicketRequest) MarshalCBOR() ([]byte, error) {
	switch {
	case r.HasLongLease:
		return codec.Encode(fullTicketRequest(r)), nil
	case r.WithdrawnAt != 0:
		return codec.Encode(datedTicketRequest{Topic: r.Topic, UnitCount: r.UnitCount, WithdrawnAt: r.WithdrawnAt}), nil
	default:
		return codec.Encode(basicTicketRequest{Topic: r.Topic, UnitCount: r.UnitCount}), nil
	}
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *TicketRequest) UnmarshalCBOR(data []byte) error {
	const datedFieldCount, fullFieldCount = 3, 4
	switch {
	case codec.IsArrayOf(data, fullFieldCount):
		return codec.Decode(data, (*fullTicketRequest)(r))
	case codec.IsArrayOf(data, datedFieldCount):
		var dated datedTicketRequest
		err := codec.Decode(data, &dated)
		*r = TicketRequest{Topic: dated.Topic, UnitCount: dated.UnitCount, WithdrawnAt: dated.WithdrawnAt}
		return err
	default:
		var basic basicTicketRequest
		err := codec.Decode(data, &basic)
		*r = TicketRequest{Topic: basic.Topic, UnitCount: basic.UnitCount}
		return err
	}
}
