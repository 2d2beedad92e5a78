package resolver

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/faultfs"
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

func TestConcurrentSavesFinishOnASlowDisk(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		f, disk := newFixture(t), faultfs.New()
		f.publishEpoch()
		config := f.newConfig(directory)
		config.FS = disk
		r := New(config)
		_, err := r.LocateTopic(t.Context(), record.TopicID{}, 0)
		f.check(err)
		disk.SetSyncDelay(time.Second)
		var saves sync.WaitGroup
		saves.Go(r.SaveCache)
		saves.Go(r.SaveCache)
		saves.Wait()
		if New(f.newConfig(directory)).GetLatestHeader() == nil {
			t.Error("no header was stored")
		}
	})
}

func TestContactsThatFollowTheFirstSaveAreStored(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		r := New(f.newConfig(directory))
		_, err := r.AddHeader(f.publishEpoch()) // as from an announcement
		f.check(err)
		r.SaveCache()
		time.Sleep(bootstrapPollInterval)
		r.PollHeaders(t.Context())
		if stored := New(f.newConfig(directory)).ListContacts(); len(stored) == 0 {
			t.Errorf("no contact was stored, expected %v", r.ListContacts())
		}
	})
}

// callSilentAuthority makes r give up on a call before it can count the authority as failed.
func (f *fixture) callSilentAuthority(r *Resolver) {
	ctx, cancel := context.WithTimeout(f.t.Context(), memnet.RoundTripTime/2)
	defer cancel()
	if r.FetchReferrals(ctx, []epoch.CohortID{r.GetLatestHeader().GetCohortID(1)}) == nil {
		f.t.Fatal("the authority answered")
	}
}

func TestSeekerAsksTheAuthoritiesAgainAfterItsLinkWasDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		r, signed := New(f.newConfig("")), f.publishEpoch()
		_, err := r.AddHeader(signed)
		f.check(err)
		for index := range maxServerCount {
			r.AddServer(memnet.GetAddress(index)) // all have left
		}
		time.Sleep(time.Until(time.UnixMilli(GetRotationTime(signed.Header.Cohorts[0].Term) + 1)))
		f.callSilentAuthority(r)
		time.Sleep(outageEvidenceLifetime)

		ctx, cancel := context.WithTimeout(t.Context(), 2*memnet.RoundTripTime)
		defer cancel()
		_, err = r.LocateTopic(ctx, record.TopicID{}, 0)
		f.check(err)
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
		time.Sleep(time.Until(time.UnixMilli(GetRotationTime(signed.Header.Cohorts[0].Term) + 1)))
		r := peers[0]
		f.network.SetHandler(0, peers[1].config.Mux.Serve) // r can select its own address
		f.callSilentAuthority(r)

		start := time.Now()
		_, err := r.GetCohort(t.Context(), &signed.Header, 1)
		if elapsed := time.Since(start); err != nil || elapsed > memnet.RoundTripTime {
			t.Errorf("err=%v after %v, expected the descriptor after one round trip", err, elapsed)
		}
	})
}
