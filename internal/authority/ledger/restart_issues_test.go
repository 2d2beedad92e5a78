package ledger

import (
	"fmt"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/knownissue"
)

func newLaunchedChain(t *testing.T) *chain {
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.HeaderLifetime = 10 * p.EpochDuration })
	c.commitUnanimously(newJoinBatch(0, 4))
	c.commitUntilHeader()
	return c
}

func TestRestoredLedgerThatNoPeerCorrectsKeepsOneHistory(t *testing.T) {
	t.Parallel()
	c := newLaunchedChain(t)
	lost := c.restoreAfterHeaders(2)
	var failure error
	if header := c.commitUntilHeader(); conflictsWithAny(header, lost) {
		failure = fmt.Errorf("the ledger issued generation=%d a second time", header.Generation)
	}
	knownissue.Report(t, "W3", failure)
}

func TestKnownIssueBanWaitsForAPendingRestart(t *testing.T) {
	t.Parallel()
	c := newLaunchedChain(t)
	c.reportHeader(c.restoreAfterHeaders(1)[0])
	knownissue.Report(t, "ban-during-restart", c.CheckProposal(&Proposal{Action: ActionBan, Key: newClaim(0).Key}))
}

func TestDirectoryContinuesAfterMostClocksWereAhead(t *testing.T) {
	t.Parallel()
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

// findLostBans restores backup, reports the latest header of the lost history, and returns an error unless all its bans remain.
func (c *chain) findLostBans(backup []byte, expectedCount int) error {
	expectEqual(c.t, "banCount before the restore", len(c.Policy().BannedKeys), expectedCount)
	c.reportHeader(c.restoreBackup(backup))
	c.commitUntilHeader()
	if banCount := len(c.Policy().BannedKeys); banCount < expectedCount {
		return fmt.Errorf("the restored ledger has %d of %d bans", banCount, expectedCount)
	}
	return nil
}

func TestKnownIssueRestoreForgetsBansBeyondTheLatest(t *testing.T) {
	t.Parallel()
	const banCount = maxDecisionCount + 2
	c := newLaunchedChain(t)
	backup := c.Encode()
	var bans []Proposal
	for index := range banCount {
		bans = append(bans, Proposal{Action: ActionBan, Key: codec.ComputeDigest("banned", index)})
	}
	for _, approved := range [][]Proposal{bans[:banCount/2], bans[banCount/2:]} {
		c.approve([]int{0}, approved...)
		c.commitUntilHeader()
		c.commitUntilHeader()
	}
	knownissue.Report(t, "N6", c.findLostBans(backup, banCount))
}

func TestKnownIssueRestoreForgetsADecisionThatNoHeaderLists(t *testing.T) {
	t.Parallel()
	ban := Proposal{Action: ActionBan, Key: record.PublicKey{1}}
	t.Run("the restore precedes the next header", func(t *testing.T) {
		c := newLaunchedChain(t)
		backup := c.Encode()
		c.commitUntilHeader()
		c.enact(ban)
		knownissue.Report(t, "N6", c.findLostBans(backup, 1))
	})
	t.Run("the headers have version 2", func(t *testing.T) {
		c := newChainOfVersion(t, epoch.MinProtocolVersion, 1, nil)
		c.commitUnanimously(newJoinBatch(0, 4))
		c.commitUntilHeader()
		backup := c.Encode()
		c.enact(ban)
		c.commitUntilHeader()
		c.commitUntilHeader()
		knownissue.Report(t, "N6", c.findLostBans(backup, 1))
	})
}
