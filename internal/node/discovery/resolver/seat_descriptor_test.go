package resolver

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSeatsFetchAnAnnouncedDescriptorWithoutADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.publishEpoch()
		peers := f.startSeatedPeers()
		f.leadTime = time.Hour // GetCohort would wait for up to 20 minutes.
		signed, start := f.publishEpoch(), time.Now()
		for _, r := range peers[:cohortSize] {
			header, err := r.AddHeader(signed)
			f.check(err)
			f.check(r.FetchSeatDescriptor(t.Context(), header.GetCohortID(0), &header.Cohorts[0]))
			if cohort, _ := r.GetCachedCohort(header, 0); cohort == nil {
				t.Fatal("the descriptor is not cached")
			}
		}
		duration := time.Since(start)
		t.Logf("duration=%v", duration)
		if duration > 5*time.Minute {
			t.Errorf("%d consecutive fetches took %v", cohortSize, duration)
		}
	})
}
