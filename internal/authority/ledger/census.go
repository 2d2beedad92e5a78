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
	// Versions maps a protocol version to the number of roster peers for which it is the newest.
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

// TakeCensus visits every member.
func (l *Ledger) TakeCensus() Census {
	census := Census{Versions: make(map[int]int)}
	subnets, networks, invitations := keyGroups[netip.Prefix]{}, keyGroups[netip.Prefix]{}, keyGroups[record.PublicKey]{}
	for _, m := range l.state.Members {
		counts := l.countKey(m)
		if counts.RosterSize > 0 {
			census.Versions[m.Versions.GetNewest()]++
		}
		if !m.Address.IsUnspecified() {
			subnets.addCounts(rules.GetSubnet(m.Address), counts)
			networks.addCounts(rules.MaskAddress(m.Address, 16, 32), counts)
		}
		if m.Invitation != nil {
			invitations.addCounts(m.Invitation.Key, counts)
		}
	}
	census.Subnets, census.Networks, census.Invitations = subnets.listLargest(), networks.listLargest(), invitations.listLargest()
	return census
}

func (l *Ledger) countKey(m *member) KeyGroup {
	counts := KeyGroup{KeyCount: 1}
	if l.state.Time-m.AdmittedAt < newKeyAge {
		counts.NewKeyCount = 1
	}
	if l.findAgreedPort(m) != 0 {
		counts.RosterSize = 1
	}
	for _, slot := range m.Slots {
		if slot.ExpiresAt > l.state.Time {
			counts.TicketCount++
		}
	}
	return counts
}

type keyGroups[ID comparable] map[ID]KeyGroup

func (g keyGroups[ID]) addCounts(id ID, counts KeyGroup) {
	sum := g[id]
	sum.KeyCount += counts.KeyCount
	sum.NewKeyCount += counts.NewKeyCount
	sum.RosterSize += counts.RosterSize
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
