package provider

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/format/record"
)

// topicState is what a provider knows about one topic. Its times are Unix milliseconds, from a record or a
// measured clock. Only a saved write, or a request to withdraw, changes saved.
type topicState struct {
	topic string
	// saved is the last saved advertisement, or nil. A record that was issued up to savedAt does not replace it.
	saved   *intent
	savedAt int64
	// operations holds the pending requests, oldest first.
	operations []*operation
	// withdrawnAt is the issue time of a withdrawal whose clean-up at the authorities is pending, or 0.
	withdrawnAt int64
	// knownAt is the latest issue time that this data directory has used or seen. A record of the provider
	// with a later one shows that the directory is an old copy.
	knownAt int64
	// unverifiedSince is not 0 while saved is published although the directory has not answered. A later write ends saved.
	unverifiedSince int64
	// isTracked is not set until the first receipt after an upgrade. Earlier releases did not advance knownAt
	// with each record, and did not mark default addresses.
	isTracked bool
	// changedAt is the issue time of the latest change. The directory has confirmed the one of reportedAt.
	changedAt, reportedAt int64
	// isRemembered is set if the directory ran a version that remembers writes when the state was last known to be current.
	isRemembered bool
	// isCopy is set if the state comes from a copy of the file that the node wrote, until it is known to be current.
	isCopy bool
	// mayLackRenewals is set while an earlier run can have renewed saved, or signed a replaced first advertisement, after knownAt, until the cohort is read.
	mayLackRenewals bool
	// mayBeReleased is set until the next ticket if a request has replaced unreconciled state, which can be a backup from before a release.
	mayBeReleased bool
}

func decodeState(stored storedIntent) topicState {
	s := topicState{
		topic: stored.Intent.Topic, saved: stored.Previous, savedAt: stored.SavedAt,
		withdrawnAt: stored.WithdrawnAt, knownAt: stored.Since, unverifiedSince: stored.UnverifiedSince, isTracked: stored.IsTracked,
		changedAt: stored.ChangedAt, reportedAt: stored.ReportedAt, isRemembered: stored.IsRemembered, isCopy: stored.IsCopy,
		mayLackRenewals: stored.IsSaved || stored.MayLackRenewals, mayBeReleased: stored.MayBeReleased,
	}
	// Version 1 did not record receipts.
	isVersion1 := !stored.IsTracked && stored.Since == 0 && stored.Previous == nil
	switch {
	case stored.Intent.isAdvertisement() && (stored.IsSaved || isVersion1):
		s.saved, s.savedAt, s.mayLackRenewals = stored.Intent, stored.Since, true
	case !stored.IsSaved:
		resumed := newOperation(stored.Intent)
		resumed.isResumed, resumed.isStored, resumed.needsWrite = true, true, false
		resumed.localRequestedAt = stored.LocalRequestedAt
		s.operations = []*operation{resumed}
	}
	return s
}

// encodeState returns the content of the topic's file, or the zero value if the topic has ended.
func (s *topicState) encodeState() storedIntent {
	stored := storedIntent{
		Intent: s.saved, Since: s.knownAt, IsSaved: true,
		SavedAt: s.savedAt, WithdrawnAt: s.withdrawnAt, IsTracked: s.isTracked,
		ChangedAt: s.changedAt, ReportedAt: s.reportedAt, IsRemembered: s.isRemembered, IsCopy: s.isCopy, MayBeReleased: s.mayBeReleased,
	}
	if s.isUnverified() {
		stored.UnverifiedSince = s.unverifiedSince
	}
	switch latest := s.getLatestOperation(); {
	case latest != nil:
		stored.Intent, stored.Since, stored.IsSaved, stored.Previous = latest.intent, max(s.knownAt, latest.requestedAt), false, s.saved
		if s.isCopy && latest.isIndependent {
			stored.Previous, stored.SavedAt, stored.IsCopy = nil, 0, false // The file then holds nothing that the copy has supplied.
		}
		stored.MayLackRenewals = s.mayLackRenewals && latest.requestedAt == 0
		if stored.MayLackRenewals {
			stored.LocalRequestedAt = latest.localRequestedAt
		}
	case s.saved == nil && s.withdrawnAt > 0:
		stored.Intent = s.newWithdrawal()
	case s.saved == nil:
		return storedIntent{}
	}
	return stored
}

func (s *topicState) newWithdrawal() *intent {
	topicID, _ := record.NewTopicID(s.topic) // The topic is validated.
	return &intent{Topic: s.topic, topicID: topicID}
}

// equals reports whether both values yield the same file.
func (s storedIntent) equals(other storedIntent) bool {
	hasEqualIntents := s.Intent.equals(other.Intent) && s.Previous.equals(other.Previous)
	s.Intent, s.Previous = other.Intent, other.Previous
	return hasEqualIntents && s == other
}

// isSettled reports whether s has no pending work.
func (s storedIntent) isSettled() bool {
	return s.IsSaved && s.WithdrawnAt == 0 && s.UnverifiedSince == 0
}

