package ledger

import (
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

func TestOneAuthorityCanNeitherAddNorRemovePeers(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	batch := newJoinBatch(0, 1)
	c.commitBlock(batch, 0)
	c.commitBlock(batch, 0)
	expectEqual(t, "MemberCount after one authority's claims", c.MemberCount(), 0)

	c.commitBlock(Batch{Claims: batch.Claims}, 1)
	c.commitBlock(batch, 0)
	expectEqual(t, "MemberCount after f+1 claims", c.MemberCount(), 1)
	expectEqual(t, "RosterSize after one presence vote", c.RosterSize(), 0)

	c.commitBlock(batch, 1, 2)
	c.commitBlock(newDepartureBatch(0, 1), 0)
	expectEqual(t, "RosterSize after one withdrawal", c.RosterSize(), 1)

	batch.Presence[0].Address = netip.AddrPortFrom(batch.Claims[0].Address, testPort+1)
	c.commitBlock(batch, 0)
	expectEqual(t, "port after one false vote", c.buildRoster()[0].Address.Port(), testPort)
}

func TestAddressChangeRequiresNewPresenceVotes(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	batch := newJoinBatch(0, 1)
	c.commitUnanimously(batch)
	batch.Claims[0].Address = newClaim(1).Address
	c.commitUnanimously(batch)
	expectEqual(t, "RosterSize", c.RosterSize(), 0)
}

func TestCapsLimitKeysPerAddressAndSubnet(t *testing.T) {
	t.Parallel()
	c := newChain(t, func(p *epoch.Parameters) { p.MaxKeysPerAddress, p.MaxKeysPerSubnet = 1, 2 })
	for _, step := range []struct {
		peerIndex int
		address   string
		expected  message.Outcome
	}{
		{0, "192.0.2.1", message.OutcomeGranted},
		{1, "192.0.2.1", message.OutcomeAddressLimit},
		{1, "192.0.2.2", message.OutcomeGranted},
		{2, "192.0.2.3", message.OutcomeSubnetLimit},
		{1, "192.0.2.4", message.OutcomeGranted},    // a move within a full subnet
		{0, "198.51.100.1", message.OutcomeGranted}, // frees 192.0.2.1
		{2, "192.0.2.1", message.OutcomeGranted},
		{3, "2001:db8:0:1::1", message.OutcomeGranted},
		{4, "2001:db8:0:1::2", message.OutcomeAddressLimit},
		{4, "2001:db8:0:2::1", message.OutcomeGranted},
		{5, "2001:db8:0:3::1", message.OutcomeSubnetLimit},
	} {
		claim := Claim{Key: newClaim(step.peerIndex).Key, Address: netip.MustParseAddr(step.address)}
		expectEqual(t, "outcome at "+step.address, c.submitClaim(claim), step.expected)
	}
	c.commitBlock(Batch{Claims: []Claim{newClaim(6)}}, 0)
	c.advanceTime(c.genesis.Parameters.TicketLifetime)
	expectEqual(t, "entry count after expiry", c.MemberCount()+len(c.keyCounts)+len(c.state.Voters[0].Claims), 0)
}

func TestInvitationReplacesAddressCaps(t *testing.T) {
	t.Parallel()
	c := newChain(t, func(p *epoch.Parameters) { p.RequireInvitation, p.MaxKeysPerAddress = true, 1 })
	issuers := c.genesis.GetAuthorityKeys()[:2]
	submit := func(peerIndex int, invitation *rules.Invitation) message.Outcome {
		return c.submitClaim(Claim{Key: newClaim(peerIndex).Key, Address: newClaim(0).Address, Invitation: invitation, Issuers: issuers})
	}
	invitation := rules.Invitation{Key: record.PublicKey{1}, MaxKeyCount: 2, ExpiresAt: c.now + 60_000}
	unilateral := newClaim(0)
	unilateral.Invitation, unilateral.Issuers = &invitation, []record.PublicKey{issuers[0], issuers[0], {2}}
	expectEqual(t, "outcome without an invitation", submit(0, nil), message.OutcomeInvitationInvalid)
	expectEqual(t, "outcome with one authority as issuer", c.submitClaim(unilateral), message.OutcomeInvitationInvalid)
	expectEqual(t, "outcome of key 0", submit(0, &invitation), message.OutcomeGranted)
	expectEqual(t, "outcome of key 1", submit(1, &invitation), message.OutcomeGranted)
	expectEqual(t, "outcome of key 2", submit(2, &invitation), message.OutcomeInvitationLimit)
	c.advanceTime(c.genesis.Parameters.TicketLifetime / 2)
	expectEqual(t, "outcome of a renewal after expiry", submit(0, &invitation), message.OutcomeInvitationInvalid)
}

func TestTopicSlotIsReusedOnlyAfterItsTicketExpires(t *testing.T) {
	t.Parallel()
	c := newChain(t, func(p *epoch.Parameters) { p.TopicSlotCount = 2 })
	claim, lifetime := newClaim(0), c.genesis.Parameters.TicketLifetime
	submit := func(topic byte) message.Outcome {
		claim = newTicketClaim(0, record.TopicID{topic}, 1)
		return c.submitClaim(claim)
	}
	expectEqual(t, "outcome of topic 0", submit(0), message.OutcomeGranted)
	expectEqual(t, "outcome of topic 1", submit(1), message.OutcomeGranted)
	c.advanceTime(lifetime / 2)
	expectEqual(t, "outcome of topic 2", submit(2), message.OutcomeTopicLimit)
	expectEqual(t, "outcome of a renewal", submit(0), message.OutcomeGranted)
	expectEqual(t, "renewed ExpiresAt", c.GetTicket(&claim).ExpiresAt, c.now+lifetime)
	c.advanceTime(lifetime / 2)
	expectEqual(t, "outcome of topic 2 after expiry", submit(2), message.OutcomeGranted)
	expectEqual(t, "Slot", c.GetTicket(&claim).Slot, 1)
}

func TestUnsecondedClaimsDoNotBlockAdmission(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	for _, v := range c.state.Voters {
		for i := range rules.MaxOpenVoteCount {
			v.Claims[merkle.Hash{byte(i), byte(i >> 8), byte(i >> 16)}] = c.now + rules.VoteLifetime
		}
	}
	expectEqual(t, "outcome", c.submitClaim(newClaim(0)), message.OutcomeGranted)
}

func TestUninvitedKeysLeaveRoomForInvitedOnes(t *testing.T) {
	t.Parallel()
	c, claim := newSingleAuthorityChain(t, nil), attachInvitation(newClaim(1), 0)
	c.fillLedger()
	expectEqual(t, "outcome", c.EvaluateClaim(&claim), message.OutcomePending)
}
