package ledger

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// roster holds the hosts from which seats are drawn. It owns member.Ports.
type roster struct {
	members            memberMap
	reachableKeyCounts map[host]int
	reachable          reachableList

	policy      *Policy
	authorities *authorityRegistry
}

// resetCounts precedes a call of countReachability for each member.
func (r *roster) resetCounts() {
	r.reachableKeyCounts = make(map[host]int)
	r.reachable = reachableList{changedKeys: make(map[record.PublicKey]bool)}
}

// IsApplicableVote reports whether vote concerns a member that offers a seat at the vote's IP address.
func (r *roster) IsApplicableVote(vote rules.PresenceVote) bool {
	m := r.members[vote.Key]
	return m != nil && m.SeatKey != nil && (vote.Address.Port() == 0 || vote.Address.Addr() == m.Address)
}

// GetPresenceVote returns the address at which the authority at index reaches key, or zero.
func (r *roster) GetPresenceVote(index int, key record.PublicKey) netip.AddrPort {
	if m := r.members[key]; m != nil && m.Ports[index] != 0 {
		return netip.AddrPortFrom(m.Address, m.Ports[index])
	}
	return netip.AddrPort{}
}

// IterateReachableKeys yields, in no particular order, the keys that the authority at index reaches.
func (r *roster) IterateReachableKeys(index int) iter.Seq[record.PublicKey] {
	return func(yield func(record.PublicKey) bool) {
		for key, m := range r.members {
			if m.Ports[index] != 0 && !yield(key) {
				return
			}
		}
	}
}

func (r *roster) applyPresenceVote(sender int, vote rules.PresenceVote) {
	if r.IsApplicableVote(vote) {
		m := r.members[vote.Key]
		r.countReachability(vote.Key, m, -1)
		m.Ports[sender] = vote.Address.Port()
		r.countReachability(vote.Key, m, 1)
	}
}

// host is the unit by which seats and replica slots are drawn: an IPv4 address or an IPv6 /64. More keys
// behind one host win no more seats. A network that allows private addresses runs many peers per address,
// so there each member is a host.
type host struct {
	prefix netip.Prefix
	member *member
}

func (r *roster) getHost(m *member) host {
	if r.policy.Parameters.AllowPrivateAddresses {
		return host{member: m}
	}
	return host{prefix: rules.GetHostPrefix(m.Address)}
}

func (r *roster) countReachability(key record.PublicKey, m *member, delta int) {
	if r.findAgreedPort(m) != 0 {
		r.reachable.changedKeys[key] = true
		h := r.getHost(m)
		storeUnlessZero(r.reachableKeyCounts, h, r.reachableKeyCounts[h]+delta)
	}
}

// findAgreedPort returns a port at which f+1 authorities reach m, or 0.
func (r *roster) findAgreedPort(m *member) uint16 {
	if !r.policy.allowsSeat(m) {
		return 0
	}
	return rules.FindAgreedPort(r.authorities.Authorities(), m.Ports)
}

// reachableList holds the reachable members in key order. Every draw needs them, and sorting
// 200,000 members anew would block the ledger for a third of a second.
type reachableList struct {
	members []epoch.Member
	// changedKeys holds the keys whose elements of members may be missing or outdated.
	changedKeys map[record.PublicKey]bool
}

func compareKeys(a, b record.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// updateReachableList replaces r.reachable.members and leaves the previous slice unchanged.
func (r *roster) updateReachableList() {
	remaining := r.reachable.members
	members := make([]epoch.Member, 0, len(remaining)+len(r.reachable.changedKeys))
	for _, key := range slices.SortedFunc(maps.Keys(r.reachable.changedKeys), compareKeys) {
		index, isListed := slices.BinarySearchFunc(remaining, key, func(m epoch.Member, key record.PublicKey) int { return compareKeys(m.IdentityKey, key) })
		members = append(members, remaining[:index]...)
		if isListed {
			index++
		}
		remaining = remaining[index:]
		if m := r.members[key]; m != nil && r.findAgreedPort(m) != 0 {
			members = append(members, epoch.Member{Address: netip.AddrPortFrom(m.Address, r.findAgreedPort(m)), IdentityKey: key, SeatKey: *m.SeatKey})
		}
	}
	r.reachable = reachableList{members: append(members, remaining...), changedKeys: make(map[record.PublicKey]bool)}
}

// buildRoster returns, in key order, the reachable member with the lowest key of each host.
func (r *roster) buildRoster() []epoch.Member {
	r.updateReachableList()
	if len(r.reachable.members) == r.RosterSize() {
		return r.reachable.members
	}
	roster, isListed := make([]epoch.Member, 0, r.RosterSize()), make(map[netip.Prefix]bool, r.RosterSize())
	for _, m := range r.reachable.members {
		if prefix := rules.GetHostPrefix(m.Address.Addr()); !isListed[prefix] {
			isListed[prefix] = true
			roster = append(roster, m)
		}
	}
	return roster
}

// RosterSize returns the number of hosts with a member that f+1 authorities can reach.
func (r *roster) RosterSize() int { return len(r.reachableKeyCounts) }

// checkRemainingRoster keeps a stricter seat policy from handing the cohorts to the few peers that meet it first.
func (r *roster) checkRemainingRoster(changed *Policy) error {
	var minSize int
	switch {
	case changed.ProtocolVersion != r.policy.ProtocolVersion:
		minSize = (3*r.RosterSize() + 3) / 4 // 20% liars can neither withhold it nor become a third
	case changed.Parameters.RequireSeatInvitation && !r.policy.Parameters.RequireSeatInvitation:
		minSize = min(r.RosterSize(), changed.Parameters.CohortSize)
	default:
		return nil
	}
	size := 0
	for _, m := range r.members {
		if changed.allowsSeat(m) && r.findAgreedPort(m) != 0 {
			size++
		}
	}
	if size < minSize {
		return fmt.Errorf("%w: %d of %d peers would stay on the roster, expected at least %d", ErrNotReady, size, r.RosterSize(), minSize)
	}
	return nil
}

// getMaxCohortCount returns the number of cohorts that the roster can fill.
func (r *roster) getMaxCohortCount() int {
	parameters := &r.policy.Parameters
	return min(max(maxSeatsPerHost*r.RosterSize()/parameters.CohortSize, parameters.CohortCount), epoch.MaxCohortCount)
}
