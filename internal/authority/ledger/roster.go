package ledger

import (
	"bytes"
	"iter"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// IsApplicableVote reports whether vote concerns a member that offers a seat at the vote's IP address.
func (l *Ledger) IsApplicableVote(vote rules.PresenceVote) bool {
	m := l.state.Members[vote.Key]
	return m != nil && m.SeatKey != nil && (vote.Address.Port() == 0 || vote.Address.Addr() == m.Address)
}

// GetPresenceVote returns the address at which the authority at index reaches key, or zero.
func (l *Ledger) GetPresenceVote(index int, key record.PublicKey) netip.AddrPort {
	if m := l.state.Members[key]; m != nil && m.Ports[index] != 0 {
		return netip.AddrPortFrom(m.Address, m.Ports[index])
	}
	return netip.AddrPort{}
}

// IterateReachableKeys yields, in no particular order, the keys that the authority at index reaches.
func (l *Ledger) IterateReachableKeys(index int) iter.Seq[record.PublicKey] {
	return func(yield func(record.PublicKey) bool) {
		for key, m := range l.state.Members {
			if m.Ports[index] != 0 && !yield(key) {
				return
			}
		}
	}
}

func (l *Ledger) applyPresenceVote(sender int, vote rules.PresenceVote) {
	if l.IsApplicableVote(vote) {
		m := l.state.Members[vote.Key]
		l.countReachability(m, -1)
		m.Ports[sender] = vote.Address.Port()
		l.countReachability(m, 1)
	}
}

// host is the unit by which seats and replica slots are drawn: an IPv4 address or an IPv6 /64. More keys
// behind one host win no more seats. A network that allows private addresses runs many peers per address,
// so there each member is a host.
type host struct {
	prefix netip.Prefix
	member *member
}

func (l *Ledger) getHost(m *member) host {
	if l.Parameters().AllowPrivateAddresses {
		return host{member: m}
	}
	return host{prefix: rules.GetHostPrefix(m.Address)}
}

func (l *Ledger) countReachability(m *member, delta int) {
	if l.findAgreedPort(m) != 0 {
		h := l.getHost(m)
		storeUnlessZero(l.reachableKeyCounts, h, l.reachableKeyCounts[h]+delta)
	}
}

// findAgreedPort returns a port at which f+1 authorities reach m, or 0.
func (l *Ledger) findAgreedPort(m *member) uint16 {
	if !l.Policy().allowsSeat(m) {
		return 0
	}
	return rules.FindAgreedPort(l.state.Authorities, m.Ports)
}

// buildRoster returns, in key order, the reachable member with the lowest key of each host.
func (l *Ledger) buildRoster() []epoch.Member {
	type candidate struct {
		key    record.PublicKey
		member *member
		port   uint16
	}
	candidates := make([]candidate, 0, l.RosterSize())
	for key, m := range l.state.Members {
		if port := l.findAgreedPort(m); port != 0 {
			candidates = append(candidates, candidate{key, m, port})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return bytes.Compare(a.key[:], b.key[:]) })
	roster, isListed := make([]epoch.Member, 0, l.RosterSize()), make(map[host]bool, l.RosterSize())
	for _, c := range candidates {
		if h := l.getHost(c.member); !isListed[h] {
			isListed[h] = true
			roster = append(roster, epoch.Member{Address: netip.AddrPortFrom(c.member.Address, c.port), IdentityKey: c.key, SeatKey: *c.member.SeatKey})
		}
	}
	return roster
}
