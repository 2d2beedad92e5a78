package ledger

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/record"
)

const maxGroupCount = 10

// Census summarizes the admitted keys. Each list holds the groups with the most keys.
type Census struct {
	// ReachableHostCount is the number of hosts that can hold seats.
	ReachableHostCount int `json:"reachable_host_count"`
	// Versions maps a protocol version to the number of roster hosts for which it is the newest.
	Versions    map[int]int `json:"versions"`
	Subnets     []KeyGroup  `json:"top_subnets"`
	Networks    []KeyGroup  `json:"top_networks"`
	Invitations []KeyGroup  `json:"top_invitations"`
}

// KeyGroup counts the keys of one subnet, network or invitation.
type KeyGroup struct {
	// ID is the argument with which an operator bans or revokes the group.
	ID       string `json:"id"`
	KeyCount int    `json:"key_count"`
	// NewKeyCount is the number of keys that were first admitted within newKeyAge.
	NewKeyCount int `json:"new_key_count"`
	RosterSize  int `json:"roster_size"`
	TicketCount int `json:"ticket_count"`
}

const newKeyAge = 3_600_000

type invitedHost struct {
	invitation record.PublicKey
	host       host
}

// CountRunningHosts returns the number of running hosts that could hold seats if they were reachable. It visits every member.
// A departed key stays admitted for hours, and only offersSeat tells it from a key that is behind NAT.
func (l *Ledger) CountRunningHosts(offersSeat func(record.PublicKey) bool) int {
	hosts := make(map[host]struct{}, l.RosterSize())
	for key, m := range l.state.Members {
		onlyProvides := m.SeatKey == nil && m.countUnits() > 0 && l.isActive(m)
		if (m.Invitation != nil || !l.Parameters().RequireSeatInvitation) && (onlyProvides || l.findAgreedPort(m) != 0 || offersSeat(key)) {
			hosts[l.getHost(m)] = struct{}{}
		}
	}
	return len(hosts)
}

// TakeCensus visits every member.
func (l *Ledger) TakeCensus() Census {
	census := Census{Versions: make(map[int]int)}
	subnets, networks, invitations := keyGroups[netip.Prefix]{}, keyGroups[netip.Prefix]{}, keyGroups[record.PublicKey]{}
	newestVersions, isInvitedHostCounted := make(map[host]int, l.RosterSize()), make(map[invitedHost]bool)
	for _, m := range l.state.Members {
		counts, h, isReachable := l.countKey(m), l.getHost(m), l.findAgreedPort(m) != 0
		if !m.Address.IsUnspecified() {
			isNewHost := isReachable && newestVersions[h] == 0
			subnets.addCounts(rules.GetSubnet(m.Address), counts, isNewHost)
			networks.addCounts(rules.MaskAddress(m.Address, 16, 32), counts, isNewHost)
		}
		if isReachable {
			newestVersions[h] = max(newestVersions[h], m.Versions.GetNewest())
		}
		if m.Invitation != nil {
			invited := invitedHost{m.Invitation.Key, h}
			invitations.addCounts(m.Invitation.Key, counts, isReachable && !isInvitedHostCounted[invited])
			isInvitedHostCounted[invited] = isInvitedHostCounted[invited] || isReachable
		}
	}
	census.ReachableHostCount = len(newestVersions)
	for _, version := range newestVersions {
		census.Versions[version]++
	}
	census.Subnets, census.Networks, census.Invitations = subnets.listLargest(), networks.listLargest(), invitations.listLargest()
	return census
}

func (l *Ledger) countKey(m *member) KeyGroup {
	counts := KeyGroup{KeyCount: 1}
	if l.state.Time-m.AdmittedAt < newKeyAge {
		counts.NewKeyCount = 1
	}
	for _, slot := range m.Slots {
		if slot.ExpiresAt > l.state.Time {
			counts.TicketCount++
		}
	}
	return counts
}

type keyGroups[ID comparable] map[ID]KeyGroup

func (g keyGroups[ID]) addCounts(id ID, counts KeyGroup, isNewHost bool) {
	sum := g[id]
	sum.KeyCount += counts.KeyCount
	sum.NewKeyCount += counts.NewKeyCount
	if isNewHost {
		sum.RosterSize++
	}
	sum.TicketCount += counts.TicketCount
	g[id] = sum
}

func (g keyGroups[ID]) listLargest() []KeyGroup {
	largest := []KeyGroup{}
	for id, group := range g {
		if len(largest) == maxGroupCount && group.KeyCount <= largest[maxGroupCount-1].KeyCount {
			continue
		}
		group.ID = fmt.Sprint(id)
		largest = append(largest, group)
		slices.SortFunc(largest, func(a, b KeyGroup) int { return cmp.Or(cmp.Compare(b.KeyCount, a.KeyCount), cmp.Compare(a.ID, b.ID)) })
		largest = largest[:min(len(largest), maxGroupCount)]
	}
	return largest
}
