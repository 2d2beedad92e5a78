package ledger

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/knownissue"
)

// Cohorts that ban a key drop its withdrawals, so a full list must keep it until the withdrawn records have expired.
func TestFullBanListKeepsRecentKeyAndAdmitsBanByID(t *testing.T) {
	t.Parallel()
	c, first, leaked := newGovernedChain(t), newProviderClaim(0), newProviderClaim(1)
	c.submitClaim(first)
	c.submitClaim(leaked)
	c.enact(Proposal{Action: ActionBan, Subnet: netip.PrefixFrom(first.Address, first.Address.BitLen())})
	expectEqual(t, "IsBanned", c.commitUntilNewCohorts().IsBanned(first.Key), true)

	for index := range epoch.MaxBannedKeyCount {
		c.state.Governance.Exclusions[record.PublicKey{byte(index), byte(index >> 8), 0xff}] = exclusion{Address: first.Address, ExpiresAt: math.MaxInt64 / 2}
	}
	c.startEpochEarly()
	expectEqual(t, "IsBanned after the overflow", c.commitUntilNewCohorts().IsBanned(first.Key), true)

	c.enact(Proposal{Action: ActionBan, Key: leaked.Key})
	header := c.commitUntilNewCohorts()
	expectEqual(t, "IsBanned after a ban by ID", header.IsBanned(first.Key), true)
	expectEqual(t, "IsBanned of the leaked key", header.IsBanned(leaked.Key), true)
}

// commitUntilBanned expects a header that bans key and recreates every cohort within maxDelay.
func (c *chain) commitUntilBanned(key record.PublicKey, maxDelay int64) {
	c.t.Helper()
	for deadline := c.now + maxDelay; c.now < deadline; c.commitBlock(Batch{}) {
		if header := c.GetLatestHeader(); header.IsBanned(key) && len(listCreatedCohorts(header)) == len(header.Cohorts) {
			return
		}
	}
	c.t.Errorf("no header bans key=%s in all cohorts within %d ms", key, maxDelay)
}

// After an unban, the ticket from before the ban is valid again, although the ledger no longer has its slot.
func TestSecondBanVoidsTicketFromBeforeTheFirst(t *testing.T) {
	t.Parallel()
	claim := newProviderClaim(0)
	for _, subject := range []string{claim.Key.String(), claim.Address.String()} {
		for _, isReadmitted := range []bool{false, true} {
			c := newGovernedChain(t)
			c.submitClaim(claim)
			ban, err := ParseBan(ActionBan, subject)
			requireSuccess(t, err)
			c.enact(ban)
			c.commitUntilNewCohorts()
			c.advanceTime(c.Parameters().MaxLease + 60_000)
			c.enact(Proposal{Action: ActionUnban, Key: ban.Key, Subnet: ban.Subnet})
			expectEqual(t, "IsBanned after the unban", c.commitUntilNewCohorts().IsBanned(claim.Key), false)
			if isReadmitted {
				expectEqual(t, "outcome", c.submitClaim(newClaim(0)), message.OutcomeGranted)
			}
			c.enact(ban)
			c.commitUntilBanned(claim.Key, 2*minGenerationDuration)
		}
	}
}

func TestMoveIntoBannedSubnetVoidsTicketsAtALimitedRate(t *testing.T) {
	t.Parallel()
	c, bannedAddress := newGovernedChain(t), newClaim(50).Address
	claims := []Claim{newProviderClaim(0), newProviderClaim(1), newProviderClaim(20)}
	c.commitClaims(slices.Clone(claims[:2]))
	c.enact(Proposal{Action: ActionBan, Subnet: rules.GetSubnet(bannedAddress)})
	for index := range claims {
		claims[index].Address = bannedAddress
	}
	expectEqual(t, "NeedsVotes of a key without a ticket or an admission", c.NeedsVotes(&claims[2]), false)
	c.commitBlock(Batch{Claims: claims}, 0)
	expectEqual(t, "ExclusionCount after one vote", c.ExclusionCount(), 0)

	c.submitClaim(claims[0])
	c.commitUntilBanned(claims[0].Key, 2*minGenerationDuration)
	generation := c.GetLatestHeader().Generation
	c.submitClaim(claims[1])
	c.commitFor(deferredBanInterval / 2)
	expectEqual(t, "Generation soon after a second move", c.GetLatestHeader().Generation, generation)
	c.commitUntilBanned(claims[1].Key, deferredBanInterval)
	expectEqual(t, "RosterSize", c.RosterSize(), 6)
	expectEqual(t, "units of the topic", c.demand.topics[*claims[0].Topic], 0)
}

