package transport

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestUnusedPeersExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callsPerRetention = 10
		table, regular := NewPeerTable(), netip.AddrPortFrom(netip.IPv6Loopback(), 65535)
		table.recordReply(regular, 1, time.Millisecond)
		for port := range uint16(10 * callsPerRetention) {
			table.recordReply(netip.AddrPortFrom(netip.IPv6Loopback(), port), 2, time.Millisecond)
			if peerCount, token := table.entries.countEntries(), table.getPath(regular).token; peerCount > 2*callsPerRetention+1 || token != 1 {
				t.Fatalf("port=%d: peerCount=%d, token=%d, expected only recent peers and token=1", port, peerCount, token)
			}
			time.Sleep(peerRetention / callsPerRetention)
		}
	})
}

func TestPeerStateFollowsRecordedEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, address := NewPeerTable(), netip.AddrPortFrom(netip.IPv6Loopback(), 1)
		table.recordReply(address, 1, time.Second)
		table.recordOverload(address, time.Second)
		table.UpdateReputation(address, func(r *Reputation) { r.AvoidedUntil = time.Now().Add(time.Minute).UnixNano() })
		state := table.Get(address)
		if state.RoundTrip != time.Second || !state.HasToken || !state.IsAvoided() || time.Until(state.RetryAt) != time.Second {
			t.Errorf("state=%+v", state)
		}
		time.Sleep(tokenPeriod)
		if state := table.Get(address); state.HasToken || state.IsAvoided() {
			t.Errorf("state=%+v, expected neither a token nor a failure", state)
		}
	})
}
