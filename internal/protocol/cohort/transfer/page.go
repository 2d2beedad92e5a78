package transfer

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// maxPageLength bounds the entries of a page, and of a response, in bytes. Either fits one datagram message.
	maxPageLength      = 48_000
	maxPagesPerRequest = 8
	fingerprintLength  = 4
	identityLength     = sha256.Size + snapshot.GrantLength
	// maxFingerprintCount per page is twice the number of the shortest records that fit a page.
	maxFingerprintCount = 450
)

type leaf = merkle.Leaf[snapshot.Entry]

// location orders the entries of a state independently of its layout.
type location struct {
	_        struct{} `cbor:",toarray"`
	Topic    record.TopicID
	Position merkle.Key
}

func locateLeaf(l *leaf) location { return location{Topic: l.Value.Record.Topic(), Position: l.Key} }

func (l location) compare(other location) int {
	return cmp.Or(bytes.Compare(l.Topic[:], other.Topic[:]), l.Position.Compare(other.Position))
}

func compareLeaves(a, b *leaf) int { return locateLeaf(a).compare(locateLeaf(b)) }

// pageInfo is an inventory's description of one page.
type pageInfo struct {
	_           struct{} `cbor:",toarray"`
	First, Last location
	Digest      merkle.Hash
}

// mayOverlap is false only if scope owns no entry of the page.
func (p *pageInfo) mayOverlap(scope snapshot.Scope) bool {
	if p.First.Topic != p.Last.Topic {
		return true
	}
	layout := &scope.Header.Layout
	return slices.ContainsFunc(layout.ListLeaves(p.First.Topic), func(shard epoch.ShardID) bool {
		depth := shard.Prefix.Depth()
		return epoch.GetPrefix(p.First.Position, depth) <= shard.Prefix && shard.Prefix <= epoch.GetPrefix(p.Last.Position, depth) &&
			layout.FindCohort(shard) == scope.Index
	})
}

// page is a run of leaves in location order.
type page []*leaf

func appendLeaves(p page, entries []snapshot.Entry) page {
	for _, entry := range entries {
		p = append(p, &leaf{Commitment: merkle.Commitment{Key: entry.ComputePosition(), Digest: entry.Record.ComputeDigest()}, Value: entry})
	}
	return p
}

// appendIdentity appends the bytes that identify the record and the grant of l.
func appendIdentity(buffer []byte, l *leaf) []byte {
	return l.Value.Grant.Append(append(buffer, l.Digest[:]...))
}

func (p page) computeDigest() merkle.Hash {
	buffer := make([]byte, 0, len(p)*identityLength)
	for _, l := range p {
		buffer = appendIdentity(buffer, l)
	}
	return sha256.Sum256(buffer)
}

type fingerprint [fingerprintLength]byte

func computeFingerprint(salt uint64, l *leaf) fingerprint {
	digest := sha256.Sum256(appendIdentity(binary.BigEndian.AppendUint64(make([]byte, 0, sha256.BlockSize), salt), l))
	return fingerprint(digest[:])
}

func (p page) listFingerprints(salt uint64) (fingerprints []byte) {
	for _, l := range p {
		computed := computeFingerprint(salt, l)
		fingerprints = append(fingerprints, computed[:]...)
	}
	return fingerprints
}

// computeDelta returns p for a requester that holds the entries which query lists.
func (p page) computeDelta(salt uint64, query message.PageQuery) message.PageDelta {
	heldCount := min(len(query.Fingerprints)/fingerprintLength, maxFingerprintCount)
	heldIndexes := make(map[fingerprint]int, heldCount)
	for index := range heldCount {
		heldIndexes[fingerprint(query.Fingerprints[index*fingerprintLength:])] = index
	}
	delta := message.PageDelta{Index: query.Index, Retained: certificate.NewBitmap(heldCount)}
	for _, l := range p {
		if index, isHeld := heldIndexes[computeFingerprint(salt, l)]; isHeld {
			delta.Retained.Add(index)
		} else {
			delta.Entries = append(delta.Entries, l.Value)
		}
	}
	return delta
}

// applyDelta returns the unverified page that delta describes, if p was fingerprinted in its query.
func (p page) applyDelta(delta *message.PageDelta) page {
	result := appendLeaves(nil, delta.Entries)
	for index, l := range p {
		if delta.Retained.Contains(index) {
			result = append(result, l)
		}
	}
	slices.SortFunc(result, compareLeaves)
	return result
}
