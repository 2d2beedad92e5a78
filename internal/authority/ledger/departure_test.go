package ledger

import (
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
	const intervalCount = 4
	c, _ := newDepartureChain(t)
	for end := c.now + intervalCount*earlyEpochInterval + minGenerationDuration; c.now < end; {
		c.commitUnanimously(newNoticeBatch(c.getCohort(c.GetLatestHeader(), 0).Members[:4]))
	}
	expectEqual(t, "early epoch count", c.GetLatestHeader().Epoch-1, earlyEpochBurst+intervalCount)
}