// The chain that follows version 1 starts without members, although their tickets stay valid.
func TestBanAfterVersion1VoidsUnknownTickets(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.MinProtocolVersion, testAuthorityCount, func(p *epoch.Parameters) { p.CohortCount = 1 })
	c.restartWithHistories(slices.Repeat([]*History{c.buildVersion1History(9, false)}, testAuthorityCount))
	early, absent, returning, late := newClaim(20), newClaim(21), newClaim(22), newClaim(23)
	c.enact(Proposal{Action: ActionBan, Key: early.Key})
	c.enact(newVersionProposal(ActionSet, epoch.Version3))
	expectEqual(t, "IsBanned after a ban before version 3", c.startNetwork(10).IsBanned(early.Key), true)
	c.enact(Proposal{Action: ActionBan, Key: absent.Key})
	c.commitUntilBanned(absent.Key, 2*minGenerationDuration)
	c.enact(Proposal{Action: ActionBan, Subnet: rules.GetSubnet(returning.Address)})
	c.submitClaim(returning)
	c.commitUntilBanned(returning.Key, 2*minGenerationDuration)

	c.advanceTime(c.Parameters().TicketLifetime + c.Parameters().MaxLease)
	c.enact(Proposal{Action: ActionBan, Key: late.Key})
	expectEqual(t, "ExclusionCount after those tickets have expired", c.ExclusionCount(), 0)
}

func TestBanVoidsTheLastRecordOfAnExpiredAdmission(t *testing.T) {
	t.Parallel()
	c, claim := newGovernedChain(t), newProviderClaim(20)
	c.submitClaim(claim)
	c.advanceTime(c.Parameters().TicketLifetime)
	expectEqual(t, "admission", c.GetAdmission(claim.Key), Admission{})
	c.enact(Proposal{Action: ActionBan, Key: claim.Key})
	c.commitUntilBanned(claim.Key, 2*minGenerationDuration)
}

func TestConsecutiveBansKeepAtMostTwoHeadersPending(t *testing.T) {
	t.Parallel()
	for _, version := range []int{epoch.MinProtocolVersion, epoch.Version3} {
		c := newChainOfVersion(t, version, 1, func(p *epoch.Parameters) { p.EpochDuration = 600_000 })
		first, claims := c.startNetwork(8), newTicketClaims(0, 20, getTestTopic(), 1)
		c.commitClaims(slices.Clone(claims))
		var bans []Proposal
		for step := range 4*len(claims) + 40 {
			if step%4 == 0 && len(bans) < len(claims) {
				bans = append(bans, Proposal{Action: ActionBan, Key: claims[len(bans)].Key})
			}
			c.approve([]int{0}, slices.DeleteFunc(slices.Clone(bans), func(ban Proposal) bool { return c.CheckVote(&ban) != nil })...)
			if count := len(c.listUpcomingHeaders()) - 1; count > 2 {
				t.Fatalf("version=%d: %d headers are pending, expected at most 2", version, count)
			}
		}
		expectEqual(t, "banned key count", len(c.GetLatestHeader().BannedKeys), len(claims))
		if version == epoch.Version3 {
			expectEqual(t, "seats were drawn meanwhile", c.GetLatestHeader().Epoch >= first.Epoch+3, true)
		}
	}
}

func TestBanOfTheWholeRosterPostponesTheDraw(t *testing.T) {
	t.Parallel()
	for _, version := range []int{epoch.MinProtocolVersion, epoch.Version3} {
		c := newChainOfVersion(t, version, 1, func(p *epoch.Parameters) { p.EpochDuration = 600_000 })
		c.commitUnanimously(newJoinBatch(0, 8))
		c.commitUntilHeader()
		c.commitClaims([]Claim{newProviderClaim(0)})
		c.commitFor(minGenerationDuration)
		c.enact(Proposal{Action: ActionBan, Subnet: netip.MustParsePrefix("1.0.0.0/16")})
		c.commitUntilBanned(newClaim(0).Key, minGenerationDuration)
		if version == epoch.Version3 {
			c.commitUnanimously(newJoinBatch(256, 1))
			c.commitFor(2 * minGenerationDuration)
			expectEqual(t, "Epoch with one host", c.GetLatestHeader().Epoch, 1)
		}
		c.commitUnanimously(newJoinBatch(256, 4))
		expectEqual(t, "RosterSize", c.commitUntilNewCohorts().RosterSize, 4)
	}
}

