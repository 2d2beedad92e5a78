package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/protocol/registration"
)

// directoryTimeout, from the provider's start, bounds the wait for the authorities. The first record
// must be saved while members that restarted with the provider still flag their snapshots.
const directoryTimeout = enrollment.MaxLedgerLead*time.Millisecond + taskTimeout

var errRequestDropped = errors.New("a pending request was not applied, because the network holds a later write; repeat it if it is still valid")

// advanceResolver drives the registration.Resolver, which compares a resumed state with the network.
func (w *worker) advanceResolver(now int64) {
	p, s, uptime := w.provider, &w.state, time.Since(w.provider.startedAt)
	if !s.IsTracked && s.Known > now+restartDelay.Milliseconds() {
		s.Saved, s.Known, s.ActiveAt = min(s.Saved, 1), 1, 0 // An earlier release dated requests before it had measured its clock.
	}
	if w.applyEffects(s.Advance(w.collectFacts(now)), nil); s.Err() != nil {
		w.repeatUpdates(nil, fmt.Errorf("%w: topic=%q: %w", ErrNotAdvertised, s.topic, s.Err()))
	}
	// The receipt for a new request makes the answers unnecessary.
	if !s.State().PublishesSaved() && w.selectIntent() != nil && w.ticketTask.err == nil {
		return
	}
	if s.NeedsDirectory() && s.hasResumedAdvertisement() && uptime >= enrollment.MaxLedgerLead*time.Millisecond {
		w.startDirectoryRead()
	}
	if s.NeedsCohort() {
		w.startCohortRead(&w.lookupTask, p.config.FindRecord)
		if uptime >= restartDelay {
			w.startCohortRead(&w.memberTask, p.findRecordAtMembers)
		}
	}
}

func (w *worker) collectFacts(now int64) registration.Facts {
	p, s := w.provider, &w.state
	return registration.Facts{
		Now: now, StartedAt: p.getStartTimestamp(), MaxLease: p.getParameters().MaxLease,
		HasSaved: s.saved != nil, HasAdvertisement: s.hasResumedAdvertisement(), HasStoredRequest: s.findStoredRequest() != nil, HasNewRequest: s.hasIndependentRequest(),
		HasDirectoryTimedOut: w.hasDirectoryTimedOut(), HasWriteHistory: !p.lacksVersion(epoch.Version3), TicketExpiresAt: w.grant.Ticket.ExpiresAt,
	}
}

// hasDirectoryTimedOut allows the authorities at least one attempt.
func (w *worker) hasDirectoryTimedOut() bool {
	return w.directoryTask.err != nil && time.Since(w.provider.startedAt) >= directoryTimeout
}

func (w *worker) startDirectoryRead() {
	p := w.provider
	startTimestamp, knownAt := p.getStartTimestamp(), cmp.Or(w.state.Unverified, w.state.Known)
	var history message.WriteHistory
	w.startTask(&w.directoryTask, func(ctx context.Context) (err error) {
		if history, err = p.config.Authorities.FindWithdrawal(ctx, w.topic, startTimestamp, knownAt); err != nil {
			return fmt.Errorf("ask the authorities for a later write: %w", err)
		}
		return nil
	}, func(err error) {
		if err == nil {
			w.state.ObserveDirectory(history)
		}
	})
}

func (w *worker) startCohortRead(t *task, findRecord func(context.Context, record.TopicID, record.PublicKey) (*record.Record, *snapshot.ManifestEntry, error)) {
	config := &w.provider.config
	var held *record.Record
	var shard *snapshot.ManifestEntry
	w.startTask(t, func(ctx context.Context) (err error) {
		held, shard, err = findRecord(ctx, w.topic, record.GetPublicKey(config.Key))
		if err != nil {
			return fmt.Errorf("read the provider's own record: %w", err)
		}
		return nil
	}, func(err error) {
		if err == nil && w.state.NeedsCohort() {
			t.err = w.applyOwnRecord(held, shard)
		}
	})
}

// applyOwnRecord handles the provider's record in shard, or nil. An error means that shard can lack a later one.
func (w *worker) applyOwnRecord(held *record.Record, shard *snapshot.ManifestEntry) (err error) {
	s := &w.state
	var own *registration.OwnRecord
	var content *intent
	if held != nil {
		if content, err = w.recoverIntent(*held); err != nil {
			return fmt.Errorf("parse the provider's own record: %w", err)
		}
		own = &registration.OwnRecord{Record: *held, MatchesSaved: content.equals(s.saved), MatchesRequest: content.equals(s.findStoredRequest())}
	}
	effects, err := s.ObserveRecord(w.collectFacts(w.provider.config.Clock.Now().UnixMilli()), own, shard)
	if w.applyEffects(effects, content); held != nil && s.saved.equals(content) {
		w.core.SetListed(*held)
		w.expiresAt = time.UnixMilli(held.ExpiresAt())
	}
	return err
}

