package epoch

import (
	"crypto/ed25519"
	"fmt"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// Header assigns every shard to a cohort for one generation. It also orders the previous
// generation to seal at ActivatesAt, which makes split, merge and reshuffle one mechanism.
type Header struct {
	_       struct{} `cbor:",toarray"`
	Network record.NetworkID
	// Generation starts at 1 and grows by one with each header.
	Generation uint64
	// Epoch grows when cohorts are reshuffled. Headers of one epoch list the same descriptors.
	Epoch       uint64
	ActivatesAt int64
	ExpiresAt   int64
	// Seed is the randomness that shuffled the roster, released after the roster was agreed.
	Seed       [32]byte
	RosterSize int
	// Descriptors holds the digest of each cohort's descriptor.
	Descriptors []merkle.Hash
	Layout      Layout
	// TicketSigners holds the keys that ticket signatures refer to by index: those of the genesis,
	// then one per replacement. A replaced key becomes zero once its tickets have expired.
	TicketSigners []record.PublicKey
	// Replacements leads from the genesis authorities to those that sign this header.
	Replacements codec.List[Replacement]
}

// ComputeDigest returns the message that authorities sign.
func (h *Header) ComputeDigest() merkle.Hash { return codec.ComputeDigest("cohortnet/header/1", h) }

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
	header := &signed.Header
	if header.Network != g.NetworkID() {
		return nil, fmt.Errorf("%w: header has network=%s, expected %s", codec.ErrMalformed, header.Network, g.NetworkID())
	}
	authorities, err := g.ApplyReplacements(header.Replacements)
	if err == nil {
		err = authorities.verifyQuorum(header.ComputeDigest(), signed.Signatures)
	}
	if err != nil {
		return nil, fmt.Errorf("verify header: generation=%d: %w", header.Generation, err)
	}
	return header, nil
}
