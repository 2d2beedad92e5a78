package ledger

import (
	"bytes"
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

func TestRestoreOfAllAuthoritiesKeepsTheirDecisions(t *testing.T) {
	t.Parallel()
	for _, isBackupEmpty := range []bool{false, true} {
		c, known, unknown, unbanned := newLaunchedChain(t), newProviderClaim(20), newProviderClaim(21), newClaim(22)
		inSubnet, invited := newProviderClaim(23), attachInvitation(newClaim(24), 0)
		c.commitClaims([]Claim{known})
		c.enact(Proposal{Action: ActionBan, Key: unbanned.Key})
		backup := c.Encode()
		if isBackupEmpty {
			backup = New(c.genesis).Encode()
		}
		c.commitClaims([]Claim{unknown, inSubnet})
		for _, proposal := range []Proposal{
			{Action: ActionBan, Key: known.Key}, {Action: ActionBan, Key: unknown.Key}, {Action: ActionUnban, Key: unbanned.Key},
			{Action: ActionBan, Subnet: netip.PrefixFrom(inSubnet.Address, 24).Masked()}, {Action: ActionRevoke, Key: invited.Invitation.Key},
			newAssignment("puzzle_bits", "25"),
		} {
			c.enact(proposal)
		}
		c.commitUntilHeader()
		c.commitUntilHeader()
		expected := codec.Encode(c.Policy())
		c.reportHeader(c.restoreBackup(backup))
		c.commitUnanimously(newJoinBatch(0, 4))
		c.commitUnanimously(Batch{Claims: []Claim{inSubnet}})

		expectEqual(t, "the policy is restored", bytes.Equal(codec.Encode(c.Policy()), expected), true)
		expectEqual(t, "outcome of the invited key", c.EvaluateClaim(&invited), message.OutcomeBanned)
		barrier := c.commitUntilHeader()
		expectEqual(t, "PuzzleBits", barrier.Parameters.PuzzleBits, 25)
		for _, claim := range []Claim{known, unknown, inSubnet} {
			expectEqual(t, claim.Address.String()+": IsBanned", barrier.IsBanned(claim.Key), true)
		}
	}
}

func TestLaterDecisionOfEitherHistoryPrevails(t *testing.T) {
	t.Parallel()
	c, first, second, third := newLaunchedChain(t), record.PublicKey{1}, record.PublicKey{2}, record.PublicKey{3}
	c.enact(Proposal{Action: ActionBan, Key: first})
	c.enact(Proposal{Action: ActionBan, Key: third})
	backup := c.Encode()
	c.enact(Proposal{Action: ActionUnban, Key: third})
	c.enact(newAssignment("puzzle_bits", "25"))
	c.commitUntilHeader()
	early := c.Headers()[len(c.Headers())-1]
	c.enact(Proposal{Action: ActionBan, Key: second})
	c.commitUntilHeader()
	c.commitUntilHeader()
	late := c.restoreBackup(backup)
	c.enact(Proposal{Action: ActionUnban, Key: first})
	c.enact(newAssignment("puzzle_bits", "26"))
	c.commitUntilHeader()

	c.reportHeader(early) // as a liar would
	barrier := c.commitUntilHeader()
	expectEqual(t, "LacksHeader before its report", c.LacksHeader(&late.Header), true)
	c.reportHeader(late)
	expectEqual(t, "LacksHeader after its report", c.LacksHeader(&late.Header), false)
	expectEqual(t, "the next generation", c.commitUntilHeader().Generation, barrier.Generation+1)
	c.commitUntilHeader()
	expectEqual(t, "the first key is banned", c.Policy().BannedKeys[first], false)
	expectEqual(t, "the second key is banned", c.Policy().BannedKeys[second], true)
	expectEqual(t, "the third key is banned", c.Policy().BannedKeys[third], false)
	expectEqual(t, "PuzzleBits", c.Parameters().PuzzleBits, 26)
}

func TestHeadersListTheLatestDecisionsAndAllParameters(t *testing.T) {
	t.Parallel()
	c := newLaunchedChain(t)
	c.reportHeader(c.restoreAfterHeaders(2)[1])
	c.commitUntilHeader()
	c.enact(newAssignment("puzzle_bits", "25"))
	c.commitUntilHeader()
	for round := range 3 {
		var bans []Proposal
		for index := range maxDecisionCount - 1 {
			bans = append(bans, Proposal{Action: ActionBan, Key: codec.ComputeDigest("banned", round, index)})
		}
		c.approve([]int{0}, bans...)
		c.commitUntilHeader()
		c.commitUntilHeader()
	}
	var listed []decision
	encoded := c.GetLatestHeader().GetDecisions()
	requireSuccess(t, codec.Decode(encoded, &listed))
	expectEqual(t, "decisionCount", len(listed), maxDecisionCount+1)
	expectEqual(t, "the oldest decision", listed[maxDecisionCount].Proposal.Name, "puzzle_bits")
	expectEqual(t, "the list is below 8 KiB", len(encoded) < 8<<10, true)
	for _, signed := range c.Headers() {
		expectEqual(t, "LacksHeader of an own header", c.LacksHeader(&signed.Header), false)
	}
}

func TestDecisionThatRemovesNoKeyGetsOneHeader(t *testing.T) {
	t.Parallel()
	c := newGovernedChain(t)
	before := c.GetLatestHeader()
	c.enact(Proposal{Action: ActionBan, Key: record.PublicKey{1}})
	c.commitFor(60_000)
	header := c.GetLatestHeader()
	expectEqual(t, "generation", header.Generation, before.Generation+1)
	expectEqual(t, "the header lists the ban", len(header.GetDecisions()) > 0, true)
	expectEqual(t, "created cohort count", len(listCreatedCohorts(header)), 0)
}

func TestUnbanOnARestoredLedgerOfVersion2Lasts(t *testing.T) {
	t.Parallel()
	c, key := newChainOfVersion(t, epoch.MinProtocolVersion, 1, nil), record.PublicKey{1}
	c.commitUnanimously(newJoinBatch(0, 4))
	c.commitUntilHeader()
	backup := c.Encode()
	c.enact(newVersionProposal(ActionSet, epoch.Version3))
	c.enact(Proposal{Action: ActionBan, Key: key})
	c.commitUntilHeader()
	c.commitUntilHeader()
	lost := c.restoreBackup(backup)
	c.reportHeader(lost)
	expectEqual(t, "isBanned after the restore", c.Policy().BannedKeys[key], true)
	c.enact(Proposal{Action: ActionUnban, Key: key})
	c.reportHeader(lost)
	expectEqual(t, "isBanned after the unban", c.Policy().BannedKeys[key], false)
}

// The backup's headers ban the key, but the running cohorts are those of the lost history.
func TestKeyThatWasUnbannedAfterTheBackupGetsTicketsBeforeTheBarrier(t *testing.T) {
	t.Parallel()
	c, claim := newLaunchedChain(t), newProviderClaim(20)
	c.commitClaims([]Claim{claim})
	c.enact(Proposal{Action: ActionBan, Key: claim.Key})
	c.commitUntilBanned(claim.Key, 2*minGenerationDuration)
	backup := c.Encode()
	c.enact(Proposal{Action: ActionUnban, Key: claim.Key})
	c.advanceTime(c.Parameters().MaxLease + 3*minGenerationDuration)
	expectEqual(t, "IsBanned after the unban", c.commitUntilNewCohorts().IsBanned(claim.Key), false)

	c.reportHeader(c.restoreBackup(backup))
	c.commitFor(2 * sweepInterval)
	c.commitUnanimously(Batch{Claims: []Claim{claim}})
	expectEqual(t, "the restart is pending", c.GetRestartTime() > c.now, true)
	expectEqual(t, "outcome", c.EvaluateClaim(&claim), message.OutcomeGranted)
}
