// Package cidtopic maps content identifiers to topics, for libp2p's content routing interfaces.
package cidtopic

import (
	"crypto/sha256"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
)

// GetName returns the name of the topic for key. As in the Kademlia DHT, only the multihash counts.
//
// A SHA-256 digest is itself the topic ID, so the CID that libp2p derives from a discovery namespace
// selects the topic of that name. Any other multihash is hashed to a topic ID.
func GetName(key cid.Cid) string {
	topic := record.TopicID(codec.ComputeDigest("cohortnet/multihash/1", []byte(key.Hash())))
	if decoded, err := multihash.Decode(key.Hash()); err == nil && decoded.Code == multihash.SHA2_256 && decoded.Length == len(topic) {
		topic = record.TopicID(decoded.Digest)
	}
	return FormatID(topic)
}

// HashNamespace returns what GetName returns for the CID of a discovery namespace. Unlike a topic
// name, a namespace can be any string.
func HashNamespace(namespace string) string { return FormatID(sha256.Sum256([]byte(namespace))) }

// FormatID returns the topic name that denotes id itself.
func FormatID(id record.TopicID) string { return "sha256:" + id.String() }
