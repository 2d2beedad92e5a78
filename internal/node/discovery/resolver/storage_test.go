package resolver

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

func TestKilledSeekerKeepsItsHeaderAndReferrals(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		header := &f.publishEpoch().Header
		killed := New(f.newConfig(directory))
		go killed.Maintain(t.Context())
		_, err := killed.LocateTopic(t.Context(), record.TopicID{}, 0)
		f.check(err)
		time.Sleep(time.Second)

		restarted := New(f.newConfig(directory))
		if restarted.GetLatestHeader() == nil {
			t.Fatal("no header was stored")
		}
		for index := range header.Cohorts {
			if id := header.GetCohortID(index); !restarted.hasTrustedMembers(id) {
				t.Errorf("no member of cohort=%s was stored", id)
			}
		}
	})
}

func TestDescriptorIsFetchedFromPeersFirstDuringAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		signed := f.publishEpoch()
		peers := f.startSeatedPeers()
		_, encoded := f.authority.GetCachedCohort(&signed.Header, 1)
		for _, r := range peers[1:] {
			_, err := r.AddDescriptor(&signed.Header, 1, encoded)
			f.check(err)
		}
		f.network.SetHandler(authorityIndex, nil)
		time.Sleep(time.Until(time.UnixMilli(GetRotationTime(&signed.Header.Cohorts[0]) + 1)))
		r := peers[0]
		f.network.SetHandler(0, peers[1].config.Mux.Serve) // r can select its own address
		f.check(r.Refresh(t.Context()))
		time.Sleep(10 * time.Minute) // r no longer avoids the authority for that failure

		start := time.Now()
		_, err := r.GetCohort(t.Context(), &signed.Header, 1)
		if elapsed := time.Since(start); err != nil || elapsed > memnet.RoundTripTime {
			t.Errorf("err=%v after %v, expected the descriptor after one round trip", err, elapsed)
		}
	})
}
