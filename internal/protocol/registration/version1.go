package registration

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/format/record"
)

// This file has all that the records of format version 1 need, which are the only ones under protocol version 3.

// Such a record has no flags, so the low bits of its issue time stand in.
const (
	defaultAddressBit = 1 << iota
	unconfirmedBit
	// pendingRequestBit is set if a later request was pending. Without a content version, nothing
	// else tells a renewal that the disk has missed from a later write of the same content.
	pendingRequestBit
)

// InferFlags returns the flags of signed, or those in its issue time. Releases before protocol version 3 set those at random.
func InferFlags(signed record.Record) record.Flags {
	if signed.IsVersion2() {
		return signed.Flags()
	}
	return record.Flags(signed.IssuedAt()&defaultAddressBit | signed.IssuedAt()&unconfirmedBit<<1)
}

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
	flags := int64(r.content.content.Flags)
	if w == r.renewal {
		flags = int64(InferFlags(*r.listed))
	}
	bits := flags&defaultAddressBit | flags>>1&unconfirmedBit
	if r.hasPendingRequest || r.queued != nil || w == r.renewal {
		bits |= pendingRequestBit
	}
	for r.isVersion1 && r.content.content.ChangedAt != 0 && earliest%(2*pendingRequestBit) != bits {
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
