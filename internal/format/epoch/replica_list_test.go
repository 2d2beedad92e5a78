package epoch_test

import (
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

func TestListPagesVerifyOnlyUnaltered(t *testing.T) {
	for _, length := range []int{1, 32, 33, epoch.MaxListLength} {
		var addresses, listed epoch.AddressList
		for port := range length {
			addresses = append(addresses, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(port+1)))
		}
		info, pages := epoch.BuildListPages(addresses)
		for _, page := range pages {
			if err := info.VerifyPage(&page); err != nil {
				t.Errorf("length=%d: %v", length, err)
			}
			listed = append(listed, page.Addresses...)
			for name, corrupt := range map[string]func(*epoch.ListPage){
				"index":   func(p *epoch.ListPage) { p.Index ^= 1 },
				"address": func(p *epoch.ListPage) { p.Addresses[0] = netip.MustParseAddrPort("192.0.2.2:1") },
				"count":   func(p *epoch.ListPage) { p.Addresses = p.Addresses[1:] },
				"proof":   func(p *epoch.ListPage) { p.Proof = append(p.Proof, 0) },
			} {
				altered := epoch.ListPage{Index: page.Index, Addresses: slices.Clone(page.Addresses), Proof: slices.Clone(page.Proof)}
				if corrupt(&altered); info.VerifyPage(&altered) == nil {
					t.Errorf("length=%d: page=%d verifies with another %s", length, page.Index, name)
				}
			}
		}
		if !slices.Equal(listed, addresses) {
			t.Errorf("length=%d: the pages have other addresses", length)
		}
	}
}

func TestStripeDepthHasHysteresis(t *testing.T) {
	for _, test := range []struct {
		recordCount            int
		currentDepth, expected uint8
	}{{0, 0, 0}, {80_000, 0, 0}, {80_001, 0, 1}, {60_001, 1, 1}, {60_000, 1, 0}, {250_000, 0, 2}, {0, 4, 0}, {1 << 24, 0, epoch.MaxStripeDepth}} {
		if depth := epoch.ComputeStripeDepth(test.recordCount, epoch.DefaultStripeCapacity, test.currentDepth); depth != test.expected {
			t.Errorf("depth=%d for %+v", depth, test)
		}
	}
}

func TestTopicHasItsOwnStripesOrOneSharedStripe(t *testing.T) {
	large, unlisted, small := record.TopicID{1}, record.TopicID{2}, record.TopicID{0x80}
	own, shared := epoch.StripeID{Topic: large, Depth: 1}, epoch.StripeID{IsShared: true, Depth: 1, Index: 1}
	header := &epoch.Header{Layout: epoch.Layout{Splits: []epoch.ShardID{epoch.GetRootShard(large), epoch.GetRootShard(unlisted)}}}
	header.SetLists([]epoch.Region{{1}}, map[epoch.ListID]epoch.ListInfo{{Stripe: own}: {Length: 1}, {Stripe: shared}: {Length: 2}})
	for topic, expected := range map[record.TopicID][]epoch.StripeID{large: {own, {Topic: large, Depth: 1, Index: 1}}, unlisted: nil, small: {shared}} {
		if stripes := header.ListStripes(topic); !slices.Equal(stripes, expected) {
			t.Errorf("topic=%x has stripes=%v, expected %v", topic[0], stripes, expected)
		}
	}
	for id, expected := range map[epoch.ListID]int{{Stripe: shared}: 2, {Stripe: shared, Region: 1}: 0, {Stripe: epoch.StripeID{Topic: large}}: 0} {
		if length := header.GetListInfo(id).Length; length != expected {
			t.Errorf("list=%s has length=%d, expected %d", id, length, expected)
		}
	}
}