// isRecentRenewalOf reports whether s differs from previous only by issue times within renewalStoreInterval.
func (s storedIntent) isRecentRenewalOf(previous storedIntent) bool {
	age := s.Since - previous.Since
	s.Since, s.SavedAt = previous.Since, previous.SavedAt
	return age >= 0 && age < renewalStoreInterval.Milliseconds() && s.equals(previous)
}

func (s *topicState) getLatestOperation() *operation {
	if len(s.operations) == 0 {
		return nil
	}
	return s.operations[len(s.operations)-1]
}

// getLatestIntent returns the latest pending request, or else the saved advertisement, or nil.
func (s *topicState) getLatestIntent() *intent {
	if latest := s.getLatestOperation(); latest != nil {
		return latest.intent
	}
	return s.saved
}

func (s *topicState) usesPublicAddress() bool {
	return s.saved.usesPublicAddress() || slices.ContainsFunc(s.operations, func(o *operation) bool { return o.intent.usesPublicAddress() })
}

// hasResumedAdvertisement reports whether the state holds an advertisement that an earlier run can have withdrawn.
func (s *topicState) hasResumedAdvertisement() bool {
	return s.saved != nil || slices.ContainsFunc(s.operations, func(o *operation) bool { return o.isResumed && o.intent.isAdvertisement() })
}

// isUnverified reports whether the latest intent builds on resumed content that the directory has yet to confirm.
func (s *topicState) isUnverified() bool {
	return s.unverifiedSince > 0 && !slices.ContainsFunc(s.operations, func(o *operation) bool { return o.isIndependent })
}

func (s *topicState) hasPendingWithdrawal() bool {
	return slices.ContainsFunc(s.operations, func(o *operation) bool { return o.intent.isWithdrawal() })
}

// findOperation returns the pending operation with requested, or nil.
func (s *topicState) findOperation(requested *intent) *operation {
	if index := slices.IndexFunc(s.operations, func(o *operation) bool { return o.intent == requested }); index >= 0 {
		return s.operations[index]
	}
	return nil
}

// isSuperseded reports whether a later request replaces o, and cannot be refused in favor of o.
func (s *topicState) isSuperseded(o *operation) bool {
	return slices.ContainsFunc(s.operations[slices.Index(s.operations, o)+1:], func(later *operation) bool {
		return later.origin != o.origin && (later.isSigned || later.intent.isWithdrawal())
	})
}

// removeOperations removes and returns the operations that match.
func (s *topicState) removeOperations(isRemoved func(*operation) bool) (removed []*operation) {
	s.operations = slices.DeleteFunc(s.operations, func(o *operation) bool {
		if isRemoved(o) {
			removed = append(removed, o)
			return true
		}
		return false
	})
	return removed
}

// setSaved records that content, which can be a withdrawal, was saved with issuedAt.
func (s *topicState) setSaved(content *intent, issuedAt int64) {
	s.saved, s.savedAt, s.knownAt = content, issuedAt, max(s.knownAt, issuedAt)
	if content.isWithdrawal() {
		s.saved = nil
	}
}

// discardFutureTimes corrects the times that came from a fast clock, which would hide later writes.
// An earlier release dated requests before it had measured its clock, so nothing is known of those.
func (s *topicState) discardFutureTimes(now int64) {
	if s.knownAt <= now+restartDelay.Milliseconds() {
		return
	}
	s.knownAt = now
	if !s.isTracked {
		s.knownAt = 0
	}
	s.savedAt = min(s.savedAt, s.knownAt)
}

// recordSignature must be called for each record that the provider signs while running is the core's content.
func (s *topicState) recordSignature(signed record.Record, running *intent) {
	s.knownAt = max(s.knownAt, signed.IssuedAt())
	if o := s.findOperation(running); o != nil {
		o.isSigned = true
	}
	switch {
	case signed.IsWithdrawal():
		s.withdrawnAt = signed.IssuedAt()
	case running == s.saved:
		s.savedAt = max(s.savedAt, signed.IssuedAt())
	}
}

// mayPrecedeStoredRequest reports whether a record with content and issuedAt can be a renewal that the stored request was made to replace.
// A copy is likely to be a backup, so its request yields to any later record.
func (s *topicState) mayPrecedeStoredRequest(content *intent, issuedAt int64) bool {
	// Without a saved advertisement, only a deferral renews content. Earlier releases set both bits at random.
	isPendingRenewal := s.isTracked && issuedAt&pendingRequestBit != 0 && (s.saved != nil || issuedAt&unverifiedBit != 0)
	return (s.mayLackRenewals || isPendingRenewal) && !s.isCopy && content.isAdvertisement() && (s.saved == nil || content.equals(s.saved)) &&
		slices.ContainsFunc(s.operations, func(o *operation) bool { return o.isStoredRequest() && s.isOverridden(o, content, issuedAt) })
}

// isOverridden reports whether o, a resumed operation, is older than a record with content and issuedAt.
func (s *topicState) isOverridden(o *operation, content *intent, issuedAt int64) bool {
	switch {
	case issuedAt <= s.knownAt || o.applyChange == nil && content.equals(o.intent):
		return false
	case s.knownAt == 0 && o.intent.isWithdrawal():
		return false // Nothing dates the withdrawal, and the record is what it was meant to end.
	}
	return s.isTracked || !content.equals(cmp.Or(s.saved, o.intent))
}
