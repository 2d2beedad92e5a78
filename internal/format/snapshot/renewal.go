package snapshot

import (
	"crypto/ed25519"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// Renewal stands for an entry that differs from its provider's previous one only in issue time and
// signature. It has a third of the length of a typical record.
type Renewal struct {
	_ struct{} `cbor:",toarray"`
	// PositionPrefix identifies the previous entry within its shard.
	PositionPrefix [4]byte
	IssuedAt       int64
	Signature      [ed25519.SignatureSize]byte
}

func newRenewal(position merkle.Key, r record.Record) Renewal {
	return Renewal{PositionPrefix: [4]byte(position[:]), IssuedAt: r.IssuedAt(), Signature: [ed25519.SignatureSize]byte(r.Signature())}
}

func (r Renewal) getPosition() (position merkle.Key) {
	copy(position[:], r.PositionPrefix[:])
	return position
}

// expandRenewal returns the unverified entry that renewal stands for in s.
func (s Shard) expandRenewal(renewal Renewal) (Entry, bool) {
	previous := s.GetNearest(renewal.getPosition())
	if previous == nil || [4]byte(previous.Key[:]) != renewal.PositionPrefix {
		return Entry{}, false
	}
	renewed, err := previous.Value.Record.Renew(renewal.IssuedAt, renewal.Signature)
	return Entry{Record: renewed, Ticket: previous.Value.Ticket, Grant: previous.Value.Grant}, err == nil
}

// RenewalGroup holds the renewals of one topic.
type RenewalGroup struct {
	_        struct{} `cbor:",toarray"`
	Topic    record.TopicID
	Renewals codec.List[Renewal]
}

// CompressEntries encodes entries for a recipient that holds s: as renewals where possible, and
// otherwise as registrations.
func (s State) CompressEntries(layout *epoch.Layout, entries []Entry) (registrations []Registration, groups []RenewalGroup) {
	for _, entry := range entries {
		r := entry.Record
		renewal := newRenewal(entry.ComputePosition(), r)
		if expanded, ok := s.expandRenewal(layout, r.Topic(), renewal); !ok || !expanded.Equals(entry) {
			registrations = append(registrations, entry.Registration())
			continue
		}
		index := slices.IndexFunc(groups, func(group RenewalGroup) bool { return group.Topic == r.Topic() })
		if index < 0 {
			index, groups = len(groups), append(groups, RenewalGroup{Topic: r.Topic()})
		}
		groups[index].Renewals = append(groups[index].Renewals, renewal)
	}
	return registrations, groups
}

// ExpandRenewals returns the unverified registrations that groups stand for. ok is false if s lacks
// a previous entry or holds an expired ticket for it. Tickets are not hashed, so that can happen
// even if s has the root of the sender's state.
func (s State) ExpandRenewals(layout *epoch.Layout, groups []RenewalGroup) (registrations []Registration, ok bool) {
	for _, group := range groups {
		for _, renewal := range group.Renewals {
			entry, ok := s.expandRenewal(layout, group.Topic, renewal)
			if !ok {
				return nil, false
			}
			registrations = append(registrations, entry.Registration())
		}
	}
	return registrations, true
}

func (s State) expandRenewal(layout *epoch.Layout, topic record.TopicID, renewal Renewal) (Entry, bool) {
	entry, ok := s.GetShard(layout.FindShard(topic, renewal.getPosition())).expandRenewal(renewal)
	return entry, ok && entry.hasUnexpiredTicket()
}
