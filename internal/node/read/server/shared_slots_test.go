package server

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// reportLookups gives estimate one estimator's share of the reports of lookupsPerSecond, from hostCount hosts, for duration. It returns the last count.
func reportLookups(estimate *sharedEstimate, random *rand.Rand, lookupsPerSecond float64, hostCount int, duration time.Duration) (serverCount int) {
	for startedAt := time.Now(); time.Since(startedAt) < duration; {
		weight := max(serverCount/message.EstimatorCount, 1) * message.EstimatorCount
		time.Sleep(time.Duration(random.ExpFloat64() * float64(weight) / lookupsPerSecond * float64(time.Second)))
		reporter := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1+random.IntN(hostCount)))
		serverCount = estimate.addReport(reporter, weight, 0, transport.Egress{BitsPerSecond: 5_000_000})
	}
	return serverCount
}

func TestSharedServerCountFollowsDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		estimate, random := newSharedEstimate(), rand.New(rand.NewPCG(1, 1))
		for _, step := range []struct {
			lookupsPerSecond   float64
			minCount, maxCount int
		}{{0.1, message.QuietServerCount, message.QuietServerCount}, {10, minSharedCount, minSharedCount}, {2000, 120, 200}, {400, 24, 50}} {
			if count := reportLookups(estimate, random, step.lookupsPerSecond, 60_000, 2*time.Minute); count < step.minCount || count > step.maxCount {
				t.Errorf("lookupsPerSecond=%g: serverCount=%d, expected %d to %d", step.lookupsPerSecond, count, step.minCount, step.maxCount)
			}
		}
		time.Sleep(message.QuietLifetime)
		if count := estimate.addReport(netip.AddrPort{}, 0, 0, transport.Egress{}); count != 0 {
			t.Errorf("serverCount=%d without lookups, expected 0", count)
		}
	})
}

// The hosts claim the largest weight, either continuously or all at once after a pause.
func TestFeignedDemandIsProportionalToHosts(t *testing.T) {
	const hostCount = 40
	for _, interval := range []time.Duration{250 * time.Millisecond, 4 * time.Second, 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			estimate, maxCount := newSharedEstimate(), 0
			for range 2 * time.Minute / interval {
				for port := range uint16(3 * hostCount) {
					reporter := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), 1+port%hostCount)
					maxCount = max(maxCount, estimate.addReport(reporter, math.MaxUint16, 0, transport.Egress{BitsPerSecond: 5_000_000}))
				}
				time.Sleep(interval)
			}
			if maxCount > 2*hostCount {
				t.Errorf("interval=%s: serverCount=%d, expected at most %d", interval, maxCount, 2*hostCount)
			}
		})
	}
}

func TestFewHostsCannotFeignLargeDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if count := reportLookups(newSharedEstimate(), rand.New(rand.NewPCG(1, 1)), 10_000, 4, 30*time.Second); count > 2*minSharedCount {
			t.Errorf("serverCount=%d, expected at most %d", count, 2*minSharedCount)
		}
	})
}
