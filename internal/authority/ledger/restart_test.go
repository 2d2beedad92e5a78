package ledger

import (
	"errors"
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
	c.restoreBackup(backup)
	return lost
}

// restoreBackup takes c back to the encoded state, and returns the latest header that it had issued.
func (c *chain) restoreBackup(backup []byte) (lost epoch.SignedHeader) {
	lost = c.Headers()[len(c.Headers())-1]
	restored, err := Decode(c.genesis, backup)
	requireSuccess(c.t, err)
	c.Ledger, c.executeBlock = restored, restored.ExecuteBlock
	c.updateSigners()
	return lost
}

func (c *chain) reportHeader(signed epoch.SignedHeader) {
	c.commitBlock(Batch{Import: &History{Headers: []epoch.SignedHeader{signed}}}, 0)
}

func TestBarrierFollowsEveryHeaderOfALostHistory(t *testing.T) {
	t.Parallel()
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
		expectEqual(t, "IsBarrier", barrier.IsBarrier(), true)
		const tolerance = maxHeaderLead + 10_000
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
	t.Parallel()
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

// A liar can complete every draft from the public signatures, and report it at any later time.
func TestNoDraftOfTheLedgerCausesARestart(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.MinProtocolVersion, 1, func(p *epoch.Parameters) { p.HeaderLifetime = 2 * p.EpochDuration })
	var drafts []epoch.Header
	c.executeBlock = func(blockTime int64, transactions [][]byte) {
		c.ExecuteBlock(blockTime, transactions)
		if draft := c.state.Draft; draft != nil {
			drafts = append(drafts, draft.Header)
		}
		for i := range drafts {
			if c.LacksHeader(&drafts[i]) {
				t.Fatalf("the ledger lacks its own draft of generation=%d", drafts[i].Generation)
			}
		}
	}
	c.commitUnanimously(newJoinBatch(0, 8))
	_, moved := newTestAuthority(0)
	moved.Host = "authority.example"
	for _, proposal := range []Proposal{
		{Action: ActionSet, Name: ProtocolVersionName, Value: "3"},
		{Action: ActionBan, Key: newClaim(0).Key},
		{Action: ActionSet, Name: "cohort_size", Value: "5"},
		{Action: ActionMove, Key: moved.Key, Successor: moved},
		{Action: ActionSet, Name: ProtocolVersionName, Value: "2"},
	} {
		for c.state.Draft == nil { // each change is agreed while a draft awaits its signatures
			c.commitBlock(Batch{})
		}
		var batch Batch
		c.signers[0].AddBallot(c.Ledger, &batch, []Proposal{proposal}, 0)
		c.commitUnanimously(batch)
		c.commitUntilHeader()
		if err := c.CheckProposal(&proposal); !errors.Is(err, ErrInForce) {
			t.Fatalf("proposal=%s: err=%v, expected ErrInForce", &proposal, err)
		}
	}
}

func TestLedgerOfVersion2RestartsOnceAllAuthoritiesKnowHow(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.MinProtocolVersion, 1, func(p *epoch.Parameters) { p.HeaderLifetime = 10 * p.EpochDuration })
	c.commitUnanimously(newJoinBatch(0, 4))
	c.commitUntilHeader()
	lost := c.restoreAfterHeaders(2)
	c.commitUntilHeader()
	c.reportHeader(lost[1])
	expectEqual(t, "restartTime with an authority of version 2", c.GetRestartTime(), 0)

	var batch Batch
	c.signers[0].AddBallot(c.Ledger, &batch, nil, 0) // states the authority's release
	c.commitUnanimously(batch)
	c.reportHeader(lost[1])
	barrier, next := c.commitUntilHeader(), c.commitUntilHeader()
	expectEqual(t, "IsBarrier", barrier.IsBarrier() && !next.IsBarrier(), true)
	expectEqual(t, "the next header outlasts the barrier", next.ExpiresAt >= barrier.ExpiresAt, true)
}

func TestChangesThatNeedAHeaderWaitForTheBarrier(t *testing.T) {
	t.Parallel()
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.HeaderLifetime = 2 * p.EpochDuration })
	c.commitUnanimously(newJoinBatch(0, 4))
	c.commitUntilHeader()
	c.reportHeader(c.restoreAfterHeaders(2)[1])
	_, successor := newTestAuthority(1)
	proposals := []Proposal{{Action: ActionBan, Key: newClaim(0).Key}, {Action: ActionAdd, Key: successor.Key, Successor: successor}}
	for _, proposal := range proposals {
		expectEqual(t, "the proposal waits", errors.Is(c.CheckProposal(&proposal), ErrNotReady), true)
	}
	c.commitUntilHeader()
	for _, proposal := range proposals {
		requireSuccess(t, c.CheckProposal(&proposal))
	}
}

func TestLaterReportPostponesTheBarrier(t *testing.T) {
	t.Parallel()
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.HeaderLifetime = 3 * p.EpochDuration })
	c.commitUnanimously(newJoinBatch(0, 4))
	c.commitUntilHeader()
	lost := c.restoreAfterHeaders(8)
	last := lost[len(lost)-1]
	c.reportHeader(lost[0]) // its cohorts have expired
	c.reportHeader(last)
	c.reportHeader(lost[1])
	expectEqual(t, "the barrier's activation", c.commitUntilHeader().ActivatesAt, getEarliestExpiry(&last.Header))
}

func TestLedgerFromBeforeAChangeOfTheAuthoritiesRestarts(t *testing.T) {
	t.Parallel()
	_, moved := newTestAuthority(0)
	moved.Host = "authority.example"
	for _, proposals := range [][]Proposal{
		{{Action: ActionMove, Key: moved.Key, Successor: moved}},
		{newAddition(1), {Action: ActionRemove, Key: moved.Key}},
	} {
		c := newLaunchedChain(t)
		backup, unlisted := c.Encode(), c.commitUntilHeader()
		for _, proposal := range proposals {
			c.enact(proposal)
			c.commitUnanimously(newJoinBatch(0, 4))
		}
		for len(c.GetLatestHeader().Replacements) < len(proposals) {
			c.commitUntilHeader()
		}
		lost := c.restoreBackup(backup)
		c.reportHeader(lost)
		c.updateSigners()
		c.commitUnanimously(newJoinBatch(0, 4))
		expectEqual(t, "replacementCount", len(c.Replacements()), len(proposals))
		expectEqual(t, "LacksHeader", c.LacksHeader(&lost.Header), false)
		barrier := c.commitUntilHeader()
		expectEqual(t, "the barrier follows the lost header", barrier.IsBarrier() && !barrier.ConflictsWith(&lost.Header), true)

		current := *c.genesis
		current.Replacements, current.Retirements = c.Replacements(), []epoch.Retirement{epoch.ComputeRetirement(c.Headers(), 0)}
		requireSuccess(t, current.CheckSuccession(unlisted, unlisted.ExpiresAt-1))
	}
}
