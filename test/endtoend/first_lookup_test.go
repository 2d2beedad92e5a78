package endtoend

import (
	"crypto/rand"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

// The clock needs the replies of two authorities. The header, two waves of probes and the snapshot fit into that time.
func TestFirstLookupWaitsOnlyForTheSecondNearestAuthority(t *testing.T) {
	long.Require(t)
	const cohortSize, seekerCount = 24, 20
	roundTrips := []time.Duration{20 * time.Millisecond, 120 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond}
	getAddress := func(port int) netip.AddrPort {
		return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), uint16(port))
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var authorities []authority.Addresses
		var links []netem.Link
		for region, roundTrip := range roundTrips {
			authorities = append(authorities, authority.Addresses{Peer: getAddress(60_000 + region), Consensus: getAddress(61_000 + region)})
			links = append(links, netem.Link{Delay: roundTrip})
		}
		parameters := epoch.DefaultParameters()
		parameters.AllowPrivateAddresses = true
		genesis, secrets, err := authority.GenerateNetwork(rand.Reader, "regions", parameters, authorities)
		requireNoError(t, err)
		network := virtualnet.Open(t, genesis, secrets)
		for range cohortSize {
			network.AddPeer(node.ModeServe)
		}
		network.StartEpoch(headerLead, nil, listIndexes(0, cohortSize))
		time.Sleep(2 * headerLead)

		// Only the seekers' datagrams are delayed, by the region of their destination.
		emulator, err := netem.New(netem.Config{
			GetRegion: func(address netip.AddrPort) int { return int(address.Port()) % len(links) },
			Links:     slices.Repeat([][]netem.Link{links}, len(links)),
		})
		requireNoError(t, err)
		network.Configure = func(config *node.Config) { config.Conn = emulator.Wrap(config.Conn) }
		for range seekerCount {
			startedAt := time.Now()
			_, err := network.AddPeer(node.ModeSeek).Seeker().DescribeTopic(t.Context(), record.TopicID{})
			if duration := time.Since(startedAt); err != nil || duration != roundTrips[1] {
				t.Errorf("duration=%s, err=%v, expected %s", duration, err, roundTrips[1])
			}
		}
	})
}
