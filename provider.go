package cohortnet

import (
	"crypto/ed25519"
	"slices"
	"time"

	"example.com/cohortnet/internal/node/read/seeker"
)

// Provider is a record whose signature, topic and network this node verified, and whose
// lease was unexpired when the lookup returned. The zero value is not usable.
type Provider struct{ verified seeker.Provider }

// ID returns the provider's libp2p peer ID in base58.
func (p Provider) ID() string { return p.verified.Record.Provider().String() }

// Addresses returns the advertised multiaddrs. They are signed, but nobody has dialed them.
func (p Provider) Addresses() []string { return p.verified.Record.Addresses() }

// IsReachable reports whether the provider gave addresses, or its node found its default address
// reachable. It is the provider's own signed statement.
func (p Provider) IsReachable() bool { return p.verified.Record.IsReachable() }

// Tags returns the advertised tags.
func (p Provider) Tags() []string { return p.verified.Record.Tags() }

// Capacity returns the self-reported capacity.
func (p Provider) Capacity() uint64 { return p.verified.Record.Capacity() }

// Payload returns a copy of the application data.
func (p Provider) Payload() []byte { return slices.Clone(p.verified.Record.Payload()) }

// ExpiresAt returns the end of the lease.
func (p Provider) ExpiresAt() time.Time { return time.UnixMilli(p.verified.Record.ExpiresAt()) }

// Shard returns the prefix of the shard that holds the record.
func (p Provider) Shard() string { return p.verified.Prefix.String() }

// PublicKey returns the key under which Signature verifies SignedBytes.
func (p Provider) PublicKey() ed25519.PublicKey {
	key := p.verified.Record.Provider()
	return key[:]
}

// SignedBytes returns a copy of the signed encoding of the record.
func (p Provider) SignedBytes() []byte { return slices.Clone(p.verified.Record.SignedBytes()) }

// Signature returns a copy of the provider's Ed25519 signature.
func (p Provider) Signature() []byte { return slices.Clone(p.verified.Record.Signature()) }
