package resolver

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

func TestBootstrapGetsReferralsInsteadOfDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		header, r := &f.publishEpoch().Header, New(f.newConfig(""))
		_, err := r.Bootstrap(t.Context(), record.TopicID{})
		if f.check(err); !r.HasAllReferrals(header) || f.uploadCount.Load() != 0 {
			t.Errorf("referrals=%v, uploadCount=%d, expected referrals and no descriptor", r.GetReferrals(header, 0), f.uploadCount.Load())
		}
	})
}

func TestOnlyReferralsFromAuthorityArePassedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		r := f.startPeer(0, "")
		header, err := r.AddHeader(f.publishEpoch())
		f.check(err)
		liar := memnet.GetAddress(1000)
		forged := message.Referrals{Epoch: header.Epoch, Members: [][]netip.AddrPort{{liar}, {liar}}}
		if r.AddReferrals(liar, forged); len(r.SampleReferrals(header).Members[0]) > 0 {
			t.Error("a peer's referrals were passed on")
		}
		f.check(r.FetchReferrals(t.Context(), header))
		r.AddReferrals(liar, forged)
		if actual := r.SampleReferrals(header).Members[1]; len(actual) != message.ReferralsPerCohort || slices.Contains(actual, liar) {
			t.Errorf("referrals=%v, expected those of the authority", actual)
		}
	})
}

// No request is sent: the table only stores addresses.
func TestReferralsFromPublicSenderExcludePrivateAddresses(t *testing.T) {
	f := newFixture(t)
	header, public := &f.publishEpoch().Header, netip.MustParseAddrPort("192.0.2.1:1")
	members := []netip.AddrPort{netip.MustParseAddrPort("10.0.0.1:1"), memnet.GetAddress(0), {}, public, public}
	f.authority.AddReferrals(public, message.Referrals{Epoch: header.Epoch, Members: [][]netip.AddrPort{members, nil}})
	if actual := f.authority.GetReferrals(header, 0); !slices.Equal(actual, []netip.AddrPort{public}) {
		t.Errorf("referrals=%v, expected only %s", actual, public)
	}
}
