package ledger

import (
	"cmp"
	"net/netip"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

const (
	// MaxMemberCount bounds the number of admitted keys while the roster is not sampled.
	MaxMemberCount = codec.MaxArrayLength
	// invitedReserve of them are for invited keys, which a flood of others then cannot keep out.
	invitedReserve = MaxMemberCount / 16
	sweepInterval  = 10_000
	// sampledSweepInterval applies to the members of a sampled ledger. A visit of 500,000 blocks the ledger for about 0.1 s.
	sampledSweepInterval = 60_000
)

// Claim states that the holder of Key asked for admission from Address.
type Claim struct {
	_       struct{} `cbor:",toarray"`
	Key     record.PublicKey
	Address netip.Addr
	// SeatKey is nil for a peer that takes no seat.
	SeatKey    *certificate.PublicKey
	Invitation *rules.Invitation
	// Issuers holds the keys that signed Invitation.
	Issuers []record.PublicKey
	// Topic, if not nil, also asks for a ticket with UnitCount units. With 0 units it releases the topic's slot.
	Topic     *record.TopicID
	UnitCount uint8
	// HasLongLease asks for a ticket with a MinLease. extendedBatch encodes it. It takes the padding after UnitCount; see version3Batch.
	HasLongLease bool `cbor:"-"`
	Versions     epoch.VersionRange
	// WithdrawnAt is that of the message.TicketRequest. datedBatch encodes it.
	WithdrawnAt int64 `cbor:"-"`
}

// IsRelease reports whether c releases a topic slot.
func (c *Claim) IsRelease() bool { return c.Topic != nil && c.UnitCount == 0 }

// IsChange reports whether c only states the time of a change. It neither needs nor binds a slot.
func (c *Claim) IsChange() bool { return c.Topic != nil && c.UnitCount > 0 && c.WithdrawnAt != 0 }

type member struct {
	_          struct{} `cbor:",toarray"`
	Address    netip.Addr
	SeatKey    *certificate.PublicKey
	Invitation *rules.Invitation
	// ExpiresAt is not before that of any slot, so a key counts against its caps while its tickets last.
	ExpiresAt int64
	Slots     []topicSlot
	// Ports holds, by authority index, the port at which that authority reaches the member, or 0.
	Ports      []uint16
	Versions   epoch.VersionRange
	AdmittedAt int64
	// InactivityVotes holds each authority's latest ActivityVote.IsInactive.
	InactivityVotes []bool
}

func isEqualOptional[Value comparable](a, b *Value) bool {
	return a == b || a != nil && b != nil && *a == *b
}

// EvaluateClaim returns OutcomeGranted if the state satisfies claim and needs no renewal yet,
// OutcomePending if f+1 votes would make it so, and otherwise the refusal.
func (l *Ledger) EvaluateClaim(claim *Claim) message.Outcome {
	parameters, m := l.Parameters(), l.state.Members[claim.Key]
	switch {
	case m != nil && l.satisfiesClaim(m, claim):
		return message.OutcomeGranted
	case l.isBanned(claim), l.mustWaitForCohorts(m, claim):
		return message.OutcomeBanned
	case claim.Invitation == nil && parameters.RequireInvitation,
		claim.Invitation != nil && !l.hasValidInvitation(m, claim):
		return message.OutcomeInvitationInvalid
	case l.lacksRoom(m, claim):
		return message.OutcomeDirectoryFull
	}
	if outcome := l.evaluateQuotas(m, claim); outcome != message.OutcomePending || claim.Topic == nil || claim.IsRelease() || claim.IsChange() {
		return outcome
	}
	return l.evaluateTicketClaim(cmp.Or(m, &member{}), claim)
}

func (l *Ledger) satisfiesClaim(m *member, claim *Claim) bool {
	lifetime := l.Parameters().TicketLifetime
	if m.Address != claim.Address || m.Versions != claim.Versions || !isEqualOptional(m.SeatKey, claim.SeatKey) || !isEqualOptional(m.Invitation, claim.Invitation) {
		return false
	}
	if claim.Topic == nil {
		return m.ExpiresAt-l.state.Time > lifetime/2
	}
	return (claim.IsChange() || l.satisfiesTicketClaim(m, claim)) && !l.hasNewWithdrawal(claim)
}

// NeedsVotes reports whether f+1 votes for claim would change the state: they grant it, or exclude its banned key.
func (l *Ledger) NeedsVotes(claim *Claim) bool {
	outcome := l.EvaluateClaim(claim)
	return outcome == message.OutcomePending || outcome == message.OutcomeBanned && l.isBanned(claim) && l.causesExclusion(claim)
}

func (l *Ledger) applyClaimVote(sender int, claim *Claim) {
	getVotes := func(index int) rules.OpenVotes { return l.state.Voters[index].Claims }
	if !claim.Address.IsValid() || !l.NeedsVotes(claim) || !rules.AddClaimVote(l.state.Authorities, getVotes, sender, claim.getVoteSubject(), l.state.Time) {
		return
	}
	if !l.isBanned(claim) {
		l.grantClaim(claim)
	} else if l.excludeKey(claim.Key, claim.Address, claim.Invitation) {
		l.state.Governance.HasDeferredBans = true
	}
}

func (l *Ledger) grantClaim(claim *Claim) {
	m, previousHostCount := l.state.Members[claim.Key], l.EstimateHostCount()
	if m == nil {
		authorityCount := len(l.state.Authorities)
		m = &member{Ports: make([]uint16, authorityCount), InactivityVotes: make([]bool, authorityCount), AdmittedAt: l.state.Time}
		l.state.Members[claim.Key] = m
	} else {
		l.countMember(claim.Key, m, -1)
	}
	if m.Address != claim.Address || claim.SeatKey == nil {
		clear(m.Ports)
		l.state.Measurements.deleteKey(claim.Key)
	}
	m.Address, m.SeatKey, m.Invitation = claim.Address, claim.SeatKey, claim.Invitation
	m.Versions = claim.Versions
	m.ExpiresAt = max(m.ExpiresAt, l.state.Time+l.Parameters().TicketLifetime)
	l.countMember(claim.Key, m, 1)
	l.countNotices(previousHostCount - l.EstimateHostCount())
	l.updateActivity(claim.Key, m, func() { clear(m.InactivityVotes) })

	if claim.Topic != nil {
		if !claim.IsChange() {
			l.grantTicketClaim(m, claim)
		}
		l.recordWithdrawal(claim)
	}
}

// countMember adds key's member m to the derived counts if delta is 1, and removes it if delta is -1.
func (l *Ledger) countMember(key record.PublicKey, m *member, delta int) {
	l.keyCounts.CountKey(l.listQuotas(m.Address, m.Invitation), delta)
	l.countSeatOffer(key, m, delta)
	l.countReachability(key, m, delta)
}

func (l *Ledger) removeExpired() {
	s := &l.state
	if s.Time < s.SweptAt+sweepInterval {
		return
	}
	l.removeExpiredWithdrawals()
	areMembersDue := !l.IsSampled() || s.Time/sampledSweepInterval > s.SweptAt/sampledSweepInterval
	s.SweptAt = s.Time
	l.removeEndedExclusions()
	l.removeIdleQueues()
	if areMembersDue {
		l.removeExpiredMembers()
	}
	for _, v := range s.Voters {
		v.Claims.RemoveExpired(s.Time)
	}
}

func (l *Ledger) removeExpiredMembers() {
	s := &l.state
	for key, m := range s.Members {
		l.vacateExpiredSlots(key, m)
		l.updateLeases(key, m)
		if m.ExpiresAt <= s.Time {
			if len(m.Slots) > 0 {
				l.addFormerHolder(key, exclusion{Address: m.Address, Invitation: m.Invitation, ExpiresAt: l.getRecordExpiry(key)})
			}
			l.countMember(key, m, -1)
			delete(s.Members, key)
			s.Measurements.deleteKey(key)
		}
	}
}

// Admission is the committed state of one key. It is zero for a key that is not admitted.
type Admission struct {
	ExpiresAt int64
	SeatKey   *certificate.PublicKey
	Reachable bool
}

// GetAdmission returns the state of key.
func (l *Ledger) GetAdmission(key record.PublicKey) Admission {
	if m := l.state.Members[key]; m != nil {
		return Admission{ExpiresAt: m.ExpiresAt, SeatKey: m.SeatKey, Reachable: l.findAgreedPort(m) != 0}
	}
	return Admission{}
}
