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

// countNotices adds hostCount hosts that left the roster with notice, or joined it if hostCount is negative. A notice shows
// that the authorities are not cut off from its host. Joins offset notices, so a host that leaves repeatedly counts once.
func (l *Ledger) countNotices(hostCount int) {
	if l.Policy().HasVersion3() {
		l.state.NoticeCount = max(l.state.NoticeCount+hostCount, 0)
	}
}

// hasLeftSeat reports whether m has checked in without the seat key or the address by which a descriptor lists it as seat.
func (l *Ledger) hasLeftSeat(m *member, seat *epoch.Member) bool {
	if m.SeatKey == nil || !l.Policy().HasVersion3() {
		return m.SeatKey == nil
	}
	port := l.findAgreedPort(m)
	return *m.SeatKey != seat.SeatKey || m.Address != seat.Address.Addr() || port != 0 && port != seat.Address.Port()
}

// countLostMembers returns the numbers of cohort's members that have left their seats with notice, and the roster without one.
func (l *Ledger) countLostMembers(cohort *epoch.Cohort) (departedCount, absentCount int) {
	for seat := range cohort.Members {
		switch m := l.state.Members[cohort.Members[seat].IdentityKey]; {
		case m != nil && l.hasLeftSeat(m, &cohort.Members[seat]):
			departedCount++
		case m == nil || l.findAgreedPort(m) == 0:
			absentCount++
		}
	}
	return departedCount, absentCount
}

// CountSpareVotes returns by how many the members of the latest header's cohort at index that are still
// on the roster exceed its quorum. The result is negative if they are too few.
func (l *Ledger) CountSpareVotes(index int) int {
	cohort := l.cohorts[l.GetLatestHeader().Cohorts[index].Descriptor]
	departedCount, absentCount := l.countLostMembers(cohort)
	return len(cohort.Members) - departedCount - absentCount - certificate.ComputeQuorumSize(len(cohort.Members))
}

// isDepleted reports whether cohort has lost as many members as it tolerates, at least half of them
// with notice; see hasLeftSeat. Silence alone does not
// count, because it can mean that the authorities are partitioned from honest peers, and a draw at
// that moment would favor the liars.
func (l *Ledger) isDepleted(cohort *epoch.Cohort) bool {
	departedCount, absentCount := l.countLostMembers(cohort)
	faultLimit := max(certificate.ComputeFaultLimit(len(cohort.Members)), 1)
	return departedCount+absentCount >= faultLimit && 2*departedCount >= faultLimit
}

// listDepletedCohorts returns the depleted cohorts that are running, announced or handing over.
func (l *Ledger) listDepletedCohorts() (depleted []*epoch.Cohort) {
	latest := l.GetLatestHeader()
	for digest, cohort := range l.cohorts {
		hasEnded := l.state.Time >= latest.ActivatesAt+minGenerationDuration && latest.FindDescriptor(digest) < 0
		if !hasEnded && l.isDepleted(cohort) {
			depleted = append(depleted, cohort)
		}
	}
	return depleted
}

// replaceDepletedCohorts requests an early epoch if latest lists a depleted cohort and the rate limit allows one.
func (l *Ledger) replaceDepletedCohorts(latest *epoch.Header) {
	isListed := func(cohort *epoch.Cohort) bool { return latest.FindDescriptor(cohort.Digest) >= 0 }
	if !l.state.IsEpochRequested && slices.ContainsFunc(l.depletedCohorts, isListed) && l.allowEarlyDraw() {
		l.startEpochEarly()
	}
}

// allowEarlyDraw reports whether the rate limit allows a draw that is not on the timetable, and then counts it.
func (l *Ledger) allowEarlyDraw() bool {
	s := &l.state
	if s.EarlyEpochsPaidAt > s.Time+(earlyEpochBurst-1)*earlyEpochInterval {
		return false
	}
	s.EarlyEpochsPaidAt = max(s.EarlyEpochsPaidAt, s.Time) + earlyEpochInterval
	return true
}

// IsSeatNeeded reports whether key sits in a depleted cohort that the directory can replace. The
// cohort may need that member to seal.
func (l *Ledger) IsSeatNeeded(key record.PublicKey) bool {
	return l.canDrawSeats() && slices.ContainsFunc(l.depletedCohorts, func(cohort *epoch.Cohort) bool {
		return slices.ContainsFunc(cohort.Members, func(m epoch.Member) bool { return m.IdentityKey == key })
	})
}
