package cohort

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// NewDurableState returns the state of a seat that has signed nothing: every predecessor is a gap.
// previous is the header before header, or nil in the first generation.
func NewDurableState(header, previous *epoch.Header, cohortIndex int) DurableState {
	state := DurableState{CertifiedAt: header.ActivatesAt}
	if previous != nil {
		for _, index := range header.Layout.ListOverlappingCohorts(cohortIndex, &previous.Layout) {
			source := epoch.CohortID{Generation: previous.Generation, Index: index}
			state.Gaps = append(state.Gaps, snapshot.Gap{Source: source, FencedAt: previous.ExpiresAt + votingWindow})
		}
	}
	return state
}

// computeFenceSize returns 60% of seatCount, rounded up. Once that many members have sealed, a
// further receipt needs fenceSize + quorumSize - seatCount of them to sign again: 43 of 160.
func computeFenceSize(seatCount int) int { return (3*seatCount + 4) / 5 }

// verifyFence checks that enough members of cohort sealed after their own predecessors were fenced.
func verifyFence(fence *snapshot.Certificate, header *epoch.Header, cohort *epoch.Cohort) error {
	claim, err := fence.BuildClaim(header, cohort)
	if err != nil {
		return err
	}
	if !fence.Checkpoint.Sealed || fence.Checkpoint.IsProvisional() {
		return fmt.Errorf("%w: fence of cohort=%s is unsealed or provisional", snapshot.ErrInvalid, fence.Checkpoint.Cohort)
	}
	claim.MinSignerCount = computeFenceSize(len(cohort.Members))
	return certificate.Verify(claim)
}

// setGaps replaces the durable gaps. It keeps the earliest fence of each unresolved source, and
// never modifies the old slice, which the driver can still hold.
func (s *Seat) setGaps(lists ...[]snapshot.Gap) {
	gaps := slices.DeleteFunc(slices.Concat(lists...), func(gap snapshot.Gap) bool { return s.importer.isResolved[gap.Source] })
	slices.SortFunc(gaps, func(a, b snapshot.Gap) int {
		return cmp.Or(cmp.Compare(a.Source.Generation, b.Source.Generation), cmp.Compare(a.Source.Index, b.Source.Index), cmp.Compare(a.FencedAt, b.FencedAt))
	})
	s.durable.Gaps = slices.CompactFunc(gaps, func(a, b snapshot.Gap) bool { return a.Source == b.Source })
}

// listGaps returns the gaps that can hide a live record at timestamp.
func (s *Seat) listGaps(timestamp int64) (gaps []snapshot.Gap) {
	for _, gap := range s.durable.Gaps {
		if timestamp < s.computeGapEnd(gap.FencedAt) {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// computeGapEnd returns the time by which every lease saved before fencedAt has expired.
func (s *Seat) computeGapEnd(fencedAt int64) int64 {
	return fencedAt + snapshot.MaxIssueLead + s.config.Parameters.MaxLease
}

// getFenceSlack returns how much later than its own knowledge a proposer dates a fence. Members can
// know different fences of one source, and a later date is always safe. Successors inherit the
// date in a seal, so there the slack starts at 0 and grows only while the seal fails.
func (s *Seat) getFenceSlack(timestamp int64) int64 {
	if !s.durable.Sealed {
		return timestamp
	}
	return 10 * max(s.getSealDelay(timestamp)-s.config.Parameters.RoundInterval/2, 0)
}

// postponeFence dates a past fence up to slack later, but not after timestamp.
func postponeFence(gap snapshot.Gap, slack, timestamp int64) int64 {
	return max(gap.FencedAt, min(gap.FencedAt+slack, timestamp))
}

// claimGaps returns the gaps for the seat's own proposal.
func (s *Seat) claimGaps(timestamp int64) []snapshot.Gap {
	gaps := s.listGaps(timestamp)
	for i, gap := range gaps {
		gaps[i].FencedAt = postponeFence(gap, s.getFenceSlack(timestamp), timestamp)
	}
	return gaps
}

// agreesWithGaps requires exactly the seat's own gaps. An omitted gap would hide records, and an
// invented one in a seal would keep the successors incomplete until its header expired.
func (s *Seat) agreesWithGaps(checkpoint *snapshot.Checkpoint) bool {
	timestamp := checkpoint.Timestamp
	return slices.EqualFunc(s.listGaps(timestamp), checkpoint.Gaps, func(own, claimed snapshot.Gap) bool {
		return own.Source == claimed.Source && own.FencedAt <= claimed.FencedAt &&
			claimed.FencedAt <= postponeFence(own, 2*s.getFenceSlack(timestamp), timestamp)
	})
}
