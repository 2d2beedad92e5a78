package health

import (
	"crypto/rand"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

func TestDoctorProbesTheAuthoritiesThatTheLatestHeaderNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		addresses := []authority.Addresses{{Peer: netip.MustParseAddrPort("127.0.0.2:60000"), Consensus: netip.MustParseAddrPort("127.0.0.2:60001")}}
		genesis, secrets, err := authority.GenerateNetwork(rand.Reader, "moved", epoch.LocalParameters(), addresses)
		requireNoError(t, err)
		n := virtualnet.Open(t, genesis, secrets)
		n.AddPeer(node.ModeServe)
		header := *n.StartEpoch(headerLead, nil, []int{0})

		move := epoch.Replacement{Successor: genesis.Authorities[0]}
		move.Successor.Address = netip.MustParseAddrPort("127.0.0.3:60000")
		move.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(0, secrets[0].DeriveSigningKey(), move.ComputeDigest(genesis.NetworkID(), 0))}
		header.Generation, header.Replacements = header.Generation+1, []epoch.Replacement{move}
		n.ServeHeader(&header, nil)

		if probes := n.AddPeer(node.ModeSeek).ProbeAuthorities(t.Context(), time.Second); len(probes) != 1 || probes[0].Address != move.Successor.Address {
			t.Errorf("probes=%v, expected one of address=%s", probes, move.Successor.Address)
		}
	})
}
