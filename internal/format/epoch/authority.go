package epoch

import (
	"encoding/base64"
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

// Authority is one member of the directory. Peers use only Key, Address and Host.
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
	// Host and ConsensusHost are optional DNS names, whose records supersede the IP addresses above.
	// An empty name is not encoded, and so does not affect the network ID.
	Host          string `json:"host,omitempty"`
	ConsensusHost string `json:"consensus_host,omitempty"`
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
// authorities that precede it. The index after the last adds an authority, a Successor with the same
// keys moves one, and a zero Successor removes one, which lowers the later indexes.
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

// ApplyReplacement returns a copy of s with r applied. r.Index must not exceed len(s).
func (s AuthoritySet) ApplyReplacement(r *Replacement) AuthoritySet {
	before, after := s[:r.Index], s[min(int(r.Index)+1, len(s)):]
	if r.Successor == (Authority{}) {
		return slices.Concat(before, after)
	}
	return slices.Concat(before, AuthoritySet{r.Successor}, after)
}

// ApplyReplacements verifies a chain of replacements and returns the authorities at its end.
func (g *Genesis) ApplyReplacements(replacements []Replacement) (AuthoritySet, error) {
	if len(replacements) > MaxReplacementCount {
		return nil, fmt.Errorf("%w: replacementCount=%d, limit is %d", codec.ErrMalformed, len(replacements), MaxReplacementCount)
	}
	authorities := AuthoritySet(g.Authorities)
	for i, replacement := range replacements {
		if int(replacement.Index) > len(authorities) {
			return nil, fmt.Errorf("%w: replacements[%d] has unknown index=%d", codec.ErrMalformed, i, replacement.Index)
		}
		if err := authorities.verifyQuorum(replacement.ComputeDigest(g.networkID, i), replacement.Signatures); err != nil {
			return nil, fmt.Errorf("verify replacements[%d]: %w", i, err)
		}
		authorities = authorities.ApplyReplacement(&replacement)
	}
	return authorities, nil
}

// ListAuthoritySets returns the first authorities, followed by those after each verified replacement.
func (g *Genesis) ListAuthoritySets(replacements []Replacement) []AuthoritySet {
	sets := []AuthoritySet{g.Authorities}
	for i := range replacements {
		sets = append(sets, sets[i].ApplyReplacement(&replacements[i]))
	}
	return sets
}

// ListAuthorities returns the latest authorities that the genesis file or a verified header names.
// header may be nil. The caller must not modify the result.
func (g *Genesis) ListAuthorities(header *Header) AuthoritySet {
	if header == nil {
		return g.ListAuthoritiesAfter(nil)
	}
	return g.ListAuthoritiesAfter(header.Replacements)
}

// ListAuthoritiesAfter is ListAuthorities for the replacements of a verified header.
func (g *Genesis) ListAuthoritiesAfter(replacements []Replacement) AuthoritySet {
	if len(replacements) <= len(g.Replacements) {
		replacements = g.Replacements
	}
	return g.ListAuthoritySets(replacements)[len(replacements)]
}

// ListAddresses returns the UDP addresses of s.
func (s AuthoritySet) ListAddresses() (addresses []netip.AddrPort) {
	for _, authority := range s {
		addresses = append(addresses, authority.Address)
	}
	return addresses
}

// ListAuthorityAddresses returns the UDP addresses of the result of ListAuthorities.
func (g *Genesis) ListAuthorityAddresses(header *Header) []netip.AddrPort {
	return g.ListAuthorities(header).ListAddresses()
}

// ListTicketSigners returns the keys of all present and former authorities, in the order in which they joined.
func (g *Genesis) ListTicketSigners(replacements []Replacement) []record.PublicKey {
	keys := g.GetAuthorityKeys()
	for _, replacement := range replacements {
		if key := replacement.Successor.Key; key != (record.PublicKey{}) && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// ReplacementChain is a chain of replacements in a JSON file. Its text form is the base64 of its encoding.
type ReplacementChain []Replacement

// MarshalText implements encoding.TextMarshaler.
func (c ReplacementChain) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, codec.Encode([]Replacement(c))), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *ReplacementChain) UnmarshalText(text []byte) error {
	encoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("%w: replacements: %w", codec.ErrMalformed, err)
	}
	return codec.Decode(encoded, (*[]Replacement)(c))
}