// recoverIntent returns a new intent that yields signed, a record of an earlier run.
func (w *worker) recoverIntent(signed record.Record) (*intent, error) {
	s, content := &w.state, signed.Content()
	recovered := &intent{Topic: s.topic}
	if !signed.IsWithdrawal() {
		recovered.Advertisement = &Advertisement{
			Addresses: content.Addresses, Tags: content.Tags, Capacity: content.Capacity, Payload: content.Payload,
			Endorsements: content.Endorsements, Lease: time.Duration(signed.Lease()) * time.Millisecond,
		}
		if w.hasDefaultAddress(signed) {
			recovered.Advertisement.Addresses = nil
		}
	}
	// Format 1 omits the endorsements with an operator name.
	removeOperators := func(a *Advertisement) {
		a.Endorsements = record.Content{Endorsements: a.Endorsements}.ConvertToVersion1().Endorsements
	}
	for _, stored := range []*intent{s.saved, s.findStoredRequest()} {
		if !signed.IsVersion2() && stored.isAdvertisement() && stored.changeAdvertisement(removeOperators).equals(recovered) {
			return new(*stored), nil
		}
	}
	return recovered.validate(w.provider.getParameters())
}

// hasDefaultAddress relies on an issue time only for an unknown address. A known one can be in a record of a release that marked none.
func (w *worker) hasDefaultAddress(signed record.Record) bool {
	s, stored, address := &w.state, w.grant.PublicAddress, record.ParseDefaultAddress(signed.Addresses())
	isExplicit := func(i *intent) bool {
		return i.isAdvertisement() && slices.Equal(i.Advertisement.Addresses, signed.Addresses())
	}
	switch {
	case signed.IsVersion2():
	case !address.IsValid() || isExplicit(s.saved) || isExplicit(s.getLatestIntent()):
		return false
	case s.usesPublicAddress() && (address == stored || !stored.IsValid() && !s.IsTracked), !s.IsTracked && address == w.provider.config.GetPublicAddress():
		return true
	}
	return registration.InferFlags(signed)&record.FlagDefaultAddress != 0
}

// applyEffects changes the content of the state. adopted is that of the provider's own record, or nil.
func (w *worker) applyEffects(effects registration.Effects, adopted *intent) {
	p, s := w.provider, &w.state
	if effects == (registration.Effects{}) {
		return
	}
	previous := s.getLatestIntent()
	switch {
	case effects.DropsSaved || effects.AdoptsRecord && adopted.isWithdrawal():
		s.saved = nil
	case effects.AdoptsRecord && !adopted.equals(s.saved):
		s.saved = adopted
	}
	s.withdrawnAt = max(s.withdrawnAt, effects.WithdrawnAt)
	if request := s.findStoredRequest(); effects.DropsRequest && request != nil {
		s.operations = slices.DeleteFunc(s.operations, (*operation).isStoredRequest)
		if s.saved != nil && !s.saved.equals(request) {
			p.dropReasons[w.topic] = fmt.Errorf("topic=%q: %w", s.topic, errRequestDropped)
		}
	}
	if s.findStoredRequest() == nil {
		w.repeatUpdates(s.saved, fmt.Errorf("%w: topic=%q", ErrNotAdvertised, s.topic))
	}
	if effects.WithdrawsAt > 0 {
		w.addOperation(s.newWithdrawal(), nil).version = effects.WithdrawsAt
		s.Saved, s.Known = effects.WithdrawsAt, effects.WithdrawsAt
	}
	if effects.Cause != nil {
		p.dropReasons[w.topic] = fmt.Errorf("topic=%q is not advertised: %w", s.topic, effects.Cause)
	}
	if latest := s.getLatestIntent(); !latest.equals(previous) {
		p.config.Logger.Warn("a later write replaces the stored registration", "topic", s.topic, "is_advertised", latest.isAdvertisement())
	}
	p.updateUplink()
}

// repeatUpdates applies the waiting updates of stored content to base instead. If that is nil, it refuses them with refusal.
func (w *worker) repeatUpdates(base *intent, refusal error) {
	for _, o := range slices.Clone(w.state.operations) {
		if !o.isResumed || o.applyChange == nil || o.version > 0 || o.err != nil {
			continue
		}
		if base == nil {
			w.refuseOperation(o, refusal)
		} else if updated, err := base.changeAdvertisement(o.applyChange).validate(w.provider.getParameters()); err != nil {
			w.refuseOperation(o, fmt.Errorf("%w: %w", ErrInvalidArgument, err))
		} else {
			o.intent = updated
		}
	}
}
