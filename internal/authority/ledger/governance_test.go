package ledger

import (
	"bytes"
	"errors"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// approve commits a block per voter, in which it votes for exactly proposals.
func (c *chain) approve(voters []int, proposals ...Proposal) {
	for _, voter := range voters {
		var batch Batch
		c.signers[voter].AddBallot(c.Ledger, &batch, proposals, 0)
		c.commitBlock(batch, voter)
	}
}

// enact commits the votes of the smallest quorum, and lets the resulting authorities sign.
func (c *chain) enact(proposal Proposal) {
	c.t.Helper()
	c.approve([]int{0, 1, 2, 3, 4, 5, 6}[:c.Authorities().QuorumSize()], proposal)
	for blockCount := 0; !errors.Is(c.CheckProposal(&proposal), ErrInForce); blockCount++ {
		if blockCount == 10 {
			c.t.Fatalf("%s is not in force: %v", proposal, c.CheckProposal(&proposal))
		}
		c.commitBlock(Batch{})
	}
	c.updateSigners()
}

// updateSigners lets the current authorities sign.
func (c *chain) updateSigners() {
	c.signers = make([]*Signer, len(c.Authorities()))
	for number := range 10 {
		if signer, _ := newTestAuthority(number); signer.FindIndex(c.Ledger) >= 0 {
			c.signers[signer.FindIndex(c.Ledger)] = signer
		}
	}
}

// commitUntilNewCohorts returns the first header in which all cohorts are new.
func (c *chain) commitUntilNewCohorts() *epoch.Header {
	c.t.Helper()
	previous := c.GetLatestHeader()
	for {
		header := c.commitUntilHeader()
		isOld := func(info epoch.CohortInfo) bool { return info.Generation <= previous.Generation }
		if header.Epoch > previous.Epoch && !slices.ContainsFunc(header.Cohorts, isOld) {
			return header
		}
	}
}

func (c *chain) hasSeat(header *epoch.Header, peerIndex int) bool {
	return slices.ContainsFunc(c.getCohort(header, 0).Members, func(m epoch.Member) bool { return m.IdentityKey == newClaim(peerIndex).Key })
}

// newGovernedChain returns a chain in which each of 8 peers has a seat, and the next epoch is 10 minutes away.
// A replica that is restored before each block with batches must reach the same state.
func newGovernedChain(t *testing.T) *chain {
	return newGovernedChainOfVersion(t, epoch.ProtocolVersion)
}

// newGovernedChainOfVersion is newGovernedChain with peers that know no later version than protocolVersion.
func newGovernedChainOfVersion(t *testing.T, protocolVersion int) *chain {
	c := newChainOfVersion(t, protocolVersion, testAuthorityCount, func(p *epoch.Parameters) { p.CohortSize, p.EpochDuration = 8, 600_000 })
	c.executeBlock = func(blockTime int64, transactions [][]byte) {
		if len(transactions) == 0 {
			c.ExecuteBlock(blockTime, nil)
			return
		}
		replica, err := Decode(c.genesis, c.Encode())
		requireSuccess(t, err)
		replica.ExecuteBlock(blockTime, transactions)
		c.ExecuteBlock(blockTime, transactions)
		expectEqual(t, "replicas are equal", bytes.Equal(replica.Encode(), c.Encode()), true)
	}
	batch := newJoinBatch(0, 8)
	for index := range batch.Claims {
		batch.Claims[index].Versions.Max = uint16(protocolVersion)
	}
	c.commitUnanimously(batch)
	c.commitUntilHeader()
	return c
}

func newAssignment(name, value string) Proposal {
	return Proposal{Action: ActionSet, Name: name, Value: value}
}

func newAddition(number int) Proposal {
	_, authority := newTestAuthority(number)
	return Proposal{Action: ActionAdd, Key: authority.Key, Successor: authority}
}

// newProviderClaim asks for a ticket on behalf of a peer of newJoinBatch.
func newProviderClaim(peerIndex int) Claim {
	claim := newJoinBatch(peerIndex, 1).Claims[0]
	claim.Topic = &record.TopicID{1}
	claim.UnitCount = 1
	return claim
}

func attachInvitation(claim Claim, issuerNumbers ...int) Claim {
	claim.Invitation = &rules.Invitation{Key: record.PublicKey{1}, MaxKeyCount: 100, ExpiresAt: math.MaxInt64}
	for _, number := range issuerNumbers {
		_, issuer := newTestAuthority(number)
		claim.Issuers = append(claim.Issuers, issuer.Key)
	}
	return claim
}

func TestParameterNeedsQuorumAndStartsEpoch(t *testing.T) {
	t.Parallel()
	c, proposal := newGovernedChain(t), newAssignment("cohort_size", "5")
	c.approve([]int{0, 1}, proposal, proposal)
	c.approve([]int{2}, newAssignment("cohort_size", "6"))
	c.approve([]int{0}) // withdraws its vote
	c.approve([]int{3}, proposal)
	expectEqual(t, "CohortSize with 2 votes", c.Parameters().CohortSize, 8)

	c.approve([]int{2}, proposal)
	approvedAt := c.now
	header := c.commitUntilNewCohorts()
	expectEqual(t, "CohortSize", header.Parameters.CohortSize, 5)
	expectEqual(t, "seat count", len(c.getCohort(header, 0).Members), 5)
	expectEqual(t, "tally count", len(c.ListTallies()), 0)
	expectEqual(t, "the epoch is early", header.ActivatesAt-approvedAt < 90_000, true)
}

func TestUnsafeParametersAreRefused(t *testing.T) {
	t.Parallel()
	c := newGovernedChain(t)
	for assignment, expected := range map[string]string{
		"max_lease_ms=900000": "withdrawn records", "min_lease_ms=60000": "cannot change", "round_interval_ms=500": "cannot change",
		"allow_private_addresses=true": "cannot change", "check_in_interval_ms=5000": "cannot change",
		"cohort_size=0": "cohort_size=0", "color=1": "color", "protocol_version=1": "protocol_version=1", "require_seat_invitation=true": "0 of 8",
	} {
		name, value, _ := strings.Cut(assignment, "=")
		proposal := newAssignment(name, value)
		if err := c.CheckProposal(&proposal); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error=%v, expected %q", assignment, err, expected)
		}
		c.approve([]int{0, 1, 2, 3}, proposal)
		expectEqual(t, "Parameters", *c.Parameters(), c.genesis.Parameters)
	}
	c.enact(newAssignment("epoch_duration_ms", "10000"))
	expectEqual(t, "absence timeout", c.Parameters().GetAbsenceTimeout(), c.genesis.Parameters.GetAbsenceTimeout())
}

