package epoch

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// Header assigns every shard to a cohort. The cohorts that it creates start at ActivatesAt, and those
// of the previous header that it omits seal at that time. Split, merge and rotation are therefore one
// mechanism. A cohort has the same shards, parameters and protocol version in every header that lists it.
type Header struct {
	// ProtocolVersion is the protocol that the listed cohorts run.
	ProtocolVersion int              `cbor:"1,keyasint"`
	Network         record.NetworkID `cbor:"2,keyasint"`
	// Generation starts at 1 and grows by one with each header.
	Generation uint64 `cbor:"3,keyasint"`
	// Epoch grows when cohorts are reshuffled.
	Epoch       uint64 `cbor:"4,keyasint"`
	ActivatesAt int64  `cbor:"5,keyasint"`
	// ExpiresAt is not before the expiry of any listed cohort.
	ExpiresAt int64 `cbor:"6,keyasint"`
	// Seed is the randomness that shuffled the roster, released after the roster was agreed.
	Seed       [32]byte   `cbor:"7,keyasint"`
	RosterSize int        `cbor:"8,keyasint"`
	Parameters Parameters `cbor:"9,keyasint,omitzero"`
	// Cohorts is indexed like the cohorts of Layout.
	Cohorts []CohortInfo `cbor:"10,keyasint"`
	Layout  Layout       `cbor:"11,keyasint,omitzero"`
	// TicketSigners holds the keys that ticket signatures refer to by index: those of the genesis,
	// then those of later authorities. A retired key becomes zero once its tickets have expired.
	TicketSigners []record.PublicKey `cbor:"12,keyasint"`
	// Replacements leads from the genesis authorities to those that sign this header.
	Replacements []Replacement `cbor:"13,keyasint"`
	// Extensions starts with the digest of the previous header, from version 3 on; see LinkTo and SetDecisions.
	Extensions codec.Extensions `cbor:"14,keyasint,omitempty"`
	// TicketQuorumSize is f+1 of the smallest authority set whose tickets are still valid.
	TicketQuorumSize int `cbor:"15,keyasint,omitempty"`
	// BannedKeys holds ascending fingerprints; see IsBanned.
	BannedKeys []uint64 `cbor:"16,keyasint,omitempty"`
	// HasSections selects the digest of a HeaderCore; see SelectDigest.
	HasSections bool `cbor:"17,keyasint,omitempty"`
	// Regions, SharedStripes and TopicStripes commit to the replica lists, from version 4 on; see SetLists.
	// TopicStripes is in ascending order of its topics.
	Regions       []Region    `cbor:"20,keyasint,omitempty"`
	SharedStripes *StripeSet  `cbor:"21,keyasint,omitempty"`
	TopicStripes  []StripeSet `cbor:"22,keyasint,omitempty"`
	// Sample is the newest roster sample, or nil if every peer checks in. With it, RosterSize is an estimate of all reachable hosts.
	Sample *RosterSample `cbor:"23,keyasint,omitempty"`
}

// headerFields is Header without its CBOR methods.
type headerFields Header