func TestSubnetBanSparesKeysWithoutAnAddress(t *testing.T) {
	t.Parallel()
	c, claim := newGovernedChain(t), attachInvitation(newTicketClaim(0, getTestTopic(), 1), 0, 1)
	ban := Proposal{Action: ActionBan, Subnet: netip.MustParsePrefix("0.0.0.0/8")}
	claim.Address = netip.IPv4Unspecified()
	c.submitClaim(claim)
	c.enact(ban)
	expectEqual(t, "outcome", c.EvaluateClaim(&claim), message.OutcomeGranted)
	expectEqual(t, "isNotReady in version 2", errors.Is(newVersion2Chain(t).CheckVote(&ban), ErrNotReady), true)
}

func TestKnownIssueFullBanListOmitsProviders(t *testing.T) {
	t.Parallel()
	const keyCount = epoch.MaxBannedKeyCount + keysPerSubnet
	c := newDefaultNetwork(t)
	claims := newInterleavedClaims(0, keyCount/keysPerSubnet, keyCount, getTestTopic(), 1)
	expectEqual(t, "granted claims", c.commitUntilDecided(claims), keyCount)
	c.enact(Proposal{Action: ActionBan, Subnet: netip.MustParsePrefix("198.18.0.0/16")})
	header := c.commitUntilNewCohorts()
	var failure error
	if omitted := slices.DeleteFunc(claims, func(claim Claim) bool { return header.IsBanned(claim.Key) }); len(omitted) > 0 {
		failure = fmt.Errorf("%d of %d banned providers keep valid tickets", len(omitted), keyCount)
	}
	knownissue.Report(t, "ban-list-limit", failure)
}

// An exclusion that expires starts no epoch, so the cohorts' headers list the key for longer.
func TestKeyIsNotAdmittedWhileCohortsBanIt(t *testing.T) {
	t.Parallel()
	c, claim := newGovernedChain(t), newProviderClaim(20)
	c.submitClaim(claim)
	c.enact(Proposal{Action: ActionBan, Subnet: rules.GetSubnet(claim.Address)})
	c.commitUntilBanned(claim.Key, 2*minGenerationDuration)
	e := c.state.Governance.Exclusions[claim.Key]
	e.ExpiresAt = c.now
	c.state.Governance.Exclusions[claim.Key] = e
	c.commitFor(minGenerationDuration)

	claim.Address = newClaim(50).Address
	expectEqual(t, "outcome at another address", c.submitClaim(claim), message.OutcomeBanned)
	expectEqual(t, "ExclusionCount", c.ExclusionCount(), 0)
	c.startEpochEarly()
	expectEqual(t, "IsBanned in the next epoch", c.commitUntilNewCohorts().IsBanned(claim.Key), false)
	expectEqual(t, "outcome in the next epoch", c.submitClaim(claim), message.OutcomeGranted)
}

// The cohorts ban the keys until the next draw, which needs those keys on the roster.
func TestWholeRosterReturnsAfterAnUnban(t *testing.T) {
	t.Parallel()
	const hostCount = 4
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.EpochDuration = 600_000 })
	c.startNetwork(hostCount)
	var ticketClaims []Claim
	for index := range hostCount {
		ticketClaims = append(ticketClaims, newProviderClaim(index))
	}
	c.commitClaims(slices.Clone(ticketClaims))
	claim, subnet := ticketClaims[0], netip.MustParsePrefix("1.0.0.0/16")
	c.enact(Proposal{Action: ActionBan, Subnet: subnet})
	c.commitUntilBanned(claim.Key, 2*minGenerationDuration)
	c.enact(Proposal{Action: ActionUnban, Subnet: subnet})
	c.advanceTime(c.Parameters().MaxLease + 3*minGenerationDuration)
	expectEqual(t, "ExclusionCount", c.ExclusionCount(), 0)

	claimWithoutSeat := newClaim(0)
	expectEqual(t, "outcome without a seat", c.EvaluateClaim(&claimWithoutSeat), message.OutcomeBanned)
	c.commitUnanimously(newJoinBatch(0, hostCount))
	expectEqual(t, "RosterSize", c.RosterSize(), hostCount)
	expectEqual(t, "outcome of a ticket claim before the draw", c.EvaluateClaim(&claim), message.OutcomeBanned)
	expectEqual(t, "IsBanned after the draw", c.commitUntilNewCohorts().IsBanned(claim.Key), false)
	c.commitUnanimously(Batch{Claims: []Claim{claim}})
	expectEqual(t, "outcome of a ticket claim after the draw", c.EvaluateClaim(&claim), message.OutcomeGranted)
}
