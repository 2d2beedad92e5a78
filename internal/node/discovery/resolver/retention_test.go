package resolver

import "testing"

func TestOnlyServingPeersRetainPastEpochs(t *testing.T) {
	const epochCount = 10
	f := newFixture(t)
	expectedCounts := map[*Resolver]int{f.startPeer(0, ""): epochCount, New(f.newConfig("")): clientHeaderCount}
	for range epochCount {
		signed := f.publishEpoch()
		for r := range expectedCounts {
			_, err := r.AddHeader(signed)
			f.check(err)
		}
	}
	for r, expected := range expectedCounts {
		if headerCount := len(r.ListHeaders()); headerCount != expected {
			t.Errorf("headerCount=%d, expected %d", headerCount, expected)
		}
	}
}
