package message

import (
	"encoding/binary"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// maxHeaderQueryLength exceeds the encoding of a HeaderQuery with all known sections.
const maxHeaderQueryLength = 512

// HeaderQuery tells a server in which form the client takes headers. It travels at the start of a request's
// Padding, which earlier releases ignore. A request without one gets whole headers.
type HeaderQuery struct {
	// BaseGeneration, unless it is 0, names the client's latest whole header, whose digest has BaseFingerprint.
	BaseGeneration  uint64            `cbor:"1,keyasint,omitempty"`
	BaseFingerprint epoch.Fingerprint `cbor:"2,keyasint,omitempty"`
	// AcceptsProofs is set by a client that only looks up. The other fields matter only then.
	AcceptsProofs bool                 `cbor:"3,keyasint,omitempty"`
	KnownSections []epoch.KnownSection `cbor:"4,keyasint,omitempty"`
	// ChainDigest is the epoch.ComputeChainDigest of the client's latest header if HasHeader is set, and otherwise of its genesis.
	ChainDigest []byte `cbor:"5,keyasint,omitempty"`
	HasHeader   bool   `cbor:"6,keyasint,omitempty"`
}

// EncodeAsPadding returns the length of q's encoding in two bytes, and that encoding.
func (q *HeaderQuery) EncodeAsPadding() []byte {
	padding := codec.EncodeAfter([]byte{0, 0}, q)
	binary.BigEndian.PutUint16(padding, uint16(len(padding)-2))
	return padding
}

// HasHeaderQuery reports whether padding claims to start with a query. That of earlier releases is zero.
func HasHeaderQuery(padding []byte) bool {
	return len(padding) >= 2 && binary.BigEndian.Uint16(padding) > 0
}

// ParseHeaderQuery returns the query at the start of padding, or nil if there is no valid one.
func ParseHeaderQuery(padding []byte) *HeaderQuery {
	if !HasHeaderQuery(padding) {
		return nil
	}
	var query HeaderQuery
	length := int(binary.BigEndian.Uint16(padding))
	if length > min(len(padding)-2, maxHeaderQueryLength) || codec.Decode(padding[2:2+length], &query) != nil {
		return nil
	}
	return &query
}

// HeaderID names a header by its generation and its digest.
type HeaderID struct {
	_          struct{} `cbor:",toarray"`
	Generation uint64
	Digest     merkle.Hash
}
