package readnet

import (
	"math/rand/v2"
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/replicalist"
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
	return lists
}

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
}

// offerPages gives the authorities all pages of lists, and each listed peer its own.
func (n *Network) offerPages(lists fixture.Lists) {
	lists.AddAllPages(n.directory.Lists())
	lists.AddOwnPages(func(address netip.AddrPort) *replicalist.Cache { return n.resolvers[address.Port()-1].Lists() })
	for _, service := range n.Services {
		service.InspectSlots()
	}
}
