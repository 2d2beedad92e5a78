package ledger

import (
	"fmt"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/knownissue"
)

func newLaunchedChain(t *testing.T) *chain {
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.HeaderLifetime = 10 * p.EpochDuration })
	c.commitUnanimously(newJoinBatch(0, 4))
	c.commitUntilHeader()
	return c
}

func TestRestoredLedgerThatNoPeerCorrectsKeepsOneHistory(t *testing.T) {
	c := newLaunchedChain(t)
	lost := c.restoreAfterHeaders(2)
	var failure error
	if header := c.commitUntilHeader(); conflictsWithAny(header, lost) {
		failure = fmt.Errorf("the ledger issued generation=%d a second time", header.Generation)
	}
	knownissue.Report(t, "W3", failure)
}

func TestKnownIssueBanWaitsForAPendingRestart(t *testing.T) {
	c := newLaunchedChain(t)
	c.reportHeader(c.restoreAfterHeaders(1)[0])
	knownissue.Report(t, "ban-during-restart", c.CheckProposal(&Proposal{Action: ActionBan, Key: newClaim(0).Key}))
}

func TestDirectoryContinuesAfterMostClocksWereAhead(t *testing.T) {
	const clockError = 4 * 3_600_000
	c := newLaunchedChain(t)
	c.ExecuteBlock(c.now+clockError, nil)
	c.commitUnanimously(newJoinBatch(0, 4))
	var failure error
	if lead := c.Time() - c.now; lead > 2*epoch.ClockAllowance {
		failure = fmt.Errorf("the ledger's time stays %d ms ahead, and authorities submit nothing until then", lead)
	}
	knownissue.Report(t, "directory-clock-ahead", failure)
}
