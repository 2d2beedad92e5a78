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
	t.Parallel()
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
	t.Parallel()
	const hostCount, attackerCount = 100, 20
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortCount, p.HeaderLifetime = 1, 5*p.EpochDuration })
	c.startNetwork(hostCount)
	c.commitUnanimously(newDepartureBatch(attackerCount, hostCount-attackerCount))
	c.commitFor(c.Parameters().HeaderLifetime + c.Parameters().GetAbsenceTimeout().Milliseconds())
	isAttacker := func(address netip.Addr) bool { return address.Less(newClaim(attackerCount).Address) }
	knownissue.Report(t, "roster-capture", c.checkSeatShare(c.GetLatestHeader(), isAttacker))
}

// An overload silences honest hosts only. The roster stays above minRosterPercentage, so the ledger draws from it.
func TestKnownIssueShrunkenRosterYieldsAThirdOfTheSeats(t *testing.T) {
	t.Parallel()
	const hostCount, attackerCount = 100, 20
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortSize, p.CohortCount = hostCount, 1 })
	c.startNetwork(hostCount)
	c.commitUnanimously(newDepartureBatch(attackerCount, hostCount/2))
	isAttacker := func(address netip.Addr) bool { return address.Less(newClaim(attackerCount).Address) }
	knownissue.Report(t, "roster-capture", c.checkSeatShare(c.commitUntilNewCohorts(), isAttacker))
}

// Seven authorities tolerate two liars, but what two of the first four sign stays valid.
func TestKnownIssueTwoOfSevenAuthoritiesSignCredentials(t *testing.T) {
	t.Parallel()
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

// fillLedger adds members until the ledger refuses an uninvited key.
func (c *chain) fillLedger() {
	admitted, uninvited := &member{}, newClaim(0)
	for c.EvaluateClaim(&uninvited) != message.OutcomeDirectoryFull {
		for range 1024 {
			var key record.PublicKey
			binary.BigEndian.PutUint32(key[:], uint32(c.MemberCount()))
			c.state.Members[key] = admitted
		}
	}
}

func TestKnownIssueFullLedgerAdmitsNoUninvitedKey(t *testing.T) {
	t.Parallel()
	c := newSingleAuthorityChain(t, nil)
	c.fillLedger()
	var failure error
	if claim := newClaim(1); c.EvaluateClaim(&claim) == message.OutcomeDirectoryFull {
		failure = fmt.Errorf("%d keys keep one of another subnet out", c.MemberCount())
	}
	knownissue.Report(t, "full-ledger", failure)
}