func TestBanVoidsTicketAndSeatUntilUnban(t *testing.T) {
	t.Parallel()
	claim := newProviderClaim(0)
	for _, subject := range []string{claim.Key.String(), claim.Address.String(), claim.Address.String() + "/24"} {
		c := newGovernedChain(t)
		expectEqual(t, "outcome", c.submitClaim(claim), message.OutcomeGranted)
		expectEqual(t, "outcome", c.submitClaim(newProviderClaim(1)), message.OutcomeGranted)
		ban, err := ParseBan(ActionBan, subject)
		requireSuccess(t, err)
		c.enact(ban)
		bannedAt := c.now
		header := c.commitUntilHeader()
		expectEqual(t, "the header follows at once", c.now-bannedAt <= 3*testBlockInterval, true)
		expectEqual(t, "IsBanned", header.IsBanned(claim.Key), true)
		expectEqual(t, "IsBanned of another key", header.IsBanned(newClaim(1).Key), false)
		moved := claim
		moved.Address = newClaim(50).Address
		expectEqual(t, "outcome at another address", c.submitClaim(moved), message.OutcomeBanned)
		header = c.commitUntilNewCohorts()
		expectEqual(t, "IsBanned with a new seed", header.IsBanned(claim.Key), true)
		expectEqual(t, "hasSeat", c.hasSeat(header, 0), false)

		ban.Action = ActionUnban
		c.advanceTime(c.Parameters().MaxLease + 60_000)
		c.enact(ban)
		expectEqual(t, "IsBanned after the unban", c.commitUntilNewCohorts().IsBanned(claim.Key), false)
		expectEqual(t, "outcome after the unban", c.submitClaim(claim), message.OutcomeGranted)
	}
}

// Cohorts that ban a key drop its withdrawals, so they would accept a replay of any record that is still live.
func TestUnbanWaitsUntilWithdrawnRecordsHaveExpired(t *testing.T) {
	t.Parallel()
	c, claim := newGovernedChain(t), newProviderClaim(0)
	c.submitClaim(claim)
	c.enact(Proposal{Action: ActionBan, Key: claim.Key})
	lastExpiry := c.commitUntilNewCohorts().ActivatesAt + c.Parameters().MaxLease
	c.enact(Proposal{Action: ActionUnban, Key: claim.Key})
	for c.commitUntilHeader().IsBanned(claim.Key) && c.now < lastExpiry+60_000 {
		expectEqual(t, "ban is in the policy", c.Policy().BannedKeys[claim.Key], false)
	}
	header := c.GetLatestHeader()
	if delay := header.ActivatesAt - lastExpiry; delay <= 0 || delay > 60_000 {
		t.Errorf("the ban ends %d ms after the last expiry, expected 1 to 60000", delay)
	}
	expectEqual(t, "created cohort count", len(listCreatedCohorts(header)), len(header.Cohorts))
}

