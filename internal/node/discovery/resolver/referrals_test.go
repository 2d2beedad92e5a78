package resolver

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

func TestFirstLookupGetsReferralsInsteadOfDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		header, r, startedAt := &f.publishEpoch().Header, New(f.newConfig("")), time.Now()
		_, err := r.LocateTopic(t.Context(), record.TopicID{}, 0)
		f.check(err)
		members := r.SampleKnownMembers(header.GetCohortID(0), cohortSize)
		if len(members) != message.MaxReferralCount || f.uploadCount.Load() != 0 || time.Since(startedAt) != memnet.RoundTripTime {
			t.Errorf("members=%v, uploadCount=%d, duration=%s, expected referrals and no descriptor in one round trip", members, f.uploadCount.Load(), time.Since(startedAt))
		}
	})
}

func TestOnlyReferralsFromAuthorityArePassedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		r := f.startPeer(0, "")
		header, err := r.AddHeader(f.publishEpoch())
		f.check(err)
		liar, ids := memnet.GetAddress(1000), []epoch.CohortID{header.GetCohortID(1)}
		forged := &message.Referrals{Cohorts: ids, Members: []epoch.AddressList{{liar}}}
		var passed message.Referrals
		r.AddReferrals(liar, forged)
		r.AppendReferral(&passed, ids[0])
		if len(passed.Members) > 0 {
			t.Fatal("a peer's referrals were passed on")
		}
		f.check(r.FetchReferrals(t.Context(), ids))
		r.AddReferrals(liar, forged)
		r.AppendReferral(&passed, ids[0])
		if actual := passed.Members[0]; len(actual) != message.MaxReferralCount || slices.Contains(actual, liar) {
			t.Errorf("referrals=%v, expected those of the authority", actual)
		}
	})
}

func TestHintsFromPublicSenderExcludePrivateAddresses(t *testing.T) {
	public := netip.MustParseAddrPort("192.0.2.1:1")
	hints := []netip.AddrPort{netip.MustParseAddrPort("10.0.0.1:1"), memnet.GetAddress(0), {}, public, public}
	if actual := FilterHints(public, hints, hintCount); !slices.Equal(actual, []netip.AddrPort{public}) {
		t.Errorf("hints=%v, expected only %s", actual, public)
	}
}

func TestLargerReplicaSetExtendsSmallerOne(t *testing.T) {
	var cohort epoch.Cohort
	for index := range 10 {
		cohort.Replicas = append(cohort.Replicas, memnet.GetAddress(index))
	}
	expected := slices.Concat(cohort.Replicas[6:], cohort.Replicas[:6])
	for count := range 12 {
		if actual := ListReplicas(&cohort, record.TopicID{30: 0xc0}, count); !slices.Equal(actual, expected[:min(count, 10)]) {
			t.Errorf("count=%d: replicas=%v, expected a prefix of %v", count, actual, expected)
		}
	}
}

func TestFirstLookupOutlastsOverloadOfEntryPoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.publishEpoch()
		f.network.SetHandler(authorityIndex, nil)
		f.network.SetHandler(0, func(context.Context, netip.AddrPort, []byte) []byte { return rpc.EncodeError(rpc.ErrOverloaded) })
		time.AfterFunc(500*time.Millisecond, func() {
			recovered := f.startPeer(0, "")
			f.seatPeer(recovered, 0)
			f.seatPeer(recovered, cohortSize)
		})
		config := f.newConfig("")
		config.ListBootstrapPeers = func() []netip.AddrPort { return []netip.AddrPort{memnet.GetAddress(0)} }
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := New(config).LocateTopic(ctx, record.TopicID{}, 0)
		f.check(err)
	})
}
