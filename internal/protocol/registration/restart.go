package registration

import (
	"cmp"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// gapTimeout bounds the wait for a cohort to import its predecessor's records. They may be lost, and the
// provider must then register before the gap ends, or the first complete snapshot would omit it.
const gapTimeout = 30_000

// The reasons for StateOutdated.
var (
	ErrChangedLater      = errors.New("the stored registration is older than a change that the cohort no longer holds; advertise or withdraw it again")
	errCopyNotRemembered = errors.New("the stored registration is a copy, and before protocol version 3 the network cannot rule out a later write; advertise or withdraw it again")
	errPastRetention     = fmt.Errorf("the stored registration is over %d days old, so the network cannot tell whether it was withdrawn; advertise or withdraw it again",
		message.WithdrawalRetention/(24*60*60*1000))
)

// State says how far the stored state of a topic has been compared with the network. spec/restart.md has the transitions.
type State int

const (
	// StateCurrent means that no later write exists.
	StateCurrent State = iota
	// StateReadingCohort waits for the provider's own record.
	StateReadingCohort
	// StateAwaitingDirectory waits for the authorities, because the cohort can lack a later write.
	StateAwaitingDirectory
	// StateOutdated publishes nothing until a new request is saved.
	StateOutdated
	// StateAmbiguous publishes only the saved advertisement: a record without a content version can precede or follow the stored request.
	StateAmbiguous
	// StateUnconfirmed publishes the stored state, although the authorities have not answered.
	StateUnconfirmed
)

// PublishesSaved reports whether the saved advertisement may be signed in s.
func (s State) PublishesSaved() bool { return s == StateAmbiguous || s.PublishesRequests() }

// PublishesRequests reports whether a stored request, or an update of stored content, may be signed in s.
func (s State) PublishesRequests() bool { return s == StateCurrent || s == StateUnconfirmed }

// Disk is what a data directory stores about the order of a topic's requests. A content version is the time of a request.
// The encoded names are those of earlier releases.
type Disk struct {
	// Saved is the version of the saved advertisement, or of the withdrawal that ended it.
	Saved int64 `cbor:"SavedAt,omitempty"`
	// Known is the highest version that the data directory has used or seen. A stored request builds on it.
	Known int64 `cbor:"Version,omitempty"`
	// Changed is the highest version that the provider reports to the directory.
	Changed int64 `cbor:"ChangedAt,omitempty"`
	// Unverified is Known at the time when the state was published although a later write could exist, or 0.
	Unverified int64 `cbor:"UnverifiedSince,omitempty"`
	// ActiveAt is the latest issue time that was signed in StateCurrent. That record overrides every earlier write.
	ActiveAt int64 `cbor:",omitempty"`
	// IsCopy is set for a copy of the node's file, which is likely to be a backup.
	IsCopy bool `cbor:",omitempty"`
	// IsRemembered is set if the directory remembered writes when the state was last published.
	IsRemembered bool `cbor:",omitempty"`
	// IsTracked is set unless the state is from a release before protocol version 3, and has had no receipt since.
	IsTracked bool `cbor:",omitempty"`
	// IsRequestUndated is set if the stored request has no version, and so can be later than any renewal.
	IsRequestUndated bool `cbor:"MayLackRenewals,omitempty"`
	// LocalRequestedAt is the time of such a request on the unmeasured clock, or 0.
	LocalRequestedAt int64 `cbor:",omitempty"`
}

// Facts holds what a Resolver needs to know besides the versions.
type Facts struct {
	// Now and StartedAt, the start of this run, are on the measured clock. TicketExpiresAt is 0 without a ticket.
	Now, StartedAt, TicketExpiresAt, MaxLease int64
	// HasSaved is set if there is a saved advertisement, and HasAdvertisement also if an earlier run has requested one.
	HasSaved, HasAdvertisement bool
	// HasStoredRequest is set while a request of an earlier run is pending, and HasNewRequest while one of this run is that owes it nothing.
	HasStoredRequest, HasNewRequest bool
	// HasDirectoryTimedOut is set once the authorities have had time to answer, and HasWriteHistory if their version remembers writes.
	HasDirectoryTimedOut, HasWriteHistory bool
}

// OwnRecord is the provider's record in the cohort, and how its content compares with the stored one.
type OwnRecord struct {
	record.Record
	MatchesSaved, MatchesRequest bool
}

// Effects tells the driver how to change the content that it keeps beside the Disk.
type Effects struct {
	// AdoptsRecord makes the OwnRecord the saved advertisement, DropsSaved removes that, and DropsRequest the stored request.
	AdoptsRecord, DropsSaved, DropsRequest bool
	// WithdrawnAt, unless it is 0, is the version of a withdrawal whose run may not have released the ticket.
	WithdrawnAt int64
	// WithdrawsAt, unless it is 0, is the version for a withdrawal of the outdated content that the cohort lists.
	WithdrawsAt int64
	// Cause is set if the content is withdrawn although the latest write is an advertisement.
	Cause error
}

// Resolver applies one rule to a restart: the highest content version among the disk, the cohort and the directory wins,
// and a stored request applies only if it builds on that version. The zero value is that of a topic without stored state.
type Resolver struct {
	Disk
	state       State
	err         error
	gapDeadline int64
	// base is the highest version that the disk and the cohort have shown.
	base int64
	// isConclusive is set if the cohort would hold any later write, and isListed if a record of the stored state can be live.
	hasGap, isConclusive, isListed bool
	// renewedAt is the issue time of a record that lacks a version and has the saved content, unless this data directory has stored that time.
	renewedAt int64
	// history is the directory's answer, or nil.
	history *message.WriteHistory
}

// Resume starts the comparison of the Disk, which an earlier run has stored.
func (r *Resolver) Resume() { r.state = StateReadingCohort }

// State returns the current state.
func (r *Resolver) State() State { return r.state }

// Err returns the reason for StateOutdated, or nil.
func (r *Resolver) Err() error { return r.err }

// NeedsCohort reports whether the driver must call ObserveRecord. While nothing is published, the end of a gap can still supply the latest record.
func (r *Resolver) NeedsCohort() bool {
	return r.state == StateReadingCohort || r.hasGap && !r.state.PublishesSaved()
}

// NeedsDirectory reports whether the driver must call ObserveDirectory.
func (r *Resolver) NeedsDirectory() bool { return r.state != StateCurrent && r.history == nil }

// ObserveDirectory takes the answer of the authorities, which Advance applies.
func (r *Resolver) ObserveDirectory(history message.WriteHistory) { r.history = &history }

// ObserveRecord takes the provider's record in shard, or nil. The effects also apply with an error, which says why shard can lack a later record.
func (r *Resolver) ObserveRecord(facts Facts, own *OwnRecord, shard *snapshot.ManifestEntry) (effects Effects, err error) {
	if own != nil { // The provider has signed it, so any shard suffices to show that the disk is outdated.
		effects = r.applyRecord(facts, own)
	}
	if shard.HasGap {
		r.gapDeadline = cmp.Or(r.gapDeadline, facts.Now+gapTimeout)
		err = fmt.Errorf("cohort=%s lacks the records of a predecessor, which can include the provider's own", shard.Cohort)
	}
	// A snapshot holds every record that was saved one clock error before its timestamp.
	if minTimestamp := facts.StartedAt + epoch.ClockAllowance; shard.Timestamp < minTimestamp {
		return effects, fmt.Errorf("the snapshot with the provider's own record has timestamp=%d, minTimestamp=%d", shard.Timestamp, minTimestamp)
	}
	if shard.HasGap && facts.Now < r.gapDeadline {
		return effects, err
	}
	// A cohort keeps a record for MaxLease, and every later write was issued after currentAt.
	currentAt := max(r.Saved, r.ActiveAt)
	if !facts.HasSaved {
		currentAt = max(currentAt, r.Known)
	}
	r.hasGap, r.isConclusive = shard.HasGap, !shard.HasGap && (own != nil || facts.Now+2*epoch.ClockAllowance < currentAt+facts.MaxLease)
	r.state, r.err, r.base, r.isListed = StateAwaitingDirectory, nil, cmp.Or(r.Unverified, r.Known), r.isConclusive && own != nil && own.IsLive(facts.Now)
	if own != nil && !own.IsWithdrawal() && InferFlags(own.Record)&record.FlagUnconfirmed == 0 && !r.isAmbiguous(facts) {
		r.ActiveAt = max(r.ActiveAt, own.IssuedAt())
	}
	// Any other record can come from a run that has published an outdated state without the authorities.
	if r.isConclusive && r.Unverified == 0 && (own == nil || own.IssuedAt() <= r.ActiveAt) {
		r.ObserveDirectory(message.WriteHistory{})
	}
	return effects, err
}

func (r *Resolver) applyRecord(facts Facts, own *OwnRecord) (effects Effects) {
	version := own.ChangedAt()
	if !own.IsVersion2() {
		var isRenewal bool
		if version, isRenewal = r.estimateVersion(facts, own); isRenewal {
			r.renewedAt, r.Saved = own.IssuedAt(), max(r.Saved, 1)
			return Effects{AdoptsRecord: true}
		}
	}
	if version <= r.Saved {
		return effects
	}
	effects = Effects{AdoptsRecord: true, DropsRequest: version > r.Known}
	if own.IsWithdrawal() {
		effects.WithdrawnAt = version
	} else {
		r.Changed = max(r.Changed, version) // The run that signed it may not have reported it.
	}
	if effects.DropsRequest && !own.MatchesRequest {
		r.Unverified = 0
	}
	r.Saved, r.Known, r.renewedAt = version, max(r.Known, version), 0
	return effects
}

// Advance applies the answers that have arrived. Call it after each of them, and at least once per second.
func (r *Resolver) Advance(facts Facts) (effects Effects) {
	for _, version := range []*int64{&r.Saved, &r.Known, &r.ActiveAt} {
		if *version > facts.Now+2*epoch.ClockAllowance+1 { // A time from a fast clock would hide later writes.
			*version = facts.Now
		}
	}
	// The unmeasured clock can be wrong, so it only ends the wait for silent authorities.
	isRequestLater := facts.HasDirectoryTimedOut && r.LocalRequestedAt >= r.renewedAt-epoch.ClockAllowance && r.LocalRequestedAt <= facts.StartedAt+epoch.ClockAllowance
	switch isAmbiguous := r.isAmbiguous(facts) && !isRequestLater; {
	case r.state == StateCurrent:
	case r.state == StateReadingCohort:
		return effects
	case !facts.HasAdvertisement:
		r.Confirm()
	case r.history != nil:
		effects = r.applyHistory(facts)
	case r.state.PublishesSaved() || r.isConclusive && !isAmbiguous:
		r.publishUnconfirmed(isAmbiguous)
	// Without a valid ticket, nothing can be published before the authorities return.
	case facts.HasDirectoryTimedOut && facts.TicketExpiresAt > facts.Now && (r.isConclusive || !r.IsCopy) && !r.checkAge(facts, 0):
		r.publishUnconfirmed(isAmbiguous)
	}
	if r.state.PublishesSaved() {
		r.IsCopy, r.IsRemembered = false, facts.HasWriteHistory
	}
	return effects
}

// isAmbiguous reports whether the cohort's record can precede or follow the stored request.
func (r *Resolver) isAmbiguous(facts Facts) bool { return r.renewedAt > 0 && facts.HasStoredRequest }

func (r *Resolver) publishUnconfirmed(isAmbiguous bool) {
	if !r.isConclusive {
		r.Unverified = max(r.base, 1)
	}
	r.state, r.isListed = StateUnconfirmed, true
	if isAmbiguous {
		r.state = StateAmbiguous
	}
}

// checkAge enters StateOutdated, and returns true, if neither the cohort nor the directory need remember a later write.
func (r *Resolver) checkAge(facts Facts, rememberedSince int64) bool {
	usedAt := max(r.Known, r.ActiveAt)
	if !r.IsTracked {
		usedAt = max(usedAt, facts.TicketExpiresAt)
	}
	switch {
	case r.isConclusive || r.state.PublishesSaved():
		return false
	case usedAt > 1 && facts.Now-usedAt > message.WithdrawalRetention: // 1 is the version of a file without times.
		r.state, r.err = StateOutdated, errPastRetention
	case r.IsCopy && (!r.IsRemembered || !facts.HasWriteHistory || usedAt < rememberedSince):
		r.state, r.err = StateOutdated, errCopyNotRemembered
	default:
		return false
	}
	return true
}

func (r *Resolver) applyHistory(facts Facts) (effects Effects) {
	withdrawnAt, changedAt, latest := r.history.WithdrawnAt, r.history.ChangedAt, r.history.GetLatest()
	// Versions after Unverified build on content that can be outdated, so they do not count.
	saved, changed := min(r.Saved, r.base), min(r.Changed, cmp.Or(r.Unverified, r.Changed))
	overriddenAt := r.ActiveAt - 2*epoch.ClockAllowance
	saved, effects.DropsRequest = max(saved, overriddenAt), latest > max(r.base, changed, overriddenAt)
	switch {
	case withdrawnAt <= saved && changedAt <= max(saved, changed):
		if r.checkAge(facts, r.history.RememberedSince) {
			return Effects{}
		}
	case withdrawnAt < changedAt && changedAt <= r.renewedAt && r.Unverified == 0: // The record has the content of that change.
		r.Saved, r.Changed = max(r.Saved, changedAt), max(r.Changed, changedAt)
	case facts.HasStoredRequest && !effects.DropsRequest:
		effects.DropsSaved = true
	case facts.HasNewRequest && r.isListed: // That request replaces the record, unless it is refused.
		r.publishUnconfirmed(facts.HasStoredRequest)
		return Effects{}
	case r.isListed:
		effects.WithdrawsAt = max(latest, r.Known+1)
		if withdrawnAt <= changedAt {
			effects.Cause = ErrChangedLater
		}
	case withdrawnAt <= changedAt:
		r.state, r.err = StateOutdated, ErrChangedLater
		return Effects{}
	default:
		effects.DropsSaved, effects.WithdrawnAt, r.Saved = true, withdrawnAt, max(r.Saved, withdrawnAt)
	}
	r.Known = max(r.Known, latest)
	r.Confirm()
	return effects
}

// Confirm enters StateCurrent. Call it with the receipt for a request whose content owes nothing to the stored state.
func (r *Resolver) Confirm() { r.state, r.err, r.Unverified = StateCurrent, nil, 0 }

// ObserveSignature must be called for each record that the provider signs while version is that of its latest content.
func (r *Resolver) ObserveSignature(version, issuedAt int64) {
	r.Known = max(r.Known, version)
	if r.state == StateCurrent {
		r.ActiveAt = max(r.ActiveAt, issuedAt)
	}
}
