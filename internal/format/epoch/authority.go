package epoch

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// MaxReplacementCount bounds the chain of replacements that every header carries.
const MaxReplacementCount = 64

// EncryptionKey is an X25519 public key. Its text form is hexadecimal.
type EncryptionKey [32]byte

// MarshalText implements encoding.TextMarshaler.
func (k EncryptionKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *EncryptionKey) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(k) {
		return fmt.Errorf("%w: encryption key %.32q is not %d bytes in hexadecimal", codec.ErrMalformed, text, len(k))
	}
	*k = EncryptionKey(decoded)
	return nil
}

// Authority is one member of the directory. Peers use only Key and Address.
type Authority struct {
	// Key signs headers and tickets.
	Key record.PublicKey `json:"key"`
	// Address is the UDP address at which peers reach the authority.
	Address netip.AddrPort `json:"address"`
	// ConsensusKey authenticates the authority's consensus votes and connections.
	ConsensusKey record.PublicKey `json:"consensus_key"`
	// ConsensusAddress is the TCP address at which the other authorities reach it.
	ConsensusAddress netip.AddrPort `json:"consensus_address"`
	// EncryptionKey receives the authority's shares of the seed keys.
	EncryptionKey EncryptionKey `json:"encryption_key"`
}

// AuthoritySet lists the authorities by index.
type AuthoritySet []Authority

// FindIndex returns the index of the authority that signs with key, or -1.
func (s AuthoritySet) FindIndex(key record.PublicKey) int {
	return slices.IndexFunc(s, func(authority Authority) bool { return authority.Key == key })
}

// WeakQuorumSize returns f+1, the smallest number of authorities that includes an honest one.
func (s AuthoritySet) WeakQuorumSize() int { return certificate.ComputeFaultLimit(len(s)) + 1 }

// QuorumSize returns the smallest number of authorities that exceeds two thirds.
func (s AuthoritySet) QuorumSize() int { return certificate.ComputeQuorumSize(len(s)) }

func (s AuthoritySet) listKeys() []record.PublicKey {
	keys := make([]record.PublicKey, len(s))
	for i, authority := range s {
		keys[i] = authority.Key
	}
	return keys
}

func (s AuthoritySet) verifyQuorum(digest merkle.Hash, signatures []AuthoritySignature) error {
	batch := record.NewBatch(len(s))
	if err := queueSignatures(batch, s.listKeys(), digest, signatures, s.QuorumSize()); err != nil {
		return err
	}
	return batch.Verify()
}

// Replacement gives the authority index Index to Successor. It is signed by a quorum of the
// authorities that precede it.
type Replacement struct {
	_          struct{} `cbor:",toarray"`
	Index      uint8
	Successor  Authority
	Signatures []AuthoritySignature
}

// ComputeDigest returns the message that authorities sign when previousCount replacements precede r.
func (r *Replacement) ComputeDigest(network record.NetworkID, previousCount int) merkle.Hash {
	return codec.ComputeDigest("cohortnet/replacement/1", network[:], previousCount, r.Index, r.Successor)
}

// ApplyReplacements verifies a chain of replacements and returns the authorities at its end.
func (g *Genesis) ApplyReplacements(replacements []Replacement) (AuthoritySet, error) {
	if len(replacements) > MaxReplacementCount {
		return nil, fmt.Errorf("%w: replacementCount=%d, limit is %d", codec.ErrMalformed, len(replacements), MaxReplacementCount)
	}
	authorities := AuthoritySet(slices.Clone(g.Authorities))
	for i, replacement := range replacements {
		if int(replacement.Index) >= len(authorities) {
			return nil, fmt.Errorf("%w: replacements[%d] has unknown index=%d", codec.ErrMalformed, i, replacement.Index)
		}
		if err := authorities.verifyQuorum(replacement.ComputeDigest(g.networkID, i), replacement.Signatures); err != nil {
			return nil, fmt.Errorf("verify replacements[%d]: %w", i, err)
		}
		authorities[replacement.Index] = replacement.Successor
	}
	return authorities, nil
}

// ListAuthorityAddresses returns the UDP addresses of the authorities that signed a verified header,
// or those of the genesis if header is nil.
func (g *Genesis) ListAuthorityAddresses(header *Header) []netip.AddrPort {
	addresses := make([]netip.AddrPort, len(g.Authorities))
	for i, authority := range g.Authorities {
		addresses[i] = authority.Address
	}
	if header != nil {
		for _, replacement := range header.Replacements {
			addresses[replacement.Index] = replacement.Successor.Address
		}
	}
	return addresses
}

// ListTicketSigners returns the genesis keys followed by the successor's key of each replacement.
func (g *Genesis) ListTicketSigners(replacements []Replacement) []record.PublicKey {
	keys := g.GetAuthorityKeys()
	for _, replacement := range replacements {
		keys = append(keys, replacement.Successor.Key)
	}
	return keys
}
