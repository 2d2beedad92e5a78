package legacy

import (
	"bytes"
	"iter"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// isApplicableVote reports whether vote concerns a member that offers a seat at the vote's IP address.
func (l *Ledger) isApplicableVote(vote rules.PresenceVote) bool {
	m := l.state.Members[vote.Key]
	return m != nil && m.SeatKey != nil && (vote.Address.Port() == 0 || vote.Address.Addr() == m.Address)
}

// iterateReachableKeys yields, in no particular order, the keys that the authority at index reaches.
func (l *Ledger) iterateReachableKeys(index int) iter.Seq[record.PublicKey] {
	return func(yield func(record.PublicKey) bool) {
		for key, m := range l.state.Members {
			if m.Ports[index] != 0 && !yield(key) {
				return
			}
		}
	}
}

func (l *Ledger) applyPresenceVote(sender int, vote rules.PresenceVote) {
	if l.isApplicableVote(vote) {
		m := l.state.Members[vote.Key]
		l.countReachability(m, -1)
		m.Ports[sender] = vote.Address.Port()
		l.countReachability(m, 1)
	}
}

func (l *Ledger) countReachability(m *member, delta int) {
	if l.findAgreedPort(m) != 0 {
		l.reachableCount += delta
	}
}

// findAgreedPort returns a port at which f+1 authorities reach m, or 0.
func (l *Ledger) findAgreedPort(m *member) uint16 {
	return rules.FindAgreedPort(l.state.Authorities, m.Ports)
}

// buildRoster returns the reachable members in key order.
func (l *Ledger) buildRoster() []epoch.Member {
	keys := make([]record.PublicKey, 0, l.reachableCount)
	for key, m := range l.state.Members {
		if l.findAgreedPort(m) != 0 {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b record.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	roster := make([]epoch.Member, len(keys))
	for i, key := range keys {
		m := l.state.Members[key]
		roster[i] = epoch.Member{Address: netip.AddrPortFrom(m.Address, l.findAgreedPort(m)), IdentityKey: key, SeatKey: *m.SeatKey}
	}
	return roster
}