// Members vote for any batch with valid tickets, and only the cohort's own header keeps a key out of its state.
func TestBanReachesEveryCohortWhileDrawsArePostponed(t *testing.T) {
	t.Parallel()
	c, claim := newGovernedChain(t), newProviderClaim(0)
	c.submitClaim(claim)
	before := c.GetLatestHeader()
	c.commitUnanimously(newDepartureBatch(1, 6))
	c.enact(Proposal{Action: ActionBan, Key: claim.Key})
	header := c.commitUntilHeader()
	expectEqual(t, "IsBanned", header.IsBanned(claim.Key), true)
	expectEqual(t, "descriptor", header.Cohorts[0].Descriptor, before.Cohorts[0].Descriptor)
	expectEqual(t, "created cohort count", len(listCreatedCohorts(header)), len(header.Cohorts))
}

func TestBanVoidsReleasedTicket(t *testing.T) {
	t.Parallel()
	c, claim := newGovernedChain(t), newProviderClaim(0)
	c.submitClaim(claim)
	claim.UnitCount = 0
	c.submitClaim(claim)
	c.enact(Proposal{Action: ActionBan, Key: claim.Key})
	expectEqual(t, "IsBanned", c.commitUntilHeader().IsBanned(claim.Key), true)
}

func TestBanOfMostOfTheRosterDoesNotPostponeEpoch(t *testing.T) {
	t.Parallel()
	c := newGovernedChain(t)
	c.commitUnanimously(newJoinBatch(256, 40))
	c.enact(newAssignment("puzzle_bits", "24"))
	expectEqual(t, "RosterSize", c.commitUntilNewCohorts().RosterSize, 48)
	c.enact(Proposal{Action: ActionBan, Subnet: netip.MustParsePrefix(c.TakeCensus().Networks[0].ID)})
	bannedAt := c.now
	header := c.commitUntilNewCohorts()
	expectEqual(t, "RosterSize", header.RosterSize, 8)
	expectEqual(t, "the epoch is early", header.ActivatesAt-bannedAt < 150_000, true)
}

func TestVersionWaitsForAdoptionAndUnseatsOldPeers(t *testing.T) {
	t.Parallel()
	c, proposal := newGovernedChainOfVersion(t, epoch.MinProtocolVersion), newAssignment(ProtocolVersionName, "3")
	c.approve([]int{0, 1, 2}, proposal)
	for _, claim := range newJoinBatch(0, 6).Claims {
		expectEqual(t, "isNotReady", errors.Is(c.CheckProposal(&proposal), ErrNotReady), true)
		claim.Versions = epoch.VersionRange{Min: 2, Max: 3}
		c.submitClaim(claim)
	}
	header := c.commitUntilNewCohorts()
	expectEqual(t, "ProtocolVersion", header.ProtocolVersion, 3)
	expectEqual(t, "adoption", c.TakeCensus().Versions[3], 6)
	for peerIndex := range 8 {
		expectEqual(t, "hasSeat", c.hasSeat(header, peerIndex), peerIndex < 6)
	}
}

func TestSeatsForInvitedHostsAndRevocation(t *testing.T) {
	t.Parallel()
	c := newGovernedChain(t)
	for peerIndex := range 4 {
		expectEqual(t, "outcome", c.submitClaim(attachInvitation(newProviderClaim(peerIndex), 0, 1)), message.OutcomeGranted)
	}
	c.approve([]int{0, 1, 2}, newAssignment("require_seat_invitation", "true"), newAssignment("cohort_size", "4"))
	for !c.commitUntilNewCohorts().Parameters.RequireSeatInvitation {
		expectEqual(t, "tally count", len(c.ListTallies()) <= 1, true)
	}
	for peerIndex := range 8 {
		expectEqual(t, "hasSeat", c.hasSeat(c.GetLatestHeader(), peerIndex), peerIndex < 4)
	}
	expectEqual(t, "outcome without an invitation", c.submitClaim(newProviderClaim(7)), message.OutcomeGranted)

	c.enact(Proposal{Action: ActionRevoke, Key: record.PublicKey{1}})
	expectEqual(t, "IsBanned", c.commitUntilHeader().IsBanned(newClaim(0).Key), true)
	expectEqual(t, "outcome", c.submitClaim(attachInvitation(newClaim(20), 0, 1)), message.OutcomeBanned)
}

