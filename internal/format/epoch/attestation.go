package epoch

import (
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// The schedule of a term's extensions, in milliseconds.
const (
	// ExtensionLead is how long before the end of a term its first extension is dated.
	ExtensionLead = 30 * second
	// ExtensionInterval is the time between the dates of consecutive extensions.
	ExtensionInterval = 20 * second
	// ExtensionLifetime is how long after its date an extension permits checkpoints.
	ExtensionLifetime = 60 * second
	// FenceMargin is the time from a checkpoint's timestamp until no honest member signs it any
	// more: the signing window and two clock errors.
	FenceMargin = 3*second + 2*ClockAllowance
)

// CountExtensions returns the sequence number of t's latest extension that is dated at or before now, or 0.
func (t Term) CountExtensions(now int64) uint32 {
	return uint32(max(now-t.GetExtensionDate(0), 0) / ExtensionInterval)
}

// GetExtensionDate returns the time from which witnesses sign the extension with sequence.
func (t Term) GetExtensionDate(sequence uint32) int64 {
	return t.EndsAt - ExtensionLead + (int64(sequence)-1)*ExtensionInterval
}

// GetExtendedEnd returns the latest timestamp of an unsealed checkpoint that the extension with
// sequence permits. Sequence 0 stands for no extension.
func (t Term) GetExtendedEnd(sequence uint32) int64 {
	if sequence == 0 {
		return t.EndsAt
	}
	return t.GetExtensionDate(sequence) + ExtensionLifetime
}

// WitnessStatement is what the witnesses of Term sign: the extension with Sequence or, if IsFence,
// the promise that they never sign one with a higher sequence number. It names no cohort, so one
// signature stands for all of a peer's witness seats.
type WitnessStatement struct {
	_        struct{} `cbor:",toarray"`
	Term     Term
	IsFence  bool
	Sequence uint32
}

// ComputeDigest returns the message that witnesses sign.
func (s WitnessStatement) ComputeDigest(network record.NetworkID) merkle.Hash {
	return codec.ComputeDigest("cohortnet/witness/1", network[:], s)
}

// Attestation is a statement with the signatures of each witness cohort, by cohort index. A cohort
// that contributes none has an empty bitmap.
type Attestation struct {
	_          struct{} `cbor:",toarray"`
	Statement  WitnessStatement
	Aggregates []certificate.Multisignature
}
