package authority_test

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

func TestCheckInOverTheOtherIPVersionKeepsTheSeatUntilThePeerIsAbsent(t *testing.T) {
	n := newNetwork(t, 1, func(p *epoch.Parameters) { p.CheckInInterval = 4_000 })
	ipv6Address := netip.MustParseAddrPort("[::1]:7410")
	var isIPv6Only atomic.Bool
	var lastIPv4At atomic.Pointer[time.Time]
	n.configs[0].WrapHandler = func(inner transport.Handler) transport.Handler {
		return func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
			if isIPv6Only.Load() {
				from = ipv6Address
			} else if rpc.CheckIn.Matches(request) {
				lastIPv4At.Store(new(time.Now()))
			}
			return inner(ctx, from, request)
		}
	}
	n.startAuthorities(0)
	peer := n.startPeer(peerOptions{})
	waitUntil(t, "the peer is reachable", func() bool { return peer.Status().Reachable })

	isIPv6Only.Store(true)
	peer.TriggerCheckIn()
	waitUntil(t, "the peer has checked in over IPv6", func() bool { return peer.Status().ObservedAddress.Addr() == ipv6Address.Addr() })
	peer.newEntry(t, [32]byte{}) // commits after all earlier claims
	if status := n.authorities[0].Status(); status.RosterSize != 1 && time.Since(*lastIPv4At.Load()) < n.genesis.Parameters.GetAbsenceTimeout() {
		t.Errorf("RosterSize=%d, expected 1", status.RosterSize)
	}
	waitUntil(t, "the peer has left the roster", func() bool { return n.authorities[0].Status().RosterSize == 0 })
}
