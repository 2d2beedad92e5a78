package address

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

func TestOnlyMajorityOfCohortChangesAddressWithoutAuthorities(t *testing.T) {
	const seatCount = 16
	previous, next := netip.MustParseAddrPort("192.0.2.1:4000"), netip.MustParseAddrPort("192.0.2.2:4000")
	for _, test := range []struct {
		name string
		// The first reporterCount seats report next, with a port that grows by portStep per seat.
		reporterCount, portStep int
		signerRole              string
		expected                netip.AddrPort
	}{
		{"majority", seatCount/2 + 1, 0, "member", next},
		{"symmetric NAT", seatCount, 1, "member", netip.AddrPortFrom(next.Addr(), 0)},
		{"half of the cohort", seatCount / 2, 0, "member", previous},
		{"forged signatures", seatCount, 0, "forger", previous},
	} {
		synctest.Test(t, func(t *testing.T) {
			var network memnet.Network
			var cohort epoch.Cohort
			var peers []netip.AddrPort
			for seatIndex := range seatCount {
				mux, observed := rpc.NewMux(record.NetworkID{}), previous
				if seatIndex < test.reporterCount {
					observed = netip.AddrPortFrom(next.Addr(), next.Port()+uint16(seatIndex*test.portStep))
				}
				Serve(mux, record.NetworkID{}, fixture.DeriveKey(test.signerRole, seatIndex))
				network.SetHandler(seatIndex, func(ctx context.Context, _ netip.AddrPort, frame []byte) []byte {
					return mux.Serve(ctx, observed, frame)
				})
				peers = append(peers, memnet.GetAddress(seatIndex))
				cohort.Members = append(cohort.Members, epoch.Member{Address: peers[seatIndex], IdentityKey: record.GetPublicKey(fixture.DeriveKey("member", seatIndex))})
			}
			reported, checkInCount := previous, 0
			tracker := NewTracker(Config{
				Client:             rpc.NewClient(&network, record.NetworkID{}),
				GetReportedAddress: func() netip.AddrPort { return reported },
				TriggerCheckIn:     func() { checkInCount++ },
				SamplePeers:        func() []netip.AddrPort { return peers },
				ResolveCohort:      func(context.Context) (*epoch.Cohort, error) { return &cohort, nil },
			})
			if err := tracker.CheckAddress(t.Context()); err != nil || checkInCount != 1 || tracker.GetAddress() != previous {
				t.Fatalf("%s: after unsigned reports: err=%v, checkInCount=%d, address=%s", test.name, err, checkInCount, tracker.GetAddress())
			}
			time.Sleep(CheckInterval)
			if err := tracker.CheckAddress(t.Context()); tracker.GetAddress() != test.expected {
				t.Errorf("%s: address=%s, expected %s: err=%v", test.name, tracker.GetAddress(), test.expected, err)
			}
			reported = netip.MustParseAddrPort("192.0.2.3:4000")
			if tracker.GetAddress() != reported {
				t.Errorf("%s: a later report of the authorities is ignored", test.name)
			}
		})
	}
}
