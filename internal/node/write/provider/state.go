package provider

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/registration"
)

// topicState is what a provider knows about one topic. Only a saved write, or a request to withdraw, changes saved.
type topicState struct {
	topic string
	registration.Resolver
	// saved is the last saved advertisement, or nil.
	saved *intent
	// lastRequest is the latest request of this run, even if it was refused, or nil.
	lastRequest *intent
	// operations holds the pending requests, oldest first.
	operations []*operation
	// withdrawnAt is the version of a withdrawal whose clean-up at the authorities is pending, or 0.
	withdrawnAt int64
	// reportedAt is the version of the latest change that the directory has confirmed.
	reportedAt int64
	// mayBeReleased is set until the next ticket if a request has replaced state that can be a backup from before a release.
	mayBeReleased bool
}

func decodeState(stored storedIntent) topicState {
	s := topicState{topic: stored.Intent.Topic, saved: stored.Previous, withdrawnAt: stored.WithdrawnAt, reportedAt: stored.ReportedAt, mayBeReleased: stored.MayBeReleased}
	s.Disk = stored.Disk
	// The first release did not record receipts.
	isSaved := stored.IsSaved || !stored.IsTracked && stored.Since == 0 && stored.Previous == nil && stored.Intent.isAdvertisement()
	if !isSaved {
		resumed := newOperation(stored.Intent)
		resumed.isResumed, resumed.isStored, resumed.needsWrite, resumed.isChange, resumed.version = true, true, false, true, stored.RequestVersion
		resumed.localRequestedAt, s.operations = stored.LocalRequestedAt, []*operation{resumed}
	} else if stored.Intent.isAdvertisement() {
		s.saved = stored.Intent
	}
	// Earlier releases stored issue times, which are later than every version that they had seen.
	if s.Known == 0 {
		s.Known = stored.Since
		if isSaved {
			s.Saved = stored.Since
		}
		s.ActiveAt = min(s.Saved, cmp.Or(s.Unverified, s.Saved))
	}
	if s.saved != nil {
		s.Saved, s.Known = max(s.Saved, 1), max(s.Known, 1)
	}
	s.Resume()
	return s
}

// encodeState returns the content of the topic's file, or the zero value if the topic has ended.
func (s *topicState) encodeState() storedIntent {
	stored := storedIntent{Intent: s.saved, IsSaved: true, Disk: s.Disk, WithdrawnAt: s.withdrawnAt, ReportedAt: s.reportedAt, MayBeReleased: s.mayBeReleased}
	stored.Known, stored.Since = s.getHighestVersion(), max(s.getHighestVersion(), s.ActiveAt)
	stored.IsRequestUndated, stored.LocalRequestedAt = false, 0
	if s.hasIndependentRequest() {
		stored.Unverified = 0
	}
	switch latest := s.getLatestOperation(); {
	case latest != nil:
		stored.Intent, stored.IsSaved, stored.Previous, stored.RequestVersion = latest.intent, false, s.saved, latest.version
		if latest.version == 0 && (s.IsRequestUndated || !latest.isStoredRequest()) {
			stored.IsRequestUndated, stored.LocalRequestedAt = true, latest.localRequestedAt
		}
		if s.IsCopy && latest.isIndependent {
			stored.Previous, stored.Saved, stored.IsCopy = nil, 0, false // The file then holds nothing that the copy has supplied.
		}
	case s.saved == nil && s.withdrawnAt > 0:
		stored.Intent = s.newWithdrawal()
	case s.saved == nil:
		return storedIntent{}
	}
	return stored
}

// getHighestVersion includes the pending requests.
func (s *topicState) getHighestVersion() int64 {
	highest := s.Known
	for _, o := range s.operations {
		highest = max(highest, o.version)
	}
	return highest
}

// findVersion returns the version of content, which is that of a pending request or the saved one.
func (s *topicState) findVersion(content *intent) int64 {
	if o := s.findOperation(content); o != nil {
		return o.version
	}
	return s.Saved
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

// isRecentRenewalOf reports whether s differs from previous only by issue times within renewalStoreInterval.
func (s storedIntent) isRecentRenewalOf(previous storedIntent) bool {
	age := s.Since - previous.Since
	s.Since, s.ActiveAt = previous.Since, previous.ActiveAt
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

func (s *topicState) hasIndependentRequest() bool {
	return slices.ContainsFunc(s.operations, func(o *operation) bool { return o.isIndependent })
}

// findStoredRequest returns the pending request that was read from the topic's file, or nil.
func (s *topicState) findStoredRequest() *intent {
	if len(s.operations) > 0 && s.operations[0].isStoredRequest() {
		return s.operations[0].intent
	}
	return nil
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
