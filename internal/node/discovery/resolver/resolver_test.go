package resolver

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

func TestFirstResolutionSurvivesLiarsWithoutAuthorities(t *testing.T) {
	for _, liarStride := range []int{5, 2} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.publishEpoch()
			f.startSeatedPeers()
			f.corruptPeers(liarStride)
			f.network.SetHandler(authorityIndex, nil)
			latencies := make([]time.Duration, 200)
			for i := range latencies {
				config := f.newConfig("")
				var peers []netip.AddrPort
				for _, index := range append(rand.Perm(peerCount)[:8], 1) { // peer 1 is honest
					peers = append(peers, memnet.GetAddress(index))
				}
				config.ListBootstrapPeers = func() []netip.AddrPort { return peers }
				start := time.Now()
				header, cohort, err := New(config).ResolveCohort(t.Context(), record.TopicID{})
				if err != nil || header.Generation != 1 || len(cohort.Members) != cohortSize {
					t.Fatalf("liarStride=%d: header=%v, err=%v", liarStride, header, err)
				}
				latencies[i] = time.Since(start)
				time.Sleep(time.Second) // stays within the upload budget of peer 1
			}
			slices.Sort(latencies)
			t.Logf("liarStride=%d: p50=%v, p99=%v of virtual time", liarStride, latencies[100], latencies[198])
			if latencies[0] != 2*memnet.RoundTripTime {
				t.Errorf("lowest latency=%v, expected one round trip each for the header and the descriptor", latencies[0])
			}
		})
	}
}

func TestNewDescriptorsSpreadWithFewRequests(t *testing.T) {
	for _, test := range []struct {
		leadTime                     time.Duration
		maxUploadCount, maxCallCount int64
	}{
		{3 * time.Second, peerCount / 8, 10 * peerCount},
		{30 * time.Second, peerCount / 2, 4 * peerCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.publishEpoch()
			peers := f.startSeatedPeers()
			f.leadTime = test.leadTime
			signed, start := f.publishEpoch(), time.Now()
			var downloads sync.WaitGroup
			for index, r := range peers {
				downloads.Go(func() {
					header, err := r.AddHeader(signed)
					f.check(err)
					_, err = r.GetCohort(t.Context(), header, index/cohortSize)
					f.check(err)
				})
			}
			downloads.Wait()
			t.Logf("leadTime=%v: authority uploadCount=%d, callCount=%d, responseBytes=%d, duration=%v of virtual time",
				test.leadTime, f.uploadCount.Load(), f.network.CallCount.Load(), f.network.ResponseBytes.Load(), time.Since(start))
			if f.uploadCount.Load() > test.maxUploadCount || f.network.CallCount.Load() > test.maxCallCount {
				t.Errorf("expected %+v", test)
			}
		})
	}
}

func TestSeatedPeerLearnsAMissedHeaderFromPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.publishEpoch()
		peers := f.startSeatedPeers()
		go peers[1].Run(t.Context())
		time.Sleep(time.Minute)
		changed, signed := peers[1].Changed(), f.publishEpoch()
		for _, r := range slices.Delete(slices.Clone(peers), 1, 2) {
			_, err := r.AddHeader(signed)
			f.check(err)
		}
		f.network.SetHandler(authorityIndex, nil)
		select {
		case <-changed:
		case <-time.After(2 * seatedPollInterval):
			t.Fatal("the peer did not learn generation 2")
		}
	})
}

// The providers of a stalled cohort look for a newer header every few seconds.
func TestRepeatedRefreshesSpareTheAuthorities(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.publishEpoch()
		r := f.startSeatedPeers()[1]
		for index := 0; index < peerCount; index += 3 {
			f.network.SetHandler(index, nil)
		}
		const refreshCount, maxCallCount = 100, 15
		for range refreshCount {
			f.check(r.Refresh(t.Context()))
			time.Sleep(time.Second)
		}
		// A refresh reaches the authority if its first four peers are silent. Over 15 of 100 do so with probability below 1e-6.
		if callCount := f.authorityCallCount.Load(); callCount > maxCallCount {
			t.Errorf("authority callCount=%d in refreshCount=%d, limit is %d", callCount, refreshCount, maxCallCount)
		}
	})
}

