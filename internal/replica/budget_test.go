package replica

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestGreedyHostCannotLockOutOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(DefaultBandwidthBudget)
		buildResponse := func() (int, error) { return 25_000, nil }
		for step := range 200 {
			for port := range 20 {
				_ = b.serveRequest(netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(step*20+port)), priorityHigh, buildResponse)
			}
			other := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(step)}), 1)
			if err := b.serveRequest(other, priorityNormal, buildResponse); err != nil {
				t.Fatalf("step=%d: %v", step, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		limit := uint64((20*time.Second + burstDuration).Seconds() * DefaultBandwidthBudget / 8)
		if stats := b.getStats(); stats.BytesServed > limit || stats.BytesServed < limit*3/4 || stats.Overloads == 0 {
			t.Errorf("stats=%+v, expected overloads and nearly %d bytes", stats, limit)
		}
	})
}
