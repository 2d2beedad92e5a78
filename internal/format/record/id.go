package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ipfs/go-cid"
	"github.com/mr-tron/base58"

	"example.com/cohortnet/internal/format/codec"
)

// MaxTopicLength is the limit on a topic name, in bytes.
const MaxTopicLength = 255

// NetworkID is the digest of a network's genesis.
type NetworkID [sha256.Size]byte

// String returns the ID in hexadecimal.
func (n NetworkID) String() string { return hex.EncodeToString(n[:]) }

// TopicID is the SHA-256 hash of a topic name: the digest in the multihash that libp2p derives
// from a discovery namespace.
type TopicID [sha256.Size]byte

// NewTopicID validates name and returns its ID. Names are case-sensitive. The name
// "sha256:" followed by 64 hexadecimal digits denotes that ID itself.
func NewTopicID(name string) (TopicID, error) {
	if digits, isLiteral := strings.CutPrefix(name, "sha256:"); isLiteral {
		id, err := hex.DecodeString(digits)
		if err != nil || len(id) != len(TopicID{}) {
			return TopicID{}, fmt.Errorf("%w: topic %.80q must have 64 hexadecimal digits after \"sha256:\"", codec.ErrMalformed, name)
		}
		return TopicID(id), nil
	}
	if err := validateText("topic", []byte(name), MaxTopicLength); err != nil {
		return TopicID{}, err
	}
	return sha256.Sum256([]byte(name)), nil
}

// String returns the ID in hexadecimal.
func (t TopicID) String() string { return hex.EncodeToString(t[:]) }

// PublicKey is the Ed25519 key that identifies a provider, a peer or an authority.
type PublicKey [ed25519.PublicKeySize]byte

// peerIDPrefix is the identity multihash header followed by libp2p's protobuf key header.
const peerIDPrefix = "\x00\x24\x08\x01\x12\x20"

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) PublicKey { return PublicKey(key[ed25519.SeedSize:]) }

// ParsePublicKey extracts the key from a libp2p peer ID: a multihash in base58, or a libp2p-key CID
// in any multibase. It ignores surrounding whitespace and a leading "/p2p/".
func ParsePublicKey(peerID string) (PublicKey, error) {
	hash := decodePeerID(strings.TrimPrefix(strings.TrimSpace(peerID), "/p2p/"))
	if key, ok := bytes.CutPrefix(hash, []byte(peerIDPrefix)); ok && len(key) == len(PublicKey{}) {
		return PublicKey(key), nil
	}
	return PublicKey{}, fmt.Errorf("%w: peer ID %.80q is not an Ed25519 peer ID in base58 (12D3KooW...) or as a CID (bafzaa..., k51...)", codec.ErrMalformed, peerID)
}

// decodePeerID returns the multihash in text, or nil.
func decodePeerID(text string) []byte {
	const maxLength = 512 // decoding takes quadratic time
	if len(text) > maxLength {
		return nil
	}
	if parsed, err := cid.Decode(text); err == nil && parsed.Type() == cid.Libp2pKey {
		return parsed.Hash()
	}
	hash, _ := base58.Decode(text) // nil on failure
	return hash
}

// String returns the key's libp2p peer ID in base58.
func (k PublicKey) String() string { return base58.Encode(append([]byte(peerIDPrefix), k[:]...)) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) (err error) {
	*k, err = ParsePublicKey(string(text))
	return err
}

func validateText(field string, text []byte, maxLength int) error {
	if len(text) == 0 || len(text) > maxLength {
		return fmt.Errorf("%w: %s has %d bytes, expected 1 to %d", codec.ErrMalformed, field, len(text), maxLength)
	}
	if !utf8.Valid(text) || bytes.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%w: %s %q must be UTF-8 without control characters", codec.ErrMalformed, field, text)
	}
	return nil
}
