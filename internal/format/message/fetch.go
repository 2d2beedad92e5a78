package message

import (
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
)

// MaxFetchRequestLength is the limit on an encoded FetchRequest, in bytes.
const MaxFetchRequestLength = 20_000

// FetchRequest asks the recipient's seat in Cohort for certified data. Exactly one of the next three fields is set.
// It is anonymous, and each response proves itself.
type FetchRequest struct {
	Cohort epoch.CohortID `cbor:"0,keyasint"`
	// GetCertificate is answered with Certificate: a seal, or else the latest checkpoint.
	GetCertificate bool `cbor:"1,keyasint,omitempty"`
	// Lanes is answered with Batches or, if they are compacted, with a Certificate whose state covers them.
	Lanes *LaneRequest `cbor:"2,keyasint,omitempty"`
	Pages *PageRequest `cbor:"3,keyasint,omitempty"`
	// AcceptsCompression allows FetchResponse.CompressedPages. Earlier releases ignore it.
	AcceptsCompression bool `cbor:"4,keyasint,omitempty"`
}

// IsBulk reports whether r is part of a state transfer, which must not delay rounds.
func (r *FetchRequest) IsBulk() bool { return r.Pages != nil }

// FetchResponse is empty if the seat lacks the requested data.
type FetchResponse struct {
	Certificate *snapshot.Certificate `cbor:"1,keyasint,omitempty"`
	Batches     []CertifiedBatch      `cbor:"2,keyasint,omitempty"`
	// Inventory is the preimage of a checkpoint's Inventory digest.
	Inventory []byte      `cbor:"3,keyasint,omitempty"`
	Pages     []PageDelta `cbor:"4,keyasint,omitempty"`
	// CompressedPages replaces Pages with a Snappy block of their encoding.
	CompressedPages []byte `cbor:"5,keyasint,omitempty"`
}

// LaneRequest asks for the certified batches above Held, up to Target.
type LaneRequest struct {
	_      struct{} `cbor:",toarray"`
	Held   snapshot.Vector
	Target snapshot.Vector
}

// CertifiedBatch is a batch with the certificate that names it.
type CertifiedBatch struct {
	_           struct{} `cbor:",toarray"`
	Certificate snapshot.Certificate
	Content     BatchContent
}

// PageRequest asks for pages of the state with the digest Inventory or, without Pages, for its inventory.
type PageRequest struct {
	_         struct{} `cbor:",toarray"`
	Inventory merkle.Hash
	// Salt keys the fingerprints, so that no provider can make two of them collide.
	Salt  uint64
	Pages []PageQuery
}

// PageQuery names one page and the entries in its range that the requester already holds.
type PageQuery struct {
	_     struct{} `cbor:",toarray"`
	Index int
	// Fingerprints has four bytes per entry.
	Fingerprints []byte
}

// PageDelta answers a PageQuery.
type PageDelta struct {
	_     struct{} `cbor:",toarray"`
	Index int
	// Retained selects the fingerprinted entries that belong to the page. Entries holds the others.
	Retained certificate.Bitmap
	Entries  snapshot.EntryList
}
