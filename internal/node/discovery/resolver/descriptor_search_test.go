package resolver

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

func TestFalseDescriptorBlamesItsSenderAndNotTheReferrer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const referrerIndex, liarIndex = 0, 1
		f := newFixture(t)
		seeker, liar := New(f.newConfig("")), memnet.GetAddress(liarIndex)
		header, err := seeker.AddHeader(f.publishEpoch())
		f.check(err)
		f.startPeer(referrerIndex, "").contacts.addAddresses(liar)
		f.network.SetHandler(liarIndex, func(context.Context, netip.AddrPort, []byte) []byte {
			return rpc.Resolve.EncodeResponse(&message.ResolveResponse{Descriptor: []byte{1}})
		})
		var blamed []netip.AddrPort
		seeker.config.Client.Engine().OnInvalid = func(address netip.AddrPort, _ error) { blamed = append(blamed, address) }
		seeker.contacts.addAddresses(memnet.GetAddress(referrerIndex))
		seeker.SearchDescriptor(t.Context(), header.GetCohortID(0), nil, 1)
		if !slices.Equal(blamed, []netip.AddrPort{liar}) {
			t.Errorf("blamed=%v, expected only %s", blamed, liar)
		}
	})
}
