package seeker

import (
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// recoveryMargin, in milliseconds, covers the signing of a redraw's header, and the margins of a gap's end.
const recoveryMargin = 60_000

// estimateRecovery returns RefusedError.CompleteBy for a lookup of topic with faults. pin can be nil.
//
// Cohorts that are drawn before the roster has dropped the lost hosts can stall too. Without a heal or a fence, their
// successors are complete one longest lease after those cohorts have expired.
func (s *Seeker) estimateRecovery(topic record.TopicID, pin *Pin, faults []Fault) time.Time {
	isOutage := func(fault Fault) bool {
		return fault.Reason == ReasonStale || fault.Reason == ReasonIncomplete || fault.Reason == ReasonNoSnapshot
	}
	now, config := s.fetcher.Now(), s.fetcher.Config()
	header := config.Resolver.GetActiveView(now)
	if header == nil || !slices.ContainsFunc(faults, isOutage) {
		return time.Time{}
	}
	stalledAt := s.fetcher.GetStallStart(topic)
	if pin != nil {
		stalledAt = min(stalledAt, pin.Proof.Certificate.Checkpoint.Timestamp)
	}
	return computeRecoveryTime(&config.Genesis.Parameters, stalledAt, header.ExpiresAt-header.ActivatesAt, now)
}

// computeRecoveryTime returns the zero time if the outage that began at stalledAt should have ended by now.
func computeRecoveryTime(parameters *epoch.Parameters, stalledAt, headerLifetime, now int64) time.Time {
	completeBy := stalledAt + parameters.GetAbsenceTimeout().Milliseconds() + headerLifetime + parameters.MaxLease + recoveryMargin
	if completeBy <= now {
		return time.Time{}
	}
	return time.UnixMilli(completeBy).Truncate(time.Second).UTC()
}
