package server

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

func TestGreedyHostCannotLockOutOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(DefaultBandwidthBudget, func() epoch.SeatRole { return epoch.RoleNone })
		buildResponse := func() (int, error) { return 25_000, nil }
		for step := range 200 {
			for port := range 20 {
				_ = b.serveRequest(netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(step*20+port)), prioritySnapshot, buildResponse)
			}
			other := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(step)}), 1)
			if err := b.serveRequest(other, priorityRecords, buildResponse); err != nil {
				t.Fatalf("step=%d: %v", step, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		limit := uint64(20 * DefaultBandwidthBudget / 8)
		if stats := b.getStats(); stats.BytesServed > limit || stats.BytesServed < limit*3/4 || stats.Overloads == 0 {
			t.Errorf("stats=%+v, expected overloads and nearly %d bytes", stats, limit)
		}
	})
}

func TestEveryWindowStaysWithinBudget(t *testing.T) {
	for role, limit := range map[epoch.SeatRole]uint64{epoch.RoleNone: 5_000_000 * 10 / 8, epoch.RoleProposer: 3_500_000 * 10 / 8} {
		synctest.Test(t, func(t *testing.T) {
			const stepsPerWindow = 500
			b := newBudget(DefaultBandwidthBudget, func() epoch.SeatRole { return role })
			totals, peak := make([]uint64, stepsPerWindow), uint64(0)
			for step := range 6 * stepsPerWindow {
				client := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(step))
				b.admitDescriptor(client, 28_000, resolver.UrgencyHandover)
				_ = b.serveRequest(client, priorityNextPage, func() (int, error) { return 56_000, nil })
				totals = append(totals, b.getStats().BytesServed)
				peak = max(peak, totals[step+stepsPerWindow]-totals[step])
				time.Sleep(budgetWindow / stepsPerWindow)
			}
			if total := b.getStats().BytesServed; peak > limit || total < 5*limit {
				t.Errorf("role=%d: peak=%d bytes in 10 s, total=%d in 60 s, limit is %d per 10 s", role, peak, total, limit)
			}
		})
	}
}

func TestGreedyHostGainsNoLockoutFromItsPriority(t *testing.T) {
	for _, level := range []priority{prioritySnapshot, priorityUpdate, priorityNextPage} {
		for _, role := range []epoch.SeatRole{epoch.RoleNone, epoch.RoleVoter, epoch.RoleProposer} {
			synctest.Test(t, func(t *testing.T) {
				b := newBudget(DefaultBandwidthBudget, func() epoch.SeatRole { return role })
				buildResponse := func() (int, error) { return 25_000, nil }
				for second := range 60 {
					for range 200 {
						_ = b.serveRequest(netip.MustParseAddrPort("192.0.2.1:1"), level, buildResponse)
						time.Sleep(5 * time.Millisecond)
					}
					other := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(second)}), 1)
					if err := b.serveRequest(other, priorityRecords, buildResponse); err != nil {
						t.Fatalf("level=%v, role=%d, second=%d: %v", level, role, second, err)
					}
				}
			})
		}
	}
}

func TestVoterReservesLessBandwidthThanProposer(t *testing.T) {
	for role, expected := range map[epoch.SeatRole]int{epoch.RoleVoter: 4_250_000, epoch.RoleProposer: 3_250_000} {
		b := newBudget(DefaultBandwidthBudget, func() epoch.SeatRole { return role })
		b.advanceWindow()
		if bitsPerSecond := b.allowance * 8 / 10; bitsPerSecond > expected || bitsPerSecond < expected-1 {
			t.Errorf("role=%d: reads get %d bit/s, expected %d", role, bitsPerSecond, expected)
		}
	}
}
