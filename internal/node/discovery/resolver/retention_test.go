package resolver

import (
	"cmp"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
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

func TestHeadersBeforeAnOutageOutlastTheGapsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		before := f.publishEpoch()
		time.Sleep(3 * time.Hour) // the directory is down
		for range 4 {
			f.publishEpoch()
			time.Sleep(10 * time.Second)
		}
		_, err := New(f.newConfig("")).GetHeader(t.Context(), before.Header.Generation)
		f.check(err)

		time.Sleep(15 * time.Minute)
		f.publishEpoch()
		if f.authority.GetSignedHeader(before.Header.Generation) != nil {
			t.Error("the header is retained although no gap can refer to it")
		}
	})
}

func TestNewerHeadersDoNotInvalidateARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		r := New(f.newConfig(""))
		addEpochs := func() (first *epoch.Header) {
			for range clientHeaderCount + 1 {
				header, err := r.AddHeader(f.publishEpoch())
				f.check(err)
				first = cmp.Or(first, header)
			}
			return first
		}
		evicted := addEpochs()
		_, err := r.GetCohort(t.Context(), evicted, 0)
		f.check(err)

		id := r.GetLatestHeader().GetCohortID(0)
		r.FindListingHeader(id, math.MaxInt64) // as a request does that tells a server which headers it can omit
		addEpochs()
		if r.FindListingHeader(id, math.MaxInt64) == nil {
			t.Errorf("the header of cohort=%s was evicted while in use", id)
		}
	})
}

func TestClientFindsAndKeepsTheActiveHeaderBehindManyAnnouncedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		running := New(f.newConfig(""))
		for range maxUsedHeaderCount + 2*clientHeaderCount {
			_, err := running.AddHeader(f.publishEpoch())
			f.check(err)
			f.leadTime += time.Minute
		}
		if running.GetActiveHeader(time.Now().UnixMilli()) == nil {
			t.Error("the active header was evicted")
		}
		if header, err := New(f.newConfig("")).ResolveActiveHeader(t.Context()); err != nil || header.Generation != 1 {
			t.Errorf("header=%v, err=%v, expected generation=1", header, err)
		}
	})
}
