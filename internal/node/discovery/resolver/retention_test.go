package resolver

import (
	"testing"
	"testing/synctest"
	"time"
)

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

func TestLateHeaderEvictsNoDescriptorInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		current := f.publishEpoch()
		r := f.startPeer(0, "")
		f.seatPeer(r, 0)
		time.Sleep(30 * time.Minute) // the directory is down
		f.leadTime = 10 * time.Second
		_, err := r.AddHeader(f.publishEpoch())
		f.check(err)
		if cohort, _ := r.GetCachedCohort(&current.Header, 0); cohort == nil {
			t.Error("the descriptor of the cohort that serves reads was evicted")
		}
	})
}
