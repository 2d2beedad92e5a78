package ledger

import (
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
)

// newNoticeBatch returns the claims by which members give up their seats.
func newNoticeBatch(members []epoch.Member) (batch Batch) {
	for _, member := range members {
		batch.Claims = append(batch.Claims, Claim{Key: member.IdentityKey, Address: member.Address.Addr()})
	}
	return batch
}

// newDepartureChain returns a chain with one active cohort whose f is 4.
func newDepartureChain(t *testing.T) (*chain, []epoch.Member) {
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortSize, p.CohortCount, p.EpochDuration = 13, 1, 1_000_000 })
	header := c.startNetwork(100)
	c.commitFor(2 * minGenerationDuration)
	return c, c.getCohort(header, 0).Members
}

func TestDepartureOfFMembersStartsAnEarlyEpoch(t *testing.T) {
	t.Parallel()
	c, members := newDepartureChain(t)
	c.commitUnanimously(newNoticeBatch(members[:3]))
	c.commitFor(10_000)
	expectEqual(t, "Epoch after 3 notices", c.GetLatestHeader().Epoch, 1)
	expectEqual(t, "IsSeatNeeded after 3 notices", c.IsSeatNeeded(members[2].IdentityKey), false)

	c.commitUnanimously(newNoticeBatch(members[3:4]))
	noticedAt, header := c.now, c.commitUntilHeader()
	expectEqual(t, "RosterSize", header.RosterSize, 96)
	expectEqual(t, "IsSeatNeeded before the handover", c.IsSeatNeeded(members[3].IdentityKey), true)
	if delay := header.ActivatesAt - noticedAt; delay > 6_000 {
		t.Errorf("the early epoch activates after %d ms, expected at most 6000", delay)
	}
	c.commitFor(2 * minGenerationDuration)
	expectEqual(t, "IsSeatNeeded after the handover", c.IsSeatNeeded(members[3].IdentityKey), false)
}

func TestSilenceAloneStartsNoEarlyEpoch(t *testing.T) {
	t.Parallel()
	c, members := newDepartureChain(t)
	var batch Batch
	for _, member := range members[:6] {
		batch.Presence = append(batch.Presence, rules.PresenceVote{Key: member.IdentityKey})
	}
	c.commitUnanimously(batch)
	c.commitFor(10_000)
	expectEqual(t, "Epoch without notices", c.GetLatestHeader().Epoch, 1)
	c.commitUnanimously(newNoticeBatch(members[6:8]))
	c.commitFor(10_000)
	expectEqual(t, "Epoch after 2 notices", c.GetLatestHeader().Epoch, 2)
}

func TestEarlyEpochsAreRateLimited(t *testing.T) {
	t.Parallel()
	const intervalCount = 4
	c, _ := newDepartureChain(t)
	for end := c.now + intervalCount*earlyEpochInterval + minGenerationDuration; c.now < end; {
		c.commitUnanimously(newNoticeBatch(c.getCohort(c.GetLatestHeader(), 0).Members[:4]))
	}
	expectEqual(t, "early epoch count", c.GetLatestHeader().Epoch-1, earlyEpochBurst+intervalCount)
}

func TestRosterThatShrinksWithNoticeIsRedrawn(t *testing.T) {
	t.Parallel()
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortSize, p.CohortCount, p.EpochDuration = 12, 1, 1_000_000 })
	members := c.getCohort(c.startNetwork(12), 0).Members
	for index := range 9 {
		c.commitFor(45_000)
		c.commitUnanimously(newNoticeBatch(members[index : index+1]))
	}
	c.commitFor(2 * minGenerationDuration)
	expectEqual(t, "RosterSize of the latest draw", c.GetLatestHeader().RosterSize, 3)
}

func TestRepeatedNoticesDoNotHideACollapseOfTheRoster(t *testing.T) {
	t.Parallel()
	const hostCount, liarCount = 100, 20
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortCount, p.EpochDuration = 1, 1_000_000 })
	c.startNetwork(hostCount)
	c.commitUnanimously(newDepartureBatch(liarCount, hostCount-liarCount))
	c.startEpochEarly()
	for range hostCount / liarCount {
		liars := newRosterBatch(liarCount)
		for index := range liars.Claims {
			liars.Claims[index].SeatKey = nil
		}
		c.commitUnanimously(liars)
		c.commitUnanimously(newRosterBatch(liarCount))
	}
	c.commitFor(2 * c.Parameters().GetAbsenceTimeout().Milliseconds())
	expectEqual(t, "Generation", c.GetLatestHeader().Generation, 1)
}

// A member that is reachable under other values than its descriptor's can neither vote nor sign a fence.
func TestMembersThatMovedDepleteTheirCohort(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(*epoch.Member){
		"address":  func(m *epoch.Member) { m.Address = netip.AddrPortFrom(m.Address.Addr().Next(), testPort) },
		"port":     func(m *epoch.Member) { m.Address = netip.AddrPortFrom(m.Address.Addr(), testPort+1) },
		"seat key": func(m *epoch.Member) { m.SeatKey = deriveSeatKey(m.IdentityKey).PublicKey() },
	} {
		c, members := newDepartureChain(t)
		for index, moved := range members[:4] {
			expectEqual(t, name+": Epoch after fewer than f moves", c.GetLatestHeader().Epoch, 1)
			move(&moved)
			claim := Claim{Key: moved.IdentityKey, Address: moved.Address.Addr(), SeatKey: &moved.SeatKey, Versions: newClaim(index).Versions}
			c.commitUnanimously(Batch{Claims: []Claim{claim}, Presence: []rules.PresenceVote{{Key: claim.Key, Address: moved.Address}}})
			c.commitFor(10_000)
		}
		expectEqual(t, name+": Epoch after f moves", c.GetLatestHeader().Epoch, 2)
	}
}

func TestSpareVotesFollowTheRoster(t *testing.T) {
	t.Parallel()
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortSize = 10 })
	c.startNetwork(10)
	expectEqual(t, "spare votes of a whole cohort", c.CountSpareVotes(1), 3)
	c.commitUnanimously(Batch{Claims: []Claim{newClaim(0)}})
	expectEqual(t, "spare votes after a notice", c.CountSpareVotes(1), 2)
	c.commitUnanimously(newDepartureBatch(1, 3))
	expectEqual(t, "spare votes after a silent loss", c.CountSpareVotes(1), -1)
}
