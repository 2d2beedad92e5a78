package epoch

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"strconv"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// MaxDepth is the number of times a topic can split, which allows 4^4 = 256 shards.
const MaxDepth = 4

// Prefix is a string of base-4 digits that selects providers by the leading bits of their position.
// Its binary form is a 1 followed by two bits per digit. The zero value is invalid.
type Prefix uint16

// RootPrefix is the empty prefix, which selects every provider.
const RootPrefix Prefix = 1

// ComputePosition returns SHA-256(topic || provider), the provider's key in the topic's trees.
func ComputePosition(topic record.TopicID, provider record.PublicKey) merkle.Key {
	var input [len(topic) + len(provider)]byte
	copy(input[:], topic[:])
	copy(input[len(topic):], provider[:])
	return sha256.Sum256(input[:])
}

// GetPrefix returns the first depth digits of position.
func GetPrefix(position merkle.Key, depth int) Prefix {
	return Prefix(1<<(2*depth) | binary.BigEndian.Uint16(position[:])>>(16-2*depth))
}

// IsValid reports whether p encodes at most MaxDepth whole digits.
func (p Prefix) IsValid() bool { return bits.Len16(uint16(p))%2 == 1 && p.Depth() <= MaxDepth }

// Depth returns the number of digits.
func (p Prefix) Depth() int { return bits.Len16(uint16(p)) / 2 }

// Parent returns p without its last digit.
func (p Prefix) Parent() Prefix { return p >> 2 }

// Children returns the four extensions of p, in position order.
func (p Prefix) Children() [4]Prefix { return [4]Prefix{p << 2, p<<2 | 1, p<<2 | 2, p<<2 | 3} }

// Contains reports whether position starts with p.
func (p Prefix) Contains(position merkle.Key) bool { return GetPrefix(position, p.Depth()) == p }

// Overlaps reports whether one of p and other is a prefix of the other.
func (p Prefix) Overlaps(other Prefix) bool {
	shorter, longer := min(p, other), max(p, other)
	return longer>>(2*(longer.Depth()-shorter.Depth())) == shorter
}

// String returns the digits, such as "03". The root prefix is the empty string.
func (p Prefix) String() string { return strconv.FormatUint(uint64(p), 4)[1:] }

// IsCover reports whether prefixes, in the given order, partition all positions in ascending order.
func IsCover(prefixes []Prefix) bool {
	const first = RootPrefix << (2 * MaxDepth)
	next := first
	for _, prefix := range prefixes {
		shift := 2 * (MaxDepth - prefix.Depth())
		if !prefix.IsValid() || prefix<<shift != next {
			return false
		}
		next += 1 << shift
	}
	return next == 2*first
}

// ShardID names the providers of Topic whose position starts with Prefix.
type ShardID struct {
	_      struct{} `cbor:",toarray"`
	Topic  record.TopicID
	Prefix Prefix
}

// GetRootShard returns the shard that spans all of topic.
func GetRootShard(topic record.TopicID) ShardID { return ShardID{Topic: topic, Prefix: RootPrefix} }

// Parent returns the shard whose split yields s, which must not be a root.
func (s ShardID) Parent() ShardID { return ShardID{Topic: s.Topic, Prefix: s.Prefix.Parent()} }

// Children returns the shards into which s splits, in position order.
func (s ShardID) Children() (children [4]ShardID) {
	for digit, prefix := range s.Prefix.Children() {
		children[digit] = ShardID{Topic: s.Topic, Prefix: prefix}
	}
	return children
}

// Compare orders shards by topic, then by depth, then by position.
func (s ShardID) Compare(other ShardID) int {
	return cmp.Or(bytes.Compare(s.Topic[:], other.Topic[:]), cmp.Compare(s.Prefix, other.Prefix))
}

// String abbreviates the shard for logs and errors.
func (s ShardID) String() string { return fmt.Sprintf("%x/%s", s.Topic[:4], s.Prefix) }
