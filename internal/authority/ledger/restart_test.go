package ledger

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

// restoreAfterHeaders returns the headers that c issues next, and then takes c back to its present state.
func (c *chain) restoreAfterHeaders(headerCount int) (lost []epoch.SignedHeader) {
	backup := c.Encode()
	c.commitUnanimously(newJoinBatch(100, 1))
	for range headerCount {
		c.commitUntilHeader()
		lost = append(lost, c.Headers()[len(c.Headers())-1])
	}
	restored, err := Decode(c.genesis, backup)
	requireSuccess(c.t, err)
	c.Ledger, c.executeBlock = restored, restored.ExecuteBlock
	return lost
}

func (c *chain) reportHeader(signed epoch.SignedHeader) {
	c.commitBlock(Batch{Import: &History{Headers: []epoch.SignedHeader{signed}}}, 0)
}

func TestBarrierFollowsEveryHeaderOfALostHistory(t *testing.T) {
	for _, hasForked := range []bool{false, true} {
		c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.HeaderLifetime = 10 * p.EpochDuration })
		c.commitUnanimously(newJoinBatch(0, 4))
		c.commitUntilHeader()
		lost := c.restoreAfterHeaders(6)
		if hasForked {
			c.commitUntilHeader()
		}
		reportedAt, shown := c.now, lost[2] // its peer has missed the last three
		c.reportHeader(shown)
		barrier := c.commitUntilHeader()
		for _, signed := range lost {
			if header := &signed.Header; barrier.Generation <= header.Generation+1 || barrier.ExpiresAt < header.ExpiresAt || barrier.ConflictsWith(header) {
				t.Errorf("hasForked=%t: barrier=%+v does not follow generation=%d", hasForked, barrier, header.Generation)
			}
			expectEqual(t, "LacksHeader", c.LacksHeader(&signed.Header), false)
		}
		const tolerance = 30_000
		expectEqual(t, "the barrier expires within a header lifetime", barrier.ExpiresAt < reportedAt+c.Parameters().HeaderLifetime+tolerance, true)
		expectEqual(t, "the barrier starts at once", barrier.ActivatesAt < reportedAt+tolerance, hasForked)

		next := c.commitUntilHeader()
		expectEqual(t, "the next header is linked", next.HasLink() && !next.ConflictsWith(barrier), true)
		for index := range next.Cohorts {
			expectEqual(t, "the next header redraws the cohort", next.IsCreatorOf(index), true)
		}
	}
}

func TestOwnOrUnsignedHeadersCauseNoRestart(t *testing.T) {
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.HeaderLifetime = 2 * p.EpochDuration })
	c.commitUnanimously(newJoinBatch(0, 4))
	c.commitUntilHeader()
	pruned := c.Headers()[0]
	for c.Headers()[0].Header.Generation == 1 {
		c.commitUntilHeader()
	}
	latest := c.Headers()[len(c.Headers())-1]
	unsigned := latest
	unsigned.Header.Generation += 10
	for _, signed := range []epoch.SignedHeader{pruned, latest, unsigned} {
		c.reportHeader(signed)
		expectEqual(t, "restartTime", c.GetRestartTime(), 0)
	}
}
