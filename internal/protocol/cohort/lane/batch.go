// Package lane holds one member's copy of a cohort's lanes, and computes states from them.
//
// Each coordinator appends batches to its own lane. A member votes for one batch per lane and sequence,
// so at most one gets a certificate. A vector therefore names a fixed set of batches, and the state of a
// vector covers the state of every smaller one. The package checks no certificate and performs no I/O.
// All times are Unix milliseconds.
package lane

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

// MaxBatchLength bounds a batch in bytes, uncompressed and without its imported records. A limit on
// the compressed length would let other lanes, which change the state, invalidate a pending batch.
const MaxBatchLength = 56_000

// Batch is one element of a lane. It must not be modified once a Store has it.
type Batch struct {
	ID      snapshot.BatchID
	Content message.BatchContent
	// Images holds the records of each import that has a certificate.
	Images []*transfer.Image
	// Tickets holds the ticket of each entry. Only the lane's coordinator has them.
	Tickets [][]byte
	// IsLost marks a batch that has only its ID. It must not be added to a Store.
	IsLost bool
}

// NewBatch returns the batch at sequence in lane, without images and tickets. Its digest does not depend
// on the order of entries.
func NewBatch(lane int, sequence uint32, entries []snapshot.Entry, handover message.Handover) *Batch {
	type identity [sha256.Size + snapshot.GrantLength]byte
	identities := make([]identity, len(entries))
	content := message.BatchContent{Entries: slices.Clone(entries), Handover: handover}
	for i, entry := range entries {
		digest := entry.Record.ComputeDigest()
		entry.Grant.Append(append(identities[i][:0], digest[:]...))
		content.Entries[i].Ticket = nil
	}
	slices.SortFunc(identities, func(a, b identity) int { return bytes.Compare(a[:], b[:]) })
	entriesHash := sha256.New()
	for i := range identities {
		entriesHash.Write(identities[i][:])
	}
	digest := codec.ComputeDigest("cohortnet/batch/2", entriesHash.Sum(nil), &handover)
	return &Batch{ID: snapshot.BatchID{Lane: uint8(lane), Sequence: sequence, Digest: digest}, Content: content}
}

// Compress returns b as its coordinator proposes it to members that hold state. It requires b.Tickets.
func (b *Batch) Compress(layout *epoch.Layout, state snapshot.State) *message.ProposedContent {
	entries := slices.Clone(b.Content.Entries)
	for i := range entries {
		entries[i].Ticket = b.Tickets[i]
	}
	return &message.ProposedContent{Entries: state.Compress(layout, entries), Handover: b.Content.Handover}
}

// ComputeLength returns the length to which MaxBatchLength applies.
func (b *Batch) ComputeLength() int {
	return b.Content.Entries.GetStoredLength() + len(codec.Encode(&b.Content.Handover))
}

// SignBatchID signs id with key, the identity key of its lane's coordinator.
func SignBatchID(network record.NetworkID, cohort epoch.CohortID, id snapshot.BatchID, key ed25519.PrivateKey) message.SignedBatchID {
	digest := computeSignedDigest(network, cohort, id)
	return message.SignedBatchID{ID: id, Signature: message.IdentitySignature(ed25519.Sign(key, digest[:]))}
}

// IsSignedBy reports whether key produced signed.
func IsSignedBy(network record.NetworkID, cohort epoch.CohortID, signed *message.SignedBatchID, key record.PublicKey) bool {
	digest := computeSignedDigest(network, cohort, signed.ID)
	return key.VerifySignature(digest[:], signed.Signature[:])
}

func computeSignedDigest(network record.NetworkID, cohort epoch.CohortID, id snapshot.BatchID) merkle.Hash {
	return codec.ComputeDigest("cohortnet/batch-id/2", network[:], cohort, id)
}