// MarshalCBOR implements cbor.Marshaler. A header of protocol version 1 keeps its original encoding.
func (h *Header) MarshalCBOR() ([]byte, error) {
	if h.IsVersion1() {
		return codec.Encode(convertToVersion1(h)), nil
	}
	return codec.Encode((*headerFields)(h)), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (h *Header) UnmarshalCBOR(data []byte) error {
	if codec.IsArray(data) {
		return h.decodeVersion1(data)
	}
	*h = Header{}
	if err := codec.Decode(data, (*headerFields)(h)); err != nil {
		return err
	}
	return h.validateEncoding()
}

// validateEncoding rejects the headers whose digest would not cover all of their fields.
func (h *Header) validateEncoding() error {
	if len(h.Cohorts) > MaxCohortCount || len(h.TopicStripes) > MaxSplitCount {
		return fmt.Errorf("header has cohortCount=%d and stripeSetCount=%d, limits are %d and %d", len(h.Cohorts), len(h.TopicStripes), MaxCohortCount, MaxSplitCount)
	}
	// The signatures of a version 1 header do not cover the fields that version 2 added.
	if h.IsVersion1() {
		return errors.New("header has protocolVersion=1 and the encoding of version 2")
	}
	return nil
}

// ComputeDigest returns the message that authorities sign.
func (h *Header) ComputeDigest() merkle.Hash {
	switch {
	case h.IsVersion1():
		return codec.ComputeDigest("cohortnet/header/1", h)
	case h.HasSections:
		core := h.buildCore(h.buildSectionTree().Root())
		return core.computeDigest()
	}
	return codec.ComputeDigest("cohortnet/header/2", h)
}

// SelectDigest completes a draft that follows previous, which is nil for the first header. The header that activates
// Version4 keeps the digest and the fields of Version3, so that older releases verify it and report ErrUpgradeRequired.
func (h *Header) SelectDigest(previous *Header) {
	if h.HasSections = h.HasVersion4() && (previous == nil || previous.HasVersion4()); !h.HasSections {
		*h = Header{
			ProtocolVersion: h.ProtocolVersion, Network: h.Network, Generation: h.Generation, Epoch: h.Epoch, ActivatesAt: h.ActivatesAt, ExpiresAt: h.ExpiresAt,
			Seed: h.Seed, RosterSize: h.RosterSize, Parameters: h.Parameters, Cohorts: h.Cohorts, Layout: h.Layout, TicketSigners: h.TicketSigners,
			Replacements: h.Replacements, Extensions: h.Extensions, TicketQuorumSize: h.TicketQuorumSize, BannedKeys: h.BannedKeys,
		}
	}
}

// GetParameters returns the parameters in force under header. They are those of the genesis if header
// is nil or, as in version 1, has none.
func (g *Genesis) GetParameters(header *Header) *Parameters {
	if header == nil || header.Parameters.CohortSize == 0 {
		return &g.Parameters
	}
	return &header.Parameters
}

// AuthoritySignature is the Ed25519 signature of the authority at an index.
type AuthoritySignature struct {
	_         struct{} `cbor:",toarray"`
	Authority uint8
	Signature [ed25519.SignatureSize]byte
}

// SignAsAuthority signs the digest of a header or a ticket.
func SignAsAuthority(index int, key ed25519.PrivateKey, digest merkle.Hash) AuthoritySignature {
	return AuthoritySignature{Authority: uint8(index), Signature: [ed25519.SignatureSize]byte(ed25519.Sign(key, digest[:]))}
}

// queueSignatures adds signatures, which must be in ascending authority order, to batch.
func queueSignatures(batch *record.Batch, keys []record.PublicKey, digest merkle.Hash, signatures []AuthoritySignature, minCount int) error {
	if len(signatures) < minCount {
		return fmt.Errorf("%w: authority signatureCount=%d, quorumSize=%d", certificate.ErrNoQuorum, len(signatures), minCount)
	}
	for i, s := range signatures {
		if int(s.Authority) >= len(keys) || keys[s.Authority] == (record.PublicKey{}) || i > 0 && s.Authority <= signatures[i-1].Authority {
			return fmt.Errorf("%w: authority index=%d is unknown or not ascending", codec.ErrMalformed, s.Authority)
		}
		batch.Add(keys[s.Authority], digest[:], s.Signature[:])
	}
	return nil
}

// SignedHeader is a header with the signatures of more than two thirds of the authorities.
type SignedHeader struct {
	_          struct{} `cbor:",toarray"`
	Header     Header
	Signatures []AuthoritySignature
}

// VerifyHeader checks signed against the genesis and returns its header. It ignores expiry.
func (g *Genesis) VerifyHeader(signed *SignedHeader) (*Header, error) {
	if err := g.verifyWhole(signed, signed.Header.ComputeDigest()); err != nil {
		return nil, err
	}
	return &signed.Header, nil
}

// VerifyWholeView is VerifyHeader for the result of SignedHeader.View, which keeps the digest.
func (g *Genesis) VerifyWholeView(view *HeaderView) error {
	return g.verifyWhole(view.whole, view.GetDigest())
}

func (g *Genesis) verifyWhole(signed *SignedHeader, digest merkle.Hash) error {
	if err := g.verifySignatures(signed.Header.Network, signed.Header.Replacements, digest, signed.Signatures); err != nil {
		return fmt.Errorf("verify header: generation=%d: %w", signed.Header.Generation, err)
	}
	return nil
}

func (g *Genesis) verifySignatures(network record.NetworkID, chain []Replacement, digest merkle.Hash, signatures []AuthoritySignature) error {
	if network != g.NetworkID() {
		return fmt.Errorf("%w: header has network=%s, expected %s", codec.ErrMalformed, network, g.NetworkID())
	}
	authorities, err := g.ApplyReplacements(chain)
	if err != nil {
		return err
	}
	return authorities.verifyQuorum(digest, signatures)
}
