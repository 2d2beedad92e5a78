package resolver

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// The seeker merges a forged entry into a genuine proof of the same authorities, to which their successors then link.
func TestLinkDoesNotVouchForMergedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSeriesFixture(t, 16)
		fork, seeker, topic := *f.HeaderSeries, f.newClient(true, ""), record.TopicID{}
		id := f.Latest.Header.FindRootCohort(topic)
		forged := fork.Rotate(func(h *epoch.Header) { h.Cohorts[id.Index].SeatKeyRoot[0]++ })
		f.Rotate()
		f.Rotate()
		linked := f.Rotate()
		current := f.Rotate(f.ReplaceAuthority())
		f.check(addProof(seeker, forged, topic))
		f.check(addProof(seeker, linked, f.SplitTopic))
		f.check(addProof(seeker, current, f.SplitTopic))
		if _, info := seeker.FindListingView(id, seeker.now()); info != nil {
			t.Errorf("info=%v, expected no entry", info)
		}
		f.check(addProof(seeker, linked, topic))
		f.check(addProof(seeker, current, f.SplitTopic))
		if _, info := seeker.FindListingView(id, seeker.now()); info == nil || *info != current.Header.Cohorts[id.Index] {
			t.Errorf("info=%v, expected the entry of the linked header", info)
		}
	})
}

// Superseded keys sign a header with the genuine cohorts and another layout. A genuine certificate
// of the wrong cohort would then prove that a topic has no providers.
func TestSupersededLayoutDoesNotOutlastTheWholeHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSeriesFixture(t, 16)
		fork, seeker, topic := *f.HeaderSeries, f.newClient(true, ""), record.TopicID{0xe0}
		wrongCohort := f.Latest.Header.GetCohortID(0)
		forged := fork.Rotate(func(h *epoch.Header) { h.Layout.Ranges = []epoch.TopicRange{{}} })
		f.publish(f.Rotate(f.ReplaceAuthority()))
		f.advance(2)
		_, err := seeker.AddHeader(f.Latest)
		f.check(err)
		for range clientHeaderCount {
			f.advance(1)
			seeker.FindListingView(wrongCohort, seeker.now()) // retains the whole header
			f.sendLatest(seeker, f.SplitTopic)
		}
		time.Sleep(2 * headerUseLifetime)
		_, err = seeker.AddHeader(forged)
		if view, _ := seeker.FindListingView(wrongCohort, seeker.now()); view != nil && view.FindRootCohort(topic) == wrongCohort {
			t.Errorf("err=%v: generation=%d assigns the topic to cohort=%s", err, view.Generation, wrongCohort)
		}
	})
}
