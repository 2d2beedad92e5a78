package legacy

import (
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

const (
	// maxMemberCount bounds the number of admitted keys.
	maxMemberCount = 1 << 20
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
	// Topic, if not nil, also asks for a topic slot.
	Topic *record.TopicID
}

type member struct {
	_          struct{} `cbor:",toarray"`
	Address    netip.Addr
	SeatKey    *certificate.PublicKey
	Invitation *rules.Invitation
	// ExpiresAt is not before that of any slot, so a key counts against its caps while its tickets last.
	ExpiresAt int64
	Slots     []topicSlot
	// Ports holds, by authority index, the port at which that authority reaches the member, or 0.
	Ports []uint16
}

type topicSlot struct {
	_         struct{} `cbor:",toarray"`
	Topic     record.TopicID
	ExpiresAt int64
}

func isEqualOptional[Value comparable](a, b *Value) bool {
	return a == b || a != nil && b != nil && *a == *b
}

// isGrantable reports whether the state does not yet satisfy claim, and f+1 votes would make it so.
func (l *Ledger) isGrantable(claim *Claim) bool {
	parameters, m := &l.genesis.Parameters, l.state.Members[claim.Key]
	switch {
	case m != nil && l.satisfiesClaim(m, claim),
		claim.Invitation == nil && parameters.RequireInvitation,
		claim.Invitation != nil && (claim.Invitation.ExpiresAt <= l.state.Time || !l.includesHonestAuthority(claim.Issuers)),
		m == nil && len(l.state.Members) >= maxMemberCount,
		m != nil && claim.Topic != nil && m.chooseSlot(*claim.Topic, l.state.Time) >= parameters.TopicSlotCount:
		return false
	default:
		return l.isWithinQuotas(m, claim)
	}
}

// isWithinQuotas reports whether claim exceeds no cap. m is nil for a new key.
func (l *Ledger) isWithinQuotas(m *member, claim *Claim) bool {
	var current []rules.Quota
	if m != nil {
		current = rules.ListQuotas(&l.genesis.Parameters, m.Address, m.Invitation)
	}
	return l.keyCounts.EvaluateQuotas(current, rules.ListQuotas(&l.genesis.Parameters, claim.Address, claim.Invitation)) == message.OutcomePending
}

func (l *Ledger) includesHonestAuthority(keys []record.PublicKey) bool {
	authorityCount := 0
	for _, authority := range l.state.Authorities {
		if slices.Contains(keys, authority.Key) {
			authorityCount++
		}
	}
	return authorityCount >= l.state.Authorities.WeakQuorumSize()
}

func (l *Ledger) satisfiesClaim(m *member, claim *Claim) bool {
	lifetime := l.genesis.Parameters.TicketLifetime
	if m.Address != claim.Address || !isEqualOptional(m.SeatKey, claim.SeatKey) || !isEqualOptional(m.Invitation, claim.Invitation) {
		return false
	}
	if claim.Topic == nil {
		return m.ExpiresAt-l.state.Time > lifetime/2
	}
	slot := m.findSlot(*claim.Topic)
	return slot >= 0 && m.Slots[slot].ExpiresAt-l.state.Time > lifetime*3/4
}

func (m *member) findSlot(topic record.TopicID) int {
	return slices.IndexFunc(m.Slots, func(slot topicSlot) bool { return slot.Topic == topic })
}

// chooseSlot returns the slot that is bound to topic, else the first expired one, else len(m.Slots).
func (m *member) chooseSlot(topic record.TopicID, now int64) int {
	if index := m.findSlot(topic); index >= 0 {
		return index
	}
	if index := slices.IndexFunc(m.Slots, func(slot topicSlot) bool { return slot.ExpiresAt <= now }); index >= 0 {
		return index
	}
	return len(m.Slots)
}

func (l *Ledger) applyClaimVote(sender int, claim *Claim) {
	if !claim.Address.IsValid() || !l.isGrantable(claim) {
		return
	}
	getVotes := func(index int) rules.OpenVotes { return l.state.Voters[index].Claims }
	if rules.AddClaimVote(l.state.Authorities, getVotes, sender, claim, l.state.Time) {
		l.grantClaim(claim)
	}
}

func (l *Ledger) grantClaim(claim *Claim) {
	m := l.state.Members[claim.Key]
	if m == nil {
		m = &member{Ports: make([]uint16, len(l.state.Authorities))}
		l.state.Members[claim.Key] = m
	} else {
		l.countMember(m, -1)
	}
	if m.Address != claim.Address || claim.SeatKey == nil {
		clear(m.Ports)
	}
	m.Address, m.SeatKey, m.Invitation = claim.Address, claim.SeatKey, claim.Invitation
	m.ExpiresAt = l.state.Time + l.genesis.Parameters.TicketLifetime
	l.countMember(m, 1)

	if claim.Topic != nil {
		slot := m.chooseSlot(*claim.Topic, l.state.Time)
		if slot == len(m.Slots) {
			m.Slots = append(m.Slots, topicSlot{})
		}
		m.Slots[slot] = topicSlot{Topic: *claim.Topic, ExpiresAt: m.ExpiresAt}
	}
}

// countMember adds m to the derived counts if delta is 1, and removes it if delta is -1.
func (l *Ledger) countMember(m *member, delta int) {
	l.keyCounts.CountKey(rules.ListQuotas(&l.genesis.Parameters, m.Address, m.Invitation), delta)
	l.countReachability(m, delta)
}

func (l *Ledger) removeExpired() {
	s := &l.state
	if s.Time < s.SweptAt+sweepInterval {
		return
	}
	s.SweptAt = s.Time
	for key, m := range s.Members {
		if m.ExpiresAt <= s.Time {
			l.countMember(m, -1)
			delete(s.Members, key)
		}
	}
	for _, v := range s.Voters {
		v.Claims.RemoveExpired(s.Time)
	}
}
