package seat_test

import (
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/long"
)

// Each long record is stored under its earlier ticket, and renewed just before its lapse with the later one.
func TestRenewalsWithLaterTicketsDoNotForceIncompleteFlag(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const seatCount, targetCount, shortLease, providerCount = 19, 7, 30_000, 1_024
	c, nodes := newRunningCluster(t, seatCount)
	var providers []*provider
	issuedAt := c.now
	for index := range providerCount {
		p := c.newProvider(index)
		p.content.Payload = make([]byte, 200)
		for tagIndex := range 16 {
			p.content.Tags = append(p.content.Tags, strings.Repeat(string(rune('a'+tagIndex)), 64))
		}
		nodes[index%epoch.CoordinatorCount].submitEntry(p.signEntry(issuedAt, shortLease), false)
		providers = append(providers, p)
	}
	nodes[0].waitForTopic(18_000, providerCount, true)
	c.runUntil(max(c.now, issuedAt+16_500))
	for _, p := range providers {
		ticket := epoch.Ticket{ExpiresAt: startTime + 11*headerLifetime, UnitCount: 30}
		ticket.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(0, c.Key, ticket.ComputeDigest(c.Network, record.GetPublicKey(p.key), testTopic))}
		p.ticket = codec.Encode(&ticket)
		entry := p.signEntry(c.now, shortLease)
		for _, member := range nodes[seatCount-targetCount:] {
			member.submitEntry(entry, true)
		}
	}
	incompleteDuration := 0
	for range 120 {
		c.runFor(250)
		if _, isComplete := nodes[0].readTopic(); !isComplete {
			incompleteDuration += 250
		}
	}
	if incompleteDuration > 0 {
		t.Errorf("incompleteDuration=%d ms, expected 0", incompleteDuration)
	}
}
