package ledger

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
)

const redrawHostCount, redrawCohortSize = 200, 20

// newRedrawChain returns a chain with three active cohorts, none of which is due for a long time.
func newRedrawChain(t *testing.T, protocolVersion, authorityCount int) *chain {
	c := newChainOfVersion(t, protocolVersion, authorityCount, func(p *epoch.Parameters) {
		p.CohortSize, p.CohortCount, p.EpochDuration, p.ReplicaPoolSize = redrawCohortSize, 3, 1_000_000, 0
	})
	c.startNetwork(redrawHostCount)
	c.commitFor(minGenerationDuration)
	return c
}

func (c *chain) newStallBatch(indexes ...int) Batch {
	vote := &StallVote{}
	for _, index := range indexes {
		vote.Cohorts = append(vote.Cohorts, epoch.CohortID{Generation: c.GetLatestHeader().Cohorts[index].Generation, Index: index})
	}
	return Batch{Stalls: vote}
}

// loseMembers silently removes the first count members of each cohort from the roster, and returns the votes that restore them.
func (c *chain) loseMembers(count int) (returned Batch) {
	var lost Batch
	for index := range c.GetLatestHeader().Cohorts {
		for _, member := range c.getCohort(c.GetLatestHeader(), index).Members[:count] {
			lost.Presence = append(lost.Presence, rules.PresenceVote{Key: member.IdentityKey})
			returned.Presence = append(returned.Presence, rules.PresenceVote{Key: member.IdentityKey, Address: member.Address})
		}
	}
	c.commitUnanimously(lost)
	return returned
}

func (c *chain) expectGenerationAfter(duration int64, phase string, expected uint64) {
	c.t.Helper()
	c.commitFor(duration)
	expectEqual(c.t, "Generation "+phase, c.GetLatestHeader().Generation, expected)
}

func TestQuorumOfStallVotesRedrawsOnlyThoseCohorts(t *testing.T) {
	t.Parallel()
	c := newRedrawChain(t, epoch.Version4, 4)
	previous, lost := c.GetLatestHeader(), c.loseMembers(8)
	c.expectGenerationAfter(10_000, "after a loss alone", 1)
	c.commitBlock(c.newStallBatch(0, 2), 0, 1)
	c.expectGenerationAfter(10_000, "after two of four votes", 1)
	expectEqual(t, "repeated vote", c.BuildStallVote(0, c.newStallBatch(2, 0).Stalls.Cohorts), nil)
	c.commitBlock(Batch{Stalls: c.BuildStallVote(1, nil)}, 1)
	c.commitBlock(c.newStallBatch(0, 2), 2)
	c.expectGenerationAfter(10_000, "after a withdrawn vote and a new one", 1)

	c.commitBlock(c.newStallBatch(0, 2), 3)
	header := c.commitUntilHeader()
	expectEqual(t, "running cohort", header.Cohorts[1].Descriptor, previous.Cohorts[1].Descriptor)
	for _, index := range []int{0, 2} {
		expectEqual(t, "Term.Generation of a successor", header.Cohorts[index].Term.Generation, 2)
		for _, member := range c.getCohort(header, index).Members {
			if slices.ContainsFunc(lost.Presence, func(vote rules.PresenceVote) bool { return vote.Key == member.IdentityKey }) {
				t.Errorf("the successor at index=%d has a lost member", index)
			}
		}
	}
	c.loseMembers(2)
	c.expectGenerationAfter(20_000, "with the votes for the predecessors", 2)
}

func TestStallWithoutLostMembersIsNotRedrawn(t *testing.T) {
	t.Parallel()
	c := newRedrawChain(t, epoch.Version4, 1)
	c.commitUnanimously(c.newStallBatch(0, 1, 2))
	c.expectGenerationAfter(20_000, "after votes alone", 1)
}

func TestVersion3RedrawsNoStalledCohort(t *testing.T) {
	t.Parallel()
	c := newRedrawChain(t, epoch.Version3, 1)
	c.loseMembers(8)
	expectEqual(t, "vote", c.BuildStallVote(0, c.newStallBatch(0).Stalls.Cohorts), nil)
	c.commitUnanimously(c.newStallBatch(0))
	c.expectGenerationAfter(20_000, "under version 3", 1)
}

// The first loss leaves 60% of the roster, and the second 35%.
func TestRedrawsCannotShrinkTheRosterInSteps(t *testing.T) {
	t.Parallel()
	c := newRedrawChain(t, epoch.Version4, 1)
	c.commitUntilEpoch() // It sets ExpectedRosterSize.
	generation := c.GetLatestHeader().Generation
	c.commitFor(2 * minGenerationDuration)
	c.commitUnanimously(newDepartureBatch(0, 80))
	c.commitUnanimously(c.newStallBatch(0, 1, 2))
	c.expectGenerationAfter(20_000, "after the first loss", generation+1)
	c.commitUnanimously(newDepartureBatch(80, 50))
	c.commitUnanimously(c.newStallBatch(0, 1, 2))
	c.expectGenerationAfter(20_000, "after the second loss", generation+1)
}

func TestRedrawsAreRateLimited(t *testing.T) {
	t.Parallel()
	c := newRedrawChain(t, epoch.Version4, 1)
	for end := c.now + earlyEpochInterval + 2*minGenerationDuration; c.now < end; {
		returned := c.loseMembers(2)
		c.commitUnanimously(c.newStallBatch(0))
		c.commitUnanimously(returned)
	}
	expectEqual(t, "redraw count", c.GetLatestHeader().Generation-1, earlyEpochBurst+1)
}

func TestCohortsAreDrawnAgainOnceTheLostHostsReturn(t *testing.T) {
	t.Parallel()
	c := newRedrawChain(t, epoch.Version4, 1)
	returned := c.loseMembers(redrawCohortSize)
	c.commitUnanimously(c.newStallBatch(0))
	c.expectGenerationAfter(2*returnDelay, "while the hosts are missing", 2)
	restored, err := Decode(c.genesis, c.Encode())
	requireSuccess(t, err)
	c.Ledger, c.executeBlock = restored, restored.ExecuteBlock

	c.commitUnanimously(returned)
	c.expectGenerationAfter(returnDelay-2_000, "while the successors import", 2)
	header := c.commitUntilHeader()
	expectEqual(t, "RosterSize", header.RosterSize, redrawHostCount)
	expectEqual(t, "Term.Generation of the last cohort", header.Cohorts[2].Term.Generation, 3)
	c.expectGenerationAfter(2*returnDelay, "afterwards", 3)
}
