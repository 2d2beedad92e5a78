// Package fence bounds the time until which a cohort that never seals can issue receipts.
//
// The witnesses of a term are the N seats of its first cohorts, of which at most b lie. After the
// term's planned end, a member signs unsealed checkpoints only under an extension from
// N + b + 1 - ceil(0.6 N) witnesses. A fence is the promise of ceil(0.6 N) witnesses that they sign
// no extension above some sequence number. The two sets share more than b witnesses, and so an
// honest one: no later extension can exist, and the term's receipts end at a known time.
//
// Nothing here runs while the directory is punctual and every cohort seals.
package fence

import (
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// ErrUnavailable reports that a header or a descriptor is still being fetched. A retry may succeed.
var ErrUnavailable = errors.New("witnesses are not known yet")

// witnessSet holds the witness cohorts of one term, by index.
type witnessSet []*epoch.Cohort

// listWitnessIDs returns the witness cohorts of term, or nil if no known header starts term.
func listWitnessIDs(directory local.Directory, term epoch.Term) []epoch.CohortID {
	header := directory.FindHeader(term.Generation)
	if header == nil || !header.HasTerm(term) {
		return nil
	}
	return header.ListWitnesses()
}

// findWitnesses returns nil until every descriptor is available. It requests all of them at once.
func findWitnesses(directory local.Directory, term epoch.Term) (witnesses witnessSet) {
	ids := listWitnessIDs(directory, term)
	for _, id := range ids {
		if cohort := directory.FindCohort(id); cohort != nil {
			witnesses = append(witnesses, cohort)
		}
	}
	if len(witnesses) < len(ids) {
		return nil
	}
	return witnesses
}

// computeFenceSize returns 60% of seatCount, rounded up. It is below a cohort's quorum, so that a
// fence remains possible after losses that prevent a seal.
func computeFenceSize(seatCount int) int { return (3*seatCount + 4) / 5 }

// computeExtensionSize returns the smallest count that shares more than faultLimit seats with every fence.
func computeExtensionSize(seatCount, faultLimit int) int {
	return seatCount + faultLimit + 1 - computeFenceSize(seatCount)
}

// hasQuorum reports whether attestation names enough signers. It checks no signature.
func (w witnessSet) hasQuorum(attestation *epoch.Attestation) bool {
	var seatCount, faultLimit, signerCount int
	for index, cohort := range w {
		seatCount += len(cohort.Members)
		faultLimit += certificate.ComputeFaultLimit(len(cohort.Members))
		signerCount += attestation.Aggregates[index].Signers.Count()
	}
	if attestation.Statement.IsFence {
		return signerCount >= computeFenceSize(seatCount)
	}
	return signerCount >= computeExtensionSize(seatCount, faultLimit)
}

func (w witnessSet) verifyAttestation(network record.NetworkID, attestation *epoch.Attestation) error {
	if len(attestation.Aggregates) != len(w) || !w.hasQuorum(attestation) {
		return fmt.Errorf("%w: attestation with aggregateCount=%d for %d witness cohorts", certificate.ErrNoQuorum, len(attestation.Aggregates), len(w))
	}
	digest := attestation.Statement.ComputeDigest(network)
	var claims []certificate.Claim
	for index, aggregate := range attestation.Aggregates {
		if len(aggregate.Signers) > 0 {
			claims = append(claims, certificate.Claim{Keys: w[index].Keys, Message: digest[:], Multisignature: aggregate})
		}
	}
	return certificate.Verify(claims...)
}

// VerifyFence checks that encoded is a fence of term, and returns the time from which no cohort of
// term issues a receipt.
func (a *Agent) VerifyFence(term epoch.Term, encoded []byte) (fencedAt int64, err error) {
	var fence epoch.Attestation
	if err := codec.Decode(encoded, &fence); err != nil {
		return 0, err
	}
	if !fence.Statement.IsFence || fence.Statement.Term != term {
		return 0, fmt.Errorf("%w: statement=%+v is no fence of term=%+v", codec.ErrMalformed, fence.Statement, term)
	}
	witnesses := findWitnesses(a.peer.Directory, term)
	if witnesses == nil {
		return 0, fmt.Errorf("%w: generation=%d", ErrUnavailable, term.Generation)
	}
	if err := witnesses.verifyAttestation(a.peer.Network, &fence); err != nil {
		return 0, err
	}
	return term.GetExtendedEnd(fence.Statement.Sequence) + epoch.FenceMargin, nil
}
