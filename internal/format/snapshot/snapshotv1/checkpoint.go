// Package snapshotv1 verifies the certificates and index proofs of protocol version 1, which stored
// files contain. Its encodings and rules must not change.
package snapshotv1

import (
	"errors"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// ErrInvalid reports a certificate, proof or state that no honest node produces.
var ErrInvalid = errors.New("invalid snapshot")

// Gap names an earlier cohort whose sealed state is missing from a checkpoint.
type Gap struct {
	_      struct{} `cbor:",toarray"`
	Source epoch.CohortID
	// FencedAt is a time after which Source issues no receipt. Until enough of its members have
	// sealed, it is just after the expiry of Source's header.
	FencedAt int64
}

// Checkpoint is the statement that a cohort's members sign.
type Checkpoint struct {
	_      struct{} `cbor:",toarray"`
	Cohort epoch.CohortID
	// Timestamp is the time at which leases were judged. The state covers everything that an
	// honest signer had signed before its clock reached Timestamp.
	Timestamp int64
	// Root is the root of the index.
	Root merkle.Hash
	// RecordCount is the number of live records in the cohort's shards.
	RecordCount uint32
	// Sealed marks the final state of a generation. It is neither a receipt nor readable.
	Sealed bool
	// Recovering is set while providers whose leases lapsed during an outage have yet to renew.
	Recovering bool
	Gaps       []Gap
}

// ComputeDigest returns the message that members sign.
func (c *Checkpoint) ComputeDigest(network record.NetworkID) merkle.Hash {
	return codec.ComputeDigest("cohortnet/checkpoint/1", network[:], c)
}

// IsComplete reports whether the state holds every live registration saved before Timestamp.
func (c *Checkpoint) IsComplete() bool { return len(c.Gaps) == 0 && !c.Recovering }

// IsProvisional reports whether an earlier cohort may still issue receipts for the same shards.
// A record in a provisional checkpoint is served, but it is not saved.
func (c *Checkpoint) IsProvisional() bool {
	return slices.ContainsFunc(c.Gaps, func(gap Gap) bool { return gap.FencedAt > c.Timestamp })
}

// Certificate is a checkpoint signed by more than two thirds of its cohort.
type Certificate struct {
	_              struct{} `cbor:",toarray"`
	Checkpoint     Checkpoint
	Multisignature certificate.Multisignature
}

// BuildClaim checks that c belongs to header and cohort, and returns the signature check that remains.
func (c *Certificate) BuildClaim(header *epoch.Header, cohort *epoch.Cohort) (certificate.Claim, error) {
	checkpoint := &c.Checkpoint
	if checkpoint.Cohort.Generation != header.Generation || checkpoint.Cohort.Index != cohort.Index || cohort.Epoch != header.Epoch {
		return certificate.Claim{}, fmt.Errorf("%w: checkpoint has cohort=%s, expected %d/%d",
			ErrInvalid, checkpoint.Cohort, header.Generation, cohort.Index)
	}
	if checkpoint.Timestamp < header.ActivatesAt || checkpoint.Timestamp >= header.ExpiresAt && !checkpoint.Sealed {
		return certificate.Claim{}, fmt.Errorf("%w: timestamp=%d is outside the lifetime of generation=%d",
			ErrInvalid, checkpoint.Timestamp, header.Generation)
	}
	digest := checkpoint.ComputeDigest(header.Network)
	return certificate.Claim{
		Keys:           cohort.Keys,
		Message:        digest[:],
		Multisignature: c.Multisignature,
		MinSignerCount: cohort.Keys.QuorumSize(),
	}, nil
}

// Verify checks that a quorum of cohort signed c during header's generation.
func (c *Certificate) Verify(header *epoch.Header, cohort *epoch.Cohort) error {
	claim, err := c.BuildClaim(header, cohort)
	if err != nil {
		return err
	}
	return certificate.Verify(claim)
}

// ComputeDigest returns a hash of the checkpoint together with its signature.
func (c *Certificate) ComputeDigest() merkle.Hash {
	return codec.ComputeDigest("cohortnet/certificate/1", c)
}
