package registration

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// hold is a period in which a quorum of the active cohort has acknowledged each record of the running request.
type hold struct {
	// startedAt is the issue time of the first such record. The period is over at endsAt, unless a later one is acknowledged.
	startedAt, endsAt int64
	// hasDeferredRenewal is set while a due renewal of the listed content waits for the end of the period.
	hasDeferredRenewal bool
}

// observeQuorum records that a quorum has acknowledged a record of the running request with this issue time.
func (h *hold) observeQuorum(now, issuedAt int64) {
	if now >= h.endsAt {
		h.startedAt = issuedAt
	}
	h.endsAt = max(h.endsAt, issuedAt+mempool.MaxEscalationInterval)
}

// updateRenewal takes a due renewal of the listed content, and reports whether r must write it beside the requested change.
func (r *Registration) updateRenewal(now int64, out *Output) bool {
	// A renewal outlasts the listed record. Otherwise a censor could end the flag by saving its last, nearly expired copy.
	if !r.isReplacingListed() || r.renewal == nil && !r.hold.hasDeferredRenewal && !r.listed.IsLive(now) {
		return false
	}
	r.hold.hasDeferredRenewal = r.isLapseFlagged(now)
	if r.hold.hasDeferredRenewal {
		out.addDeadline(r.hold.endsAt)
	}
	return !r.hold.hasDeferredRenewal
}

// isLapseFlagged reports whether the timers of the requested change alone flag every lapse of the listed content from
// now on. r then stops renewing that content, or a censor could keep it in complete snapshots by saving only the renewals.
func (r *Registration) isLapseFlagged(now int64) bool {
	// Each renewal supersedes the change, whose next record starts a new timer. A shorter lease lapses before that expires.
	if r.listed.Lease() < mempool.ChangeDueLead || now >= r.hold.endsAt {
		return false
	}
	return r.hold.startedAt <= max(r.listed.ExpiresAt(), now+epoch.ReadHorizon)-mempool.ChangeDueLead
}
