package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// Of 500 hosts, 100 run max_keys_per_address keys each. Drawn per key, they would hold 80% of the seats.
// Drawn per host, three cohorts seat 480 distinct hosts, so at most 100 of their seats are theirs.
func TestMoreKeysWinAHostNoMoreSeatsOrReplicaSlots(t *testing.T) {
	t.Parallel()
	const hostCount, crowdedHostCount = 500, 100
	for name, getAddress := range map[string]func(hostIndex, keyIndex int) netip.Addr{
		"IPv4": func(hostIndex, _ int) netip.Addr { return newClaim(hostIndex).Address },
		"IPv6": func(hostIndex, keyIndex int) netip.Addr {
			return netip.MustParseAddr(fmt.Sprintf("2001:db8:%x::%x", hostIndex, 1+keyIndex))
		},
	} {
		c := newChain(t, func(p *epoch.Parameters) { p.CohortSize, p.CohortCount, p.MinRosterSize = 160, 3, hostCount })
		var batch Batch
		seatKey := deriveSeatKey(record.PublicKey{}).PublicKey()
		for i := range crowdedHostCount * c.Parameters().MaxKeysPerAddress {
			address := getAddress(hostCount+i%crowdedHostCount, i/crowdedHostCount)
			addPeer(&batch, Claim{Key: codec.ComputeDigest("liar", i), Address: address, Versions: epoch.GetSupportedVersions()}, seatKey)
			batch.Presence[i].Address = netip.AddrPortFrom(address, uint16(testPort+i))
		}
		c.commitUnanimously(batch)
		header := c.startNetwork(hostCount - crowdedHostCount)
		expectEqual(t, name+" RosterSize", header.RosterSize, hostCount)
		isSeated := make(map[netip.Prefix]bool)
		for index := range header.Cohorts {
			cohort, isReplica := c.getCohort(header, index), make(map[netip.Prefix]bool)
			for _, member := range cohort.Members {
				isSeated[rules.GetHostPrefix(member.Address.Addr())] = true
			}
			for _, address := range cohort.Replicas {
				isReplica[rules.GetHostPrefix(address.Addr())] = true
			}
			expectEqual(t, name+" hosts in a replica pool", len(isReplica), len(cohort.Replicas))
		}
		expectEqual(t, name+" seated hosts", len(isSeated), 3*160)
	}
}

func TestLocalNetworkSeatsManyPeersPerAddress(t *testing.T) {
	t.Parallel()
	c := newChain(t, func(p *epoch.Parameters) { p.AllowPrivateAddresses = true })
	batch := newJoinBatch(0, 4)
	for i := range batch.Claims {
		batch.Claims[i].Address = netip.MustParseAddr("127.0.0.1")
		batch.Presence[i].Address = netip.AddrPortFrom(batch.Claims[i].Address, uint16(testPort+i))
	}
	c.commitUnanimously(batch)
	expectEqual(t, "cohort size", c.commitUntilHeader().GetMinCohortSize(), 4)
}

func TestUpdatedRosterEqualsRebuiltOne(t *testing.T) {
	t.Parallel()
	const peerCount = 30
	c, random := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.MinRosterSize = 2 * peerCount }), rand.New(rand.NewPCG(1, 1))
	seatKey := deriveSeatKey(record.PublicKey{}).PublicKey()
	for step := range 100 {
		batch := newDepartureBatch(random.IntN(peerCount), 1)
		for range 3 {
			claim := newClaim(random.IntN(peerCount))
			claim.Address = newClaim(random.IntN(peerCount)).Address
			addPeer(&batch, claim, seatKey)
		}
		c.now += c.Parameters().TicketLifetime / 10
		c.commitUnanimously(batch)
		restored, err := Decode(c.genesis, c.Encode())
		requireSuccess(t, err)
		if actual, expected := c.buildRoster(), restored.buildRoster(); !slices.Equal(actual, expected) || len(actual) != c.RosterSize() {
			t.Fatalf("step=%d: roster has %d members, the rebuilt one %d, RosterSize=%d", step, len(actual), len(expected), c.RosterSize())
		}
	}
}

// newSharedHostBatch admits keyCount reachable keys, which take turns on the addresses of the first hostCount peers.
func newSharedHostBatch(keyCount, hostCount int) (batch Batch) {
	for index := range keyCount {
		claim := newClaim(index)
		claim.Address = newClaim(index % hostCount).Address
		addPeer(&batch, claim, deriveSeatKey(claim.Key).PublicKey())
	}
	return batch
}

func TestKeysOfOneHostMeetNoStricterSeatPolicy(t *testing.T) {
	t.Parallel()
	for version, proposal := range map[int]Proposal{
		epoch.MinProtocolVersion: newAssignment(ProtocolVersionName, "3"), epoch.Version3: newAssignment("require_seat_invitation", "true"),
	} {
		c, others := newChainOfVersion(t, version, testAuthorityCount, nil), newJoinBatch(100, 4)
		for index := range others.Claims {
			others.Claims[index].Versions.Max = uint16(version)
		}
		shared := newSharedHostBatch(4, 1)
		for index := range shared.Claims {
			shared.Claims[index] = attachInvitation(shared.Claims[index], 0, 1)
		}
		c.commitUnanimously(others)
		c.commitUnanimously(shared)
		c.approve([]int{0, 1, 2, 3})
		expectEqual(t, proposal.String()+": isNotReady", errors.Is(c.CheckVote(&proposal), ErrNotReady), true)
		census := c.TakeCensus()
		expectEqual(t, "hosts by version", census.Versions[version]+census.Versions[epoch.ProtocolVersion], 5)
		expectEqual(t, "hosts of the subnet", census.Subnets[0].RosterSize, 1)
		expectEqual(t, "hosts of the invitation", census.Invitations[0].RosterSize, 1)
		if version == epoch.Version3 {
			c.commitUntilHeader()
			c.approve([]int{0, 1, 2, 3}, proposal)
			expectEqual(t, "RosterSize after a quorum of votes", c.RosterSize(), 5)
		}
	}
}
