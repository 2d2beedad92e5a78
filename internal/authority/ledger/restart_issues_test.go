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

func TestLedgerFromBeforeAChangeOfTheAuthoritiesRestarts(t *testing.T) {
	c := newLaunchedChain(t)
	backup := c.Encode()
	_, moved := newTestAuthority(0)
	moved.Host = "authority.example"
	var batch Batch
	c.signers[0].AddBallot(c.Ledger, &batch, []Proposal{{Action: ActionMove, Key: moved.Key, Successor: moved}}, 0)
	c.commitUnanimously(batch)
	expectEqual(t, "replacementCount", len(c.commitUntilHeader().Replacements), 1)
	lost := c.Headers()[len(c.Headers())-1]

	restored, err := Decode(c.genesis, backup)
	requireSuccess(t, err)
	c.Ledger, c.executeBlock = restored, restored.ExecuteBlock
	c.reportHeader(lost)
	var failure error
	if c.GetRestartTime() == 0 {
		failure = fmt.Errorf("the ledger plans no restart after generation=%d", lost.Header.Generation)
	}
	knownissue.Report(t, "W3", failure)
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
