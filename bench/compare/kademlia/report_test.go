package kademlia

import (
	"testing"
	"time"
)

func TestIncompleteLookupsAreInfinitelySlowAndNotSampled(t *testing.T) {
	lookups := make([]lookupResult, 100)
	for index := range lookups {
		lookups[index] = lookupResult{
			Complete: index < 98, Latency: time.Duration(index+1) * time.Millisecond,
			ProviderCount: 50, FaultyCount: 16 + index%2, PopulationFaultyShare: 0.2,
		}
	}
	lookups[99].FaultyCount = 50
	figures := computeFigures(lookups, 10)
	if *figures.LatencyMillis.P50 != 50 || *figures.LatencyMillis.P90 != 90 || figures.LatencyMillis.P99 != nil {
		t.Errorf("latency=%+v, expected 50, 90 and nil", figures.LatencyMillis)
	}
	if figures.LookupsPerSecond != 10 || figures.CompleteFraction != 0.98 || figures.CapturedFraction != 0.5 ||
		figures.AttackerShare.Sample != 0.33 || figures.AttackerShare.Population != 0.2 {
		t.Errorf("figures=%+v", figures)
	}
}