func TestAuthoritiesGrowMoveAndShrink(t *testing.T) {
	t.Parallel()
	c := newGovernedChain(t)
	for number := 4; number < 7; number++ {
		c.enact(newAddition(number))
	}
	move := newAddition(2)
	move.Action, move.Successor.Host = ActionMove, "authority.example"
	c.enact(move)
	c.enact(newAssignment("cohort_size", "7"))
	header := c.commitUntilNewCohorts()
	expectEqual(t, "authority count", len(c.genesis.ListAuthorities(header)), 7)
	expectEqual(t, "Host", c.genesis.ListAuthorities(header)[2].Host, "authority.example")
	expectEqual(t, "TicketQuorumSize while earlier tickets last", header.TicketQuorumSize, 2)

	c.advanceTime(2 * c.Parameters().TicketLifetime)
	c.commitBlock(newJoinBatch(0, 8), 0, 1, 2, 3, 4, 5, 6)
	c.commitUntilHeader()
	c.enact(newAssignment("cohort_size", "6"))
	expectEqual(t, "TicketQuorumSize", c.commitUntilNewCohorts().TicketQuorumSize, 3)

	c.enact(Proposal{Action: ActionRemove, Key: c.Authorities()[0].Key})
	c.enact(newAssignment("cohort_size", "5"))
	header = c.commitUntilNewCohorts()
	expectEqual(t, "authority count", len(c.genesis.ListAuthorities(header)), 6)
	expectEqual(t, "RosterSize", header.RosterSize, 8)
}

func TestImpossibleAuthorityChangesNameTheCause(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	member, stranger := c.Authorities()[1], newAddition(9).Successor
	squatter := stranger
	squatter.Address = member.Address
	for expected, proposal := range map[string]Proposal{
		"is not an authority":    {Action: ActionReplace, Key: stranger.Key, Successor: newAddition(8).Successor},
		"is or was an authority": {Action: ActionReplace, Key: c.Authorities()[0].Key, Successor: member},
		"does not have the keys": {Action: ActionMove, Key: member.Key, Successor: stranger},
		"not unique":             {Action: ActionAdd, Key: stranger.Key, Successor: squatter},
		"does not match":         {Action: ActionReplace, Key: member.Key},
	} {
		if err := c.CheckProposal(&proposal); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error=%v, expected %q", proposal, err, expected)
		}
	}
}

func TestInvitationOutlivesItsIssuerUnlessThatKeyIsBanned(t *testing.T) {
	t.Parallel()
	c := newGovernedChain(t)
	predecessor := c.Authorities()[0].Key
	c.enact(Proposal{Action: ActionReplace, Key: predecessor, Successor: newAddition(4).Successor})
	expectEqual(t, "outcome", c.submitClaim(attachInvitation(newClaim(20), 0, 1)), message.OutcomeGranted)
	expectEqual(t, "outcome with issuers of different sets", c.submitClaim(attachInvitation(newClaim(21), 0, 4)), message.OutcomeInvitationInvalid)

	c.enact(Proposal{Action: ActionBan, Key: predecessor})
	expectEqual(t, "outcome of a new key", c.submitClaim(attachInvitation(newClaim(22), 0, 1)), message.OutcomeInvitationInvalid)
	expectEqual(t, "outcome of an admitted key", c.submitClaim(attachInvitation(newProviderClaim(20), 0, 1)), message.OutcomeGranted)
}

func TestAuthorityVotesForCanonicalAssignmentsOnly(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	for _, proposal := range []Proposal{
		newAssignment("max_lea\u017fe_ms", "300000"), newAssignment("MAX_LEASE_MS", "300000"), newAssignment("puzzle_bits", `9,"max_lease_ms":300000`),
	} {
		expectEqual(t, proposal.String()+": isMalformed", errors.Is(c.CheckVote(&proposal), codec.ErrMalformed), true)
	}
}

func TestBallotOfStoppedAuthorityLapses(t *testing.T) {
	t.Parallel()
	c, ban := newGovernedChain(t), Proposal{Action: ActionBan, Key: newClaim(0).Key}
	var batch Batch
	c.signers[0].AddBallot(c.Ledger, &batch, []Proposal{ban}, c.now+10_000)
	c.commitBlock(batch, 0)
	c.approve([]int{1}, ban)
	expectEqual(t, "vote count", len(c.ListTallies()[0].Votes), 2)
	c.advanceTime(10_000)
	c.approve([]int{2}, ban)
	expectEqual(t, "isBanned", c.Policy().BannedKeys[ban.Key], false)
}

func TestSharedApprovalsApplyBehindAFullBallotOfOthers(t *testing.T) {
	t.Parallel()
	const ownCount, sharedCount = 400, 8
	c := newChain(t, nil)
	for range 40 {
		for voter := range 3 {
			var bans []Proposal
			for index := range ownCount + sharedCount {
				key := codec.ComputeDigest("shared", index)
				if index < ownCount {
					key = codec.ComputeDigest("own", voter, index)
				}
				bans = append(bans, Proposal{Action: ActionBan, Key: key})
			}
			c.approve([]int{voter}, bans...)
		}
	}
	expectEqual(t, "banned key count", len(c.Policy().BannedKeys), sharedCount)
}
