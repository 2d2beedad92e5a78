package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/knownissue"
)

// checkSeatShare fails if the peers that isAttacker selects hold more seats of header's first cohort than it tolerates.
func (c *chain) checkSeatShare(header *epoch.Header, isAttacker func(netip.Addr) bool) error {
	members := c.getCohort(header, 0).Members
	seats := slices.DeleteFunc(slices.Clone(members), func(m epoch.Member) bool { return !isAttacker(m.Address.Addr()) })
	if limit := certificate.ComputeFaultLimit(len(members)); len(seats) > limit {
		return fmt.Errorf("the attacker has %d of %d seats, limit is %d", len(seats), len(members), limit)
	}
	return nil
}

func TestKnownIssueOneIPv6SiteCountsAsManyHosts(t *testing.T) {
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortSize, p.CohortCount = 160, 1 })
	site, batch := netip.MustParsePrefix("2001:db8:ffff::/48"), Batch{}
	for index := range 2 * keysPerSubnet {
		claim := newClaim(index)
		claim.Address = netip.MustParseAddr(fmt.Sprintf("2001:db8:%x::1", index))
		if index < keysPerSubnet {
			claim.Address = netip.MustParseAddr(fmt.Sprintf("2001:db8:ffff:%x::1", index))
		}
		addPeer(&batch, claim, deriveSeatKey(claim.Key).PublicKey())
	}
	c.commitUnanimously(batch)
	knownissue.Report(t, "roster-capture", c.checkSeatShare(c.commitUntilHeader(), site.Contains))
}

func TestKnownIssueLongPartitionOfTheAuthoritiesYieldsTheRoster(t *testing.T) {
	const hostCount, attackerCount = 100, 20
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortCount, p.HeaderLifetime = 1, 5*p.EpochDuration })
	c.startNetwork(hostCount)
	c.commitUnanimously(newDepartureBatch(attackerCount, hostCount-attackerCount))
	c.commitFor(c.Parameters().HeaderLifetime + c.Parameters().GetAbsenceTimeout().Milliseconds())
	isAttacker := func(address netip.Addr) bool { return address.Less(newClaim(attackerCount).Address) }
	knownissue.Report(t, "roster-capture", c.checkSeatShare(c.GetLatestHeader(), isAttacker))
}

// Seven authorities tolerate two liars, but what two of the first four sign stays valid.
func TestKnownIssueTwoOfSevenAuthoritiesSignCredentials(t *testing.T) {
	c := newChain(t, nil)
	c.startNetwork(4)
	for number := testAuthorityCount; number < 7; number++ {
		c.enact(newAddition(number))
	}
	var failure error
	if size := c.commitUntilNewCohorts().TicketQuorumSize; size < c.Authorities().WeakQuorumSize() {
		failure = fmt.Errorf("a ticket needs %d signatures, expected %d", size, c.Authorities().WeakQuorumSize())
	}
	if claim := attachInvitation(newClaim(20), 0, 1); c.EvaluateClaim(&claim) != message.OutcomeInvitationInvalid {
		failure = errors.Join(failure, errors.New("an invitation with 2 signatures admits a new key"))
	}
	knownissue.Report(t, "old-credentials", failure)
}

func TestKnownIssueFullLedgerAdmitsNoKey(t *testing.T) {
	c, claim, admitted := newSingleAuthorityChain(t, nil), attachInvitation(newClaim(0), 0), &member{}
	for index := range uint32(MaxMemberCount) {
		var key record.PublicKey
		binary.BigEndian.PutUint32(key[:], index)
		c.state.Members[key] = admitted
	}
	var failure error
	if c.EvaluateClaim(&claim) == message.OutcomeDirectoryFull {
		failure = fmt.Errorf("%d uninvited keys keep an invited one out", c.MemberCount())
	}
	knownissue.Report(t, "full-ledger", failure)
}

func TestKnownIssueRestoreOfAllAuthoritiesUndoesBans(t *testing.T) {
	c, claim := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.HeaderLifetime = 10 * p.EpochDuration }), newProviderClaim(20)
	c.startNetwork(4)
	c.commitClaims([]Claim{claim})
	backup := c.Encode()
	c.enact(Proposal{Action: ActionBan, Key: claim.Key})
	expectEqual(t, "IsBanned before the restore", c.commitUntilNewCohorts().IsBanned(claim.Key), true)
	lost := c.Headers()[len(c.Headers())-1]
	restored, err := Decode(c.genesis, backup)
	requireSuccess(t, err)
	c.Ledger, c.executeBlock = restored, restored.ExecuteBlock
	c.reportHeader(lost)
	var failure error
	if header := c.commitUntilHeader(); !header.IsBanned(claim.Key) {
		failure = fmt.Errorf("generation=%d lacks the ban of generation=%d", header.Generation, lost.Header.Generation)
	}
	knownissue.Report(t, "N6", failure)
}
