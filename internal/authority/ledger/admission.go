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
	// MaxMemberCount bounds the number of admitted keys.
	MaxMemberCount = codec.MaxArrayLength
	sweepInterval  = 10_000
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
	Versions  epoch.VersionRange
}

// IsRelease reports whether c releases a topic slot.
func (c *Claim) IsRelease() bool { return c.Topic != nil && c.UnitCount == 0 }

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

type memberMap = map[record.PublicKey]*member

// admissionTable decides claims. It alone adds and removes members.
type admissionTable struct {
	members   memberMap
	keyCounts rules.KeyCounts

	block       *blockState
	policy      *Policy
	authorities *authorityRegistry
	bans        *banList
	roster      *roster
	tickets     *ticketAllocator
}

func isEqualOptional[Value comparable](a, b *Value) bool {
	return a == b || a != nil && b != nil && *a == *b
}

// EvaluateClaim returns OutcomeGranted if the state satisfies claim and needs no renewal yet,
// OutcomePending if f+1 votes would make it so, and otherwise the refusal.
func (a *admissionTable) EvaluateClaim(claim *Claim) message.Outcome {
	parameters, m := &a.policy.Parameters, a.members[claim.Key]
	switch {
	case m != nil && a.satisfiesClaim(m, claim):
		return message.OutcomeGranted
	case a.bans.isBanned(claim):
		return message.OutcomeBanned
	case claim.Invitation == nil && parameters.RequireInvitation,
		claim.Invitation != nil && !a.hasValidInvitation(m, claim):
		return message.OutcomeInvitationInvalid
	case m == nil && len(a.members) >= MaxMemberCount:
		return message.OutcomeDirectoryFull
	}
	if outcome := a.evaluateQuotas(m, claim); outcome != message.OutcomePending || claim.Topic == nil || claim.IsRelease() {
		return outcome
	}
	return a.tickets.evaluateTicketClaim(cmp.Or(m, &member{}), claim)
}

func (a *admissionTable) satisfiesClaim(m *member, claim *Claim) bool {
	lifetime := a.policy.Parameters.TicketLifetime
	if m.Address != claim.Address || m.Versions != claim.Versions || !isEqualOptional(m.SeatKey, claim.SeatKey) || !isEqualOptional(m.Invitation, claim.Invitation) {
		return false
	}
	if claim.Topic == nil {
		return m.ExpiresAt-a.block.Time > lifetime/2
	}
	return a.tickets.satisfiesTicketClaim(m, claim)
}

func (a *admissionTable) applyClaimVote(sender int, claim *Claim) {
	if claim.Address.IsValid() && a.EvaluateClaim(claim) == message.OutcomePending && a.authorities.addClaimVote(sender, claim) {
		a.grantClaim(claim)
	}
}

func (a *admissionTable) grantClaim(claim *Claim) {
	m := a.members[claim.Key]
	if m == nil {
		authorityCount := len(a.authorities.Authorities())
		m = &member{Ports: make([]uint16, authorityCount), InactivityVotes: make([]bool, authorityCount), AdmittedAt: a.block.Time}
		a.members[claim.Key] = m
	} else {
		a.countMember(claim.Key, m, -1)
	}
	if m.Address != claim.Address || claim.SeatKey == nil {
		clear(m.Ports)
	}
	m.Address, m.SeatKey, m.Invitation = claim.Address, claim.SeatKey, claim.Invitation
	m.Versions = claim.Versions
	m.ExpiresAt = max(m.ExpiresAt, a.block.Time+a.policy.Parameters.TicketLifetime)
	a.countMember(claim.Key, m, 1)
	a.tickets.updateActivity(claim.Key, m, func() { clear(m.InactivityVotes) })

	if claim.Topic != nil {
		a.tickets.grantTicketClaim(m, claim)
		a.tickets.trackWithdrawal(claim)
	}
}

// countMember adds key's member m to the derived counts if delta is 1, and removes it if delta is -1.
func (a *admissionTable) countMember(key record.PublicKey, m *member, delta int) {
	a.keyCounts.CountKey(a.policy.listQuotas(m.Address, m.Invitation), delta)
	a.roster.countReachability(key, m, delta)
}

// recountMembers rebuilds the counts that are derived from the members, the authorities and the parameters.
func (a *admissionTable) recountMembers() {
	a.keyCounts = make(rules.KeyCounts)
	a.roster.resetCounts()
	for key, m := range a.members {
		a.countMember(key, m, 1)
	}
	a.tickets.recountTickets()
}

// reindexVotes converts the members' votes from the indexes of previous to those of the current authorities.
func (a *admissionTable) reindexVotes(previous epoch.AuthoritySet) {
	current := a.authorities.Authorities()
	for _, m := range a.members {
		m.Ports = reindexByAuthority(m.Ports, previous, current, 0)
		m.InactivityVotes = reindexByAuthority(m.InactivityVotes, previous, current, false)
	}
	a.recountMembers()
}

func (a *admissionTable) removeExpiredMembers() {
	for key, m := range a.members {
		a.tickets.vacateExpiredSlots(key, m)
		if m.ExpiresAt <= a.block.Time {
			a.countMember(key, m, -1)
			delete(a.members, key)
		}
	}
}

// removeBannedMembers ends the admission of the members that the policy bans, and recounts the others.
func (a *admissionTable) removeBannedMembers() {
	for key, m := range a.members {
		if a.policy.isBanned(key, m.Address, m.Invitation) {
			delete(a.members, key)
			if len(m.Slots) > 0 {
				a.bans.excludeMember(key, m)
			}
		}
	}
	a.recountMembers()
}

// Admission is the committed state of one key. It is zero for a key that is not admitted.
type Admission struct {
	ExpiresAt int64
	SeatKey   *certificate.PublicKey
	Reachable bool
}

// GetAdmission returns the state of key.
func (a *admissionTable) GetAdmission(key record.PublicKey) Admission {
	if m := a.members[key]; m != nil {
		return Admission{ExpiresAt: m.ExpiresAt, SeatKey: m.SeatKey, Reachable: a.roster.findAgreedPort(m) != 0}
	}
	return Admission{}
}

// MemberCount returns the number of admitted keys.
func (a *admissionTable) MemberCount() int { return len(a.members) }

// HasSolvedPuzzle reports whether key is admitted without an invitation.
func (a *admissionTable) HasSolvedPuzzle(key record.PublicKey) bool {
	m := a.members[key]
	return m != nil && m.Invitation == nil
}

// hasValidInvitation checks the invitation of claim. The issuers matter only when a key first presents it.
func (a *admissionTable) hasValidInvitation(m *member, claim *Claim) bool {
	isKnown := m != nil && isEqualOptional(m.Invitation, claim.Invitation)
	return claim.Invitation.ExpiresAt > a.block.Time && (isKnown || a.authorities.includesHonestAuthority(claim.Issuers))
}
