package virtualnet

import (
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/discovery/replicalist"
)

// ListAddresses returns the addresses of the peers at peerIndexes, for Network.Lists.
func (n *Network) ListAddresses(peerIndexes ...int) (addresses []netip.AddrPort) {
	for _, index := range peerIndexes {
		addresses = append(addresses, n.addresses[index])
	}
	return addresses
}

// commitLists puts n.Lists into header, and distributes their pages.
func (n *Network) commitLists(header *epoch.Header) {
	if n.Lists == nil {
		return
	}
	n.Lists.CommitTo(header)
	for _, a := range n.authorities {
		n.Lists.AddAllPages(a.cache.Lists())
	}
	n.Lists.AddOwnPages(func(address netip.AddrPort) *replicalist.Cache {
		if index := slices.Index(n.addresses, address); index >= 0 {
			return n.Peers[index].Resolver().Lists()
		}
		return nil
	})
}
