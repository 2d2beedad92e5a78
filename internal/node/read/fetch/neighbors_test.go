package fetch

import (
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

func TestNeighborListsNameEachPublicHostOnce(t *testing.T) {
	parseAddresses := func(texts ...string) (addresses epoch.AddressList) {
		for _, text := range texts {
			addresses = append(addresses, netip.MustParseAddrPort(text))
		}
		return addresses
	}
	referrals := &message.Referrals{
		Cohorts: []epoch.CohortID{{Index: 0}, {Index: 0}, {Index: 1}, {Index: 2}, {Index: 9}, {Index: 3}},
		Members: []epoch.AddressList{
			parseAddresses("192.0.2.1:1", "192.0.2.1:2", "[2001:db8::1]:1", "[2001:db8::2]:1"),
			parseAddresses("192.0.2.2:1"),
			parseAddresses("192.0.2.1:3", "192.0.2.1:1"),
			parseAddresses("10.0.0.1:1", "127.0.0.1:1", "[::ffff:10.0.0.1]:1", "[fe80::1]:1", "192.0.2.3:1"),
			parseAddresses("192.0.2.4:1"),
		},
	}
	expected := []epoch.AddressList{parseAddresses("192.0.2.1:1", "[2001:db8::1]:1"), parseAddresses("192.0.2.1:1"), nil}
	lists := parseNeighbors(netip.MustParseAddrPort("198.51.100.1:1"), referrals, []uint16{0, 1, 2, 3}, 0)
	if !slices.EqualFunc(lists, expected, func(list neighborList, members epoch.AddressList) bool { return slices.Equal(list.members, members) }) {
		t.Errorf("lists=%v, expected members=%v", lists, expected)
	}
}
