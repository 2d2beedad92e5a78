package seat

import (
	"math"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// Durations in milliseconds.
const (
	// firstConfirmationDelay exceeds the duration of most handovers.
	firstConfirmationDelay = 5_000
	minConfirmationDelay   = 2_000
	maxConfirmationDelay   = 60_000
	// expiryRetention covers the margins by which a gap outlasts the longest lease after its cohort's expiry.
	expiryRetention = 15_000
)

// retirement decides when a seat is no longer needed.
type retirement struct {
	*environment
	lifetime  *lifetime
	pollTimer timer
	// confirmed holds the later cohorts that have certified a state without gaps.
	confirmed []epoch.CohortID
	retiresAt int64
	isRetired bool
}

func newRetirement(env *environment, lifetime *lifetime) *retirement {
	return &retirement{environment: env, lifetime: lifetime, retiresAt: math.MaxInt64}
}

func (r *retirement) advance() {
	r.isRetired = r.awaitTime(r.retiresAt) || HasExpired(r.id, r.Header, r.getLatestHeader(), r.now)
	if latest := r.getLatestHeader(); latest.ActivatesAt > r.info.ExpiresAt {
		r.awaitTime(latest.ActivatesAt)
	}
	if !r.lifetime.isSealed || !r.lifetime.knowsSealingHeader() {
		return
	}
	if r.pollTimer == (timer{}) {
		r.startTimer(&r.pollTimer, firstConfirmationDelay+r.random.Int64N(firstConfirmationDelay))
	}
	if r.retiresAt == math.MaxInt64 && r.awaitTimer(&r.pollTimer) {
		r.startTimer(&r.pollTimer, r.computeRetryDelay(r.lifetime.sealsAt, minConfirmationDelay, maxConfirmationDelay))
		r.pollOwners()
	}
}

// HasExpired reports whether every lease has ended that the cohort with id, which header created, can have saved.
// latest must confirm that, because without authorities most members can share a wrong clock.
func HasExpired(id epoch.CohortID, header, latest *epoch.Header, now int64) bool {
	expiresAt := header.FindCohortInfo(id).ExpiresAt + header.Parameters.MaxLease + expiryRetention
	return min(latest.ActivatesAt, now) >= expiresAt && !latest.HasCohort(id)
}

// pollOwners asks the cohorts that now own the seat's positions. They need not be its direct successors,
// which can have sealed without its records.
func (r *retirement) pollOwners() {
	header := r.getLatestHeader()
	for header != nil && header.ActivatesAt > r.now && header.Generation > r.lifetime.listedGeneration+1 {
		header = r.Directory.FindHeader(header.Generation - 1)
	}
	if header == nil {
		return
	}
	owners := header.ListSuccessors(r.id.Index, r.Header)
	r.confirmed = slices.DeleteFunc(r.confirmed, func(id epoch.CohortID) bool { return !slices.Contains(owners, id) })
	r.retireIfConfirmed(owners)
	for _, owner := range owners {
		if r.isConfirmed(owner) {
			continue
		}
		r.startPoll(certificatePoll{
			cohort:      owner,
			memberCount: 2,
			isUseful: func(offered *snapshot.Certificate) bool {
				return !offered.Checkpoint.HasGap && !offered.Checkpoint.IsSealed() && !r.isConfirmed(owner)
			},
			onVerified: func(*snapshot.Certificate) {
				r.confirmed = append(r.confirmed, owner)
				r.retireIfConfirmed(owners)
			},
		})
	}
}

func (r *retirement) isConfirmed(owner epoch.CohortID) bool {
	return slices.Contains(r.confirmed, owner)
}

// retireIfConfirmed schedules the retirement for when no lookup or import can still use the seat's states.
func (r *retirement) retireIfConfirmed(owners []epoch.CohortID) {
	if !slices.ContainsFunc(owners, func(owner epoch.CohortID) bool { return !r.isConfirmed(owner) }) {
		r.retiresAt = min(r.retiresAt, r.now+stateRetention)
	}
}

// IsInherited reports whether every cohort that now owns the seat's positions has certified a state without gaps.
func (s *Seat) IsInherited() bool { return s.retirement.retiresAt != math.MaxInt64 }
