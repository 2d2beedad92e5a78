package ledger

import (
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

// newSampledListChain returns a chain with replica lists, in which the second sample that is not full has just been drawn.
func newSampledListChain(t *testing.T) (_ *chain, next epoch.RosterSample) {
	c := newSampledChain(t, func(p *epoch.Parameters) { p.ReplicaPoolSize = 8 })
	c.commitUntilSampleStarts()
	return c, c.commitUntilNextSample()
}

// commitUntilListDraw returns the shuffle of the next draw of the lists, once its header is published.
func (c *chain) commitUntilListDraw() *pendingShuffle {
	for c.state.Shuffle == nil || c.state.Shuffle.Lists == nil {
		c.commitBlock(Batch{})
	}
	shuffle := c.state.Shuffle
	c.commitUntilHeader()
	return shuffle
}

// Liars can join the next sample first, and hold slots for longest. Neither may make them candidates for a vacancy.
func TestOnlyTheActiveSampleFillsVacantListSlots(t *testing.T) {
	t.Parallel()
	c, next := newSampledListChain(t)
	c.joinSample(&next, 4*testSampleSize)
	changedCount, retainedCount := 0, 0
	for range 4 {
		c.commitUntilHeader()
		before := c.getLists()
		candidates := c.commitUntilListDraw().getCandidates()
		for id, list := range c.getLists() {
			for _, address := range list {
				isCandidate := slices.ContainsFunc(candidates, func(m epoch.Member) bool { return m.Address == address })
				switch isHolder := slices.Contains(before[id], address); {
				case !isHolder && !isCandidate:
					t.Fatalf("address=%s entered list=%s from outside the active sample", address, id)
				case !isHolder:
					changedCount++
				case !isCandidate:
					retainedCount++
				}
			}
		}
		c.joinSample(c.GetLatestSample(), 4*testSampleSize)
	}
	if changedCount == 0 || retainedCount == 0 {
		t.Errorf("changedCount=%d, retainedCount=%d, expected new holders, and holders that outlast their sample", changedCount, retainedCount)
	}
}

func TestHostsThatJoinTheNextSampleCauseNoListDraw(t *testing.T) {
	t.Parallel()
	c, next := newSampledListChain(t)
	c.state.Lists.DrawnAt -= minListInterval
	var batch Batch
	for index := 1000; len(batch.Claims) < 4*testSampleSize; index++ {
		if claim := newSeatClaim(index); c.isSelected(&next, &claim) && !c.isSelected(&c.state.Sample.Active, &claim) {
			addPeer(&batch, claim, *claim.SeatKey)
			batch.Presence[len(batch.Presence)-1].RoundTrip = 10
		}
	}
	drawnAt := c.state.Lists.DrawnAt
	c.commitUnanimously(batch)
	expectEqual(t, "the last host has joined", c.GetPresenceVote(0, batch.Claims[len(batch.Claims)-1].Key) != netip.AddrPort{}, true)
	expectEqual(t, "a draw of the lists is due", c.hasUnlistedHosts() || c.state.Lists.DrawnAt != drawnAt, false)
}
