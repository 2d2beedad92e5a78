package ledger

import (
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// Each draw is another chance for liars to capture a cohort, so early epochs are rate-limited: one per
// earlyEpochInterval milliseconds, and earlyEpochBurst in a row while a small network shrinks.
const (
	earlyEpochInterval = 60_000
	earlyEpochBurst    = 4
)

// isDepleted reports whether cohort has lost as many members as it tolerates, at least half of them
// with notice. A member gives notice by checking in without its seat key. Silence alone does not
// count, because it can mean that the authorities are partitioned from honest peers, and a draw at
// that moment would favor the liars.
func (r *roster) isDepleted(cohort *epoch.Cohort) bool {
	departedCount, absentCount := 0, 0
	for seat := range cohort.Members {
		switch m := r.members[cohort.Members[seat].IdentityKey]; {
		case m != nil && m.SeatKey == nil:
			departedCount++
		case m == nil || r.findAgreedPort(m) == 0:
			absentCount++
		}
	}
	faultLimit := max(certificate.ComputeFaultLimit(len(cohort.Members)), 1)
	return departedCount+absentCount >= faultLimit && 2*departedCount >= faultLimit
}

// findDepletedCohorts sets depletedCohorts to those that are running, announced or handing over.
func (s *scheduler) findDepletedCohorts() {
	s.depletedCohorts = nil
	latest := s.headers.GetLatestHeader()
	for digest, cohort := range s.headers.cohorts {
		hasEnded := s.block.Time >= latest.ActivatesAt+minGenerationDuration && latest.FindDescriptor(digest) < 0
		if !hasEnded && s.roster.isDepleted(cohort) {
			s.depletedCohorts = append(s.depletedCohorts, cohort)
		}
	}
}

// replaceDepletedCohorts requests an early epoch if latest lists a depleted cohort and the rate limit allows one.
func (s *scheduler) replaceDepletedCohorts(latest *epoch.Header) {
	isListed := func(cohort *epoch.Cohort) bool { return latest.FindDescriptor(cohort.Digest) >= 0 }
	isAllowed := s.state.EarlyEpochsPaidAt <= s.block.Time+(earlyEpochBurst-1)*earlyEpochInterval
	if isAllowed && !s.state.IsEpochRequested && slices.ContainsFunc(s.depletedCohorts, isListed) {
		s.state.EarlyEpochsPaidAt = max(s.state.EarlyEpochsPaidAt, s.block.Time) + earlyEpochInterval
		s.startEpochEarly()
	}
}

// IsSeatNeeded reports whether key sits in a depleted cohort that the directory can replace. The
// cohort may need that member to seal.
func (s *scheduler) IsSeatNeeded(key record.PublicKey) bool {
	return s.canDrawSeats() && slices.ContainsFunc(s.depletedCohorts, func(cohort *epoch.Cohort) bool {
		return slices.ContainsFunc(cohort.Members, func(m epoch.Member) bool { return m.IdentityKey == key })
	})
}
