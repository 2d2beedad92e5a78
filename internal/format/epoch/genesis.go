// Package epoch defines what the directory signs and how any node verifies it, starting from the
// genesis file: headers, cohort descriptors, the shard layout and admission tickets.
package epoch

import (
	"fmt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
)

// Format version and limits of a genesis file.
const (
	GenesisVersion    = 1
	MaxGenesisLength  = 1 << 20
	MaxAuthorityCount = 64
)

// Genesis is a network's root of trust. It is immutable after Finalize.
type Genesis struct {
	Version     int         `json:"version"`
	Name        string      `json:"name"`
	Authorities []Authority `json:"authorities"`
	Parameters  Parameters  `json:"parameters"`
	// ProtocolVersion is the version at which the network starts. 0 means MinProtocolVersion and is
	// not encoded, so a genesis without the field keeps its network ID.
	ProtocolVersion int `json:"protocol_version,omitempty"`
	// StripeCapacity is the number of providers of one topic above which its stripes split. 0 means DefaultStripeCapacity and is not encoded.
	StripeCapacity int `json:"stripe_capacity,omitempty"`
	// RosterSampleSize replaces DefaultRosterSampleSize, unless it is 0. A smaller one lets a test network sample its
	// roster; a larger one raises the load of the authorities in proportion. See journal/sampled-roster.md.
	RosterSampleSize int `json:"roster_sample_size,omitempty"`
	// Replacements leads to later authorities. It proves itself, and is not part of the network ID.
	Replacements ReplacementChain `json:"replacements,omitempty" cbor:"-"`
	// Retirements[i], if present, bounds the set that signed Replacements[i]. It is not part of the network ID.
	Retirements []Retirement `json:"retirements,omitempty" cbor:"-"`

	networkID record.NetworkID
}

// ParseGenesis decodes and validates the contents of a genesis file.
func ParseGenesis(data []byte) (*Genesis, error) {
	if len(data) > MaxGenesisLength {
		return nil, fmt.Errorf("%w: genesis has %d bytes, limit is %d", codec.ErrMalformed, len(data), MaxGenesisLength)
	}
	var genesis Genesis
	if err := codec.DecodeJSON("genesis", data, &genesis); err != nil {
		return nil, err
	}
	if err := genesis.Finalize(); err != nil {
		return nil, err
	}
	return &genesis, nil
}

// Finalize validates g and computes its network ID.
func (g *Genesis) Finalize() error {
	if g.Version != GenesisVersion {
		return fmt.Errorf("%w: genesis version=%d, expected %d", codec.ErrMalformed, g.Version, GenesisVersion)
	}
	if g.ProtocolVersion != 0 && g.ProtocolVersion < MinProtocolVersion {
		return fmt.Errorf("%w: genesis protocol_version=%d, expected at least %d", codec.ErrMalformed, g.ProtocolVersion, MinProtocolVersion)
	}
	if g.StripeCapacity < 0 || g.StripeCapacity > maxStripeCapacity || g.StripeCapacity > 0 && g.ProtocolVersion < Version4 {
		return fmt.Errorf("%w: genesis stripe_capacity=%d, protocol_version=%d, expected 0, or up to %d with protocol version %d or later",
			codec.ErrMalformed, g.StripeCapacity, g.ProtocolVersion, maxStripeCapacity, Version4)
	}
	if count := len(g.Authorities); count < 1 || count > MaxAuthorityCount {
		return fmt.Errorf("%w: genesis has %d authorities, expected 1 to %d", codec.ErrMalformed, count, MaxAuthorityCount)
	}
	isUsed := map[record.PublicKey]bool{{}: true}
	for i, authority := range g.Authorities {
		if isUsed[authority.Key] || !authority.Address.IsValid() {
			return fmt.Errorf("%w: genesis authorities[%d] needs a unique key and an address", codec.ErrMalformed, i)
		}
		isUsed[authority.Key] = true
	}
	if err := g.Parameters.Validate(); err != nil {
		return err
	}
	if minSize := 2 * g.Parameters.CohortSize; g.RosterSampleSize != 0 && (g.RosterSampleSize < minSize || g.RosterSampleSize > MaxRosterSampleSize || g.ProtocolVersion < Version4) {
		return fmt.Errorf("%w: genesis has roster_sample_size=%d and protocol_version=%d, expected a size of %d to %d and a version from %d",
			codec.ErrMalformed, g.RosterSampleSize, g.ProtocolVersion, minSize, MaxRosterSampleSize, Version4)
	}
	if len(g.Retirements) > len(g.Replacements) {
		return fmt.Errorf("%w: genesis has %d retirements, but %d replacements", codec.ErrMalformed, len(g.Retirements), len(g.Replacements))
	}
	g.networkID = codec.ComputeDigest("cohortnet/genesis/1", g)
	_, err := g.ApplyReplacements(g.Replacements)
	return err
}

// NetworkID returns the digest of the genesis values. It does not depend on the file's formatting.
func (g *Genesis) NetworkID() record.NetworkID { return g.networkID }

// GetAuthorityKeys returns the authorities' signing keys, in genesis order.
func (g *Genesis) GetAuthorityKeys() []record.PublicKey {
	return AuthoritySet(g.Authorities).listKeys()
}
