package registration

import (
	"cmp"
	"slices"
)

// This file has all that the records of format version 1 need, which are the only ones under protocol version 3.

// pendingRequestBit is set in the issue time of such a record if a later request was pending. Without a content
// version, nothing else tells a renewal that the disk has missed from a later write of the same content.
const pendingRequestBit = 4

// selectFormat chooses the latest record format that all owners admit, of which any can be nil.
// A later format waits for the next write, so an activation spreads its changes like renewals.
func (r *Registration) selectFormat(owners []*owner) {
	isVersion1 := slices.ContainsFunc(owners, func(o *owner) bool { return o != nil && !o.header.HasVersion4() })
	if isVersion1 == r.isVersion1 || !isVersion1 && (r.requested.isSigned() || cmp.Or(owners...) == nil) {
		return
	}
	previous := r.content.sample
	r.isVersion1 = isVersion1
	for _, t := range []*template{r.content, r.queued} {
		if t != nil {
			_ = t.encodeSample(r.config.Key, isVersion1) // SetContent has validated it.
		}
	}
	if !r.content.sample.HasSameContent(previous) {
		r.status.IsConfirmed = false
		r.restartRequest()
	}
	if isVersion1 && r.listed != nil && r.listed.IsVersion2() {
		r.listed, r.status.RenewsAt = nil, Never
	}
}

// SetPendingRequest says whether the provider holds a later request than that of the last SetContent.
func (r *Registration) SetPendingRequest(isPending bool) { r.hasPendingRequest = isPending }

// selectIssueTime returns the issue time for the next record of w, which is earliest or just after it.
func (r *Registration) selectIssueTime(w *write, earliest int64) int64 {
	isPending := r.hasPendingRequest || r.queued != nil || w == r.renewal
	for r.isVersion1 && r.content.content.ChangedAt != 0 && (earliest&pendingRequestBit != 0) != isPending {
		earliest++
	}
	return earliest
}

// estimateVersion returns an upper bound for the content version of own, or 0 if own is no later than the saved
// advertisement. isRenewal is set instead if own can be a renewal that the disk has missed.
func (r *Resolver) estimateVersion(facts Facts, own *OwnRecord) (version int64, isRenewal bool) {
	if own.IssuedAt() <= max(r.ActiveAt, r.Known) {
		if own.MatchesSaved {
			return 0, false
		}
		return min(own.IssuedAt(), r.Known), false
	}
	if !facts.HasStoredRequest {
		return own.IssuedAt(), own.MatchesSaved
	}
	hasPreviousContent := own.MatchesSaved || !facts.HasSaved && !own.MatchesRequest && !own.IsWithdrawal()
	return own.IssuedAt(), hasPreviousContent && !r.IsCopy && (r.IsRequestUndated || r.IsTracked && own.IssuedAt()&pendingRequestBit != 0)
}
