package cohortp2p

import (
	"cmp"
	"slices"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"example.com/cohortnet/internal/frontend/publicaddress"
)

// rankAddresses orders public before private before loopback addresses. Within each scope, the hosts take
// turns, so that the transports of one interface cannot displace another interface from a record.
func rankAddresses(addresses []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	ranked := slices.SortedFunc(slices.Values(addresses), multiaddr.Multiaddr.Compare)
	turnsByAddress, countsByHost := map[string]int{}, map[string]int{}
	for _, address := range ranked {
		host, _ := multiaddr.SplitFirst(address)
		turnsByAddress[address.String()] = countsByHost[host.String()]
		countsByHost[host.String()]++
	}
	slices.SortStableFunc(ranked, func(a, b multiaddr.Multiaddr) int {
		return cmp.Or(rankScope(a)-rankScope(b), turnsByAddress[a.String()]-turnsByAddress[b.String()])
	})
	return ranked
}

func rankScope(address multiaddr.Multiaddr) int {
	switch {
	case publicaddress.IsPublic(address):
		return 0
	case manet.IsIPLoopback(address):
		return 2
	default:
		return 1
	}
}
