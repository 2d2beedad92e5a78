package readnet

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/replicalist"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/testing/fixture"
)

const (
	// termEpochCount is the number of epochs for which a slot lasts.
	termEpochCount = 8
	// The lists of a region with at most maxUndrawnCount peers have all of them.
	maxUndrawnCount = 16
)

// drawLists returns the shared lists and those of splitTopics, from the peers at firstIndex and later. If drawCount is negative,
// each list has all peers of its region in their order. Otherwise it has half of them, and each draw replaces an eighth of those.
func (n *Network) drawLists(firstIndex, drawCount int, splitTopics []record.TopicID) fixture.Lists {
	hostsByRegion := make([][]netip.AddrPort, len(n.options.Links.RoundTrips))
	for index := firstIndex; index < len(n.peers); index++ {
		region := n.options.Links.GetRegion(index)
		hostsByRegion[region] = append(hostsByRegion[region], n.peers[index].Address)
	}
	stripes := fixture.ListSharedStripes(n.sharedDepth)
	for _, topic := range splitTopics {
		stripes = append(stripes, fixture.ListTopicStripes(topic, 0)...)
	}
	lists := fixture.Lists{}
	for region, hosts := range hostsByRegion {
		for index, stripe := range stripes {
			id := epoch.ListID{Stripe: stripe, Region: uint8(region)}
			if drawCount < 0 || len(hosts) <= maxUndrawnCount {
				lists[id] = hosts
				continue
			}
			drawn := rand.New(rand.NewPCG(uint64(index), uint64(region))).Perm(len(hosts))
			for slot := range min(len(hosts)/2, epoch.MaxListLength) {
				lists[id] = append(lists[id], hosts[drawn[(drawCount+slot)/termEpochCount%2*(len(hosts)/2)+slot]])
			}
		}
	}
	for id, list := range maps.Clone(lists) {
		if depth := n.getStripes().Depth; !id.Stripe.IsShared && depth > 0 {
			delete(lists, id)
			for index := range 1 << depth {
				stripe := epoch.GetCandidateStripe(index, depth)
				id.Stripe.Depth, id.Stripe.Index = depth, stripe.Index
				lists[id] = resolver.SelectStripe(list, stripe)
			}
		}
	}
	return lists
}

// Stripes holds the fields of the epoch.StripeSet of each split topic.
type Stripes struct{ Depth, Widening uint8 }

// SetStripes applies stripes from the next header.
func (n *Network) SetStripes(stripes Stripes) { n.stripes.Store(&stripes) }

// ChangeStripes announces a header that has stripes and replaces no cohort. It requires a network of Start without a roster.
func (n *Network) ChangeStripes(stripes Stripes, lead time.Duration) {
	n.SetStripes(stripes)
	header := *n.directory.GetLatestHeader()
	header.Generation++
	header.ActivatesAt = time.Now().Add(lead).UnixMilli()
	lists := n.drawLists(n.countMembers(), -1, header.Layout.ListSplitTopics())
	n.commitLists(&header, lists)
	signed := n.signHeader(&header)
	for _, cache := range append(slices.Clip(n.resolvers), n.directory) {
		_, err := cache.AddHeader(&signed)
		n.requireSuccess(err)
	}
	n.offerPages(lists)
}

func (n *Network) getStripes() Stripes { return *cmp.Or(n.stripes.Load(), &Stripes{}) }

// commitLists adds lists to header, with the true centers of the regions.
func (n *Network) commitLists(header *epoch.Header, lists fixture.Lists) {
	links := n.options.Links
	regions := make([]epoch.Region, len(links.RoundTrips))
	for region := range regions {
		for index := range n.Genesis.Authorities {
			regions[region] = append(regions[region], epoch.QuantizeRoundTrip(links.RoundTrips[region][links.GetRegion(len(n.peers)+index)]+links.Jitter))
		}
	}
	lists.CommitTo(header, regions...)
	for index := range header.TopicStripes {
		header.TopicStripes[index].Widening = n.getStripes().Widening
	}
}

// offerPages gives the authorities all pages of lists, and each listed peer its own.
func (n *Network) offerPages(lists fixture.Lists) {
	lists.AddAllPages(n.directory.Lists())
	lists.AddOwnPages(func(address netip.AddrPort) *replicalist.Cache { return n.resolvers[address.Port()-1].Lists() })
	for _, service := range n.Services {
		service.InspectSlots()
	}
}
