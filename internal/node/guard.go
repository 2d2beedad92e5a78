package node

import (
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

// newDialGuard returns the predicate of the destinations to which a peer may send. Addresses come from
// other peers, so in a public network it keeps them from directing traffic into the local network.
// Those from the operator or the genesis may be private.
func newDialGuard(genesis *epoch.Genesis, listBootstrapPeers func() []netip.AddrPort) func(netip.AddrPort) bool {
	authorities := genesis.ListAuthorityAddresses(nil)
	return func(to netip.AddrPort) bool {
		return genesis.Parameters.IsDialable(to) || slices.Contains(authorities, to) || slices.Contains(listBootstrapPeers(), to)
	}
}
