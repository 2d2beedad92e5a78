package ledger

import (
	"bytes"
	"iter"
	"maps"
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
		m, previousHostCount := l.state.Members[vote.Key], l.EstimateHostCount()
		l.countReachability(vote.Key, m, -1)
		m.Ports[sender] = vote.Address.Port()
		l.countReachability(vote.Key, m, 1)
		l.recordRoundTrip(sender, vote)
		l.countNotices(min(previousHostCount-l.EstimateHostCount(), 0))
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

func (l *Ledger) countReachability(key record.PublicKey, m *member, delta int) {
	if l.findAgreedPort(m) != 0 {
		l.reachable.changedKeys[key] = true
		h := l.getHost(m)
		storeUnlessZero(l.reachableKeyCounts, h, l.reachableKeyCounts[h]+delta)
		l.countReachableSlot(key, m, delta)
	}
}

// findAgreedPort returns a port at which f+1 authorities reach m, or 0.
func (l *Ledger) findAgreedPort(m *member) uint16 {
	if !l.Policy().allowsSeat(m) {
		return 0
	}
	return rules.FindAgreedPort(l.state.Authorities, m.Ports)
}

// reachableList holds the reachable members in key order. Every draw needs them, and sorting
// 200,000 members anew would block the ledger for a third of a second.
type reachableList struct {
	members []epoch.Member
	// changedKeys holds the keys whose elements of members may be missing or outdated.
	changedKeys map[record.PublicKey]bool
}

func compareKeys(a, b record.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// updateReachableList replaces l.reachable.members and leaves the previous slice unchanged.
func (l *Ledger) updateReachableList() {
	remaining := l.reachable.members
	members := make([]epoch.Member, 0, len(remaining)+len(l.reachable.changedKeys))
	for _, key := range slices.SortedFunc(maps.Keys(l.reachable.changedKeys), compareKeys) {
		index, isListed := slices.BinarySearchFunc(remaining, key, func(m epoch.Member, key record.PublicKey) int { return compareKeys(m.IdentityKey, key) })
		members = append(members, remaining[:index]...)
		if isListed {
			index++
		}
		remaining = remaining[index:]
		if m := l.state.Members[key]; m != nil && l.findAgreedPort(m) != 0 {
			members = append(members, epoch.Member{Address: netip.AddrPortFrom(m.Address, l.findAgreedPort(m)), IdentityKey: key, SeatKey: *m.SeatKey})
		}
	}
	l.reachable = reachableList{members: append(members, remaining...), changedKeys: make(map[record.PublicKey]bool)}
}

// buildRoster returns, in key order, the reachable member with the lowest key of each host.
func (l *Ledger) buildRoster() []epoch.Member {
	l.updateReachableList()
	if len(l.reachable.members) == l.RosterSize() {
		return l.reachable.members
	}
	roster, isListed := make([]epoch.Member, 0, l.RosterSize()), make(map[netip.Prefix]bool, l.RosterSize())
	for _, m := range l.reachable.members {
		if prefix := rules.GetHostPrefix(m.Address.Addr()); !isListed[prefix] {
			isListed[prefix] = true
			roster = append(roster, m)
		}
	}
	return roster
}