func TestRestartNeedsNoAuthority(t *testing.T) {
	memberDirectory, seekerDirectory := t.TempDir(), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.publishEpoch()
		seeker := New(f.newConfig(seekerDirectory))
		_, _, err := seeker.ResolveCohort(t.Context(), record.TopicID{})
		f.check(err)
		seeker.SaveCache()

		time.Sleep(2 * time.Hour) // the seeker's stored header expires
		f.publishEpoch()
		memberIndex := int(seeker.ListContacts()[0].Port()) - 1
		member := f.startPeer(memberIndex, memberDirectory)
		f.seatPeer(member, 0)
		member.SaveCache()
		f.network.SetHandler(authorityIndex, nil)

		f.startPeer(memberIndex, memberDirectory)
		header, cohort, err := New(f.newConfig(seekerDirectory)).ResolveCohort(t.Context(), record.TopicID{})
		if err != nil || header.Generation != 2 || cohort.Epoch != 2 {
			t.Fatalf("header=%v, err=%v", header, err)
		}
	})
}

func TestDamagedCacheIsFetchedAgain(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.publishEpoch()
		r := f.startPeer(0, directory)
		f.seatPeer(r, 0)
		r.SaveCache()
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		for _, path := range paths {
			f.check(os.WriteFile(path, []byte("damaged"), 0o600))
			r = f.startPeer(0, directory)
			r.SetSeated(true)
			_, _, err := r.ResolveCohort(t.Context(), record.TopicID{})
			f.check(err)
			r.SaveCache()
			if r = f.startPeer(0, directory); r.GetLatestHeader() == nil || r.lacksRootCohort(record.TopicID{}) {
				t.Errorf("path=%s was not repaired", path)
			}
		}
	})
}

func TestCacheSizeLevelsOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		r := f.startPeer(0, "")
		for range 40 {
			f.publishEpoch()
			f.seatPeer(r, 0)
			time.Sleep(5 * time.Minute)
		}
		const expectedHeaderCount = (60+10)/5 + 1 // header lifetime and longest lease, in epochs
		descriptorCount, contactCount := len(r.descriptors.listDescriptors()), len(r.ListContacts())
		if len(r.views) != expectedHeaderCount || descriptorCount != 2 || contactCount != maxContactCount {
			t.Errorf("headerCount=%d, descriptorCount=%d, contactCount=%d", len(r.views), descriptorCount, contactCount)
		}

		newcomer := New(f.newConfig(""))
		oldest, err := newcomer.GetHeader(t.Context(), 41-expectedHeaderCount)
		if err != nil {
			t.Fatal(err)
		}
		_, err = newcomer.GetCohort(t.Context(), oldest, 1)
		f.check(err)
	})
}

func TestErrorsNameTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		r := New(f.newConfig(""))
		expectError := func(err, expected error, expectedText string) {
			t.Helper()
			if !errors.Is(err, expected) || !strings.Contains(err.Error(), expectedText) {
				t.Errorf("err=%v, expected %v with %q", err, expected, expectedText)
			}
		}
		_, err := r.ResolveActiveHeader(t.Context())
		expectError(err, ErrNotFound, "answerCount=1: no acceptable response: queriedCount=1")
		signed := f.publishEpoch()
		_, err = r.GetHeader(t.Context(), 7)
		expectError(err, ErrNotFound, "generation=7")
		_, err = r.GetCohort(t.Context(), &signed.Header, cohortCount)
		expectError(err, codec.ErrMalformed, "cohort=2")
		time.Sleep(2 * time.Hour)
		_, err = r.ResolveActiveHeader(t.Context())
		expectError(err, ErrNotFound, "is valid from")
	})
}

func FuzzApplyResponse(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	f.publishEpoch()
	valid, _ := f.authority.handleResolve(fuzzer.Context(), memnet.GetAddress(0), &message.ResolveRequest{Topic: &record.TopicID{}})
	fuzzer.Add(rpc.Resolve.EncodeResponse(valid))
	fuzzer.Fuzz(func(t *testing.T, frame []byte) {
		response, err := rpc.Resolve.DecodeResponse(frame)
		if err != nil {
			return
		}
		r := New(f.newConfig(""))
		_ = r.applyResponse(memnet.GetAddress(0), nil, response)
		for _, signed := range r.views {
			if _, err := f.genesis.VerifyHeader(signed.GetWhole()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestPollPeerAsksOnlyThatPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.publishEpoch()
		peers := f.startSeatedPeers()
		_, err := peers[2].AddHeader(f.publishEpoch())
		f.check(err)
		for holder, expected := range []uint64{1, 1, 2} {
			peers[3].PollPeer(t.Context(), memnet.GetAddress(holder))
			if generation := peers[3].GetLatestGeneration(); generation != expected {
				t.Errorf("generation=%d after a poll of peer=%d, expected %d", generation, holder, expected)
			}
		}
	})
}
