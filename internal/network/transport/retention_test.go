package transport

import (
	"net/netip"
	"testing"
	"time"
)

func TestUnusedPathsExpire(t *testing.T) {
	const callsPerRetention = 10
	table, regular := newPathTable(0), netip.AddrPortFrom(netip.IPv6Loopback(), 65535)
	table.recordReply(regular, &packet{envelope: envelope{token: 1}}, 0, 0)
	for port := range uint16(10 * callsPerRetention) {
		now := time.Duration(port) * pathRetention / callsPerRetention
		table.recordReply(netip.AddrPortFrom(netip.IPv6Loopback(), port), &packet{}, now, now)
		if pathCount, token := table.paths.countEntries(), table.getPath(regular, now).token; pathCount > 2*callsPerRetention+1 || token != 1 {
			t.Fatalf("now=%s: pathCount=%d, token=%d, expected only recent paths and token=1", now, pathCount, token)
		}
	}
}
