package seat_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/seat"
	"example.com/cohortnet/internal/testing/fixture"
)

var (
	testTopic    = record.TopicID{1}
	errNoReceipt = errors.New("no receipt")
)

// provider signs records of a typical length under one ticket.
type provider struct {
	key     ed25519.PrivateKey
	content record.Content
	ticket  []byte
}

func (c *cluster) newProvider(index int) *provider {
	key := fixture.DeriveKey("provider", index)
	ticket := epoch.Ticket{ExpiresAt: startTime + 10*headerLifetime, UnitCount: 30}
	ticket.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(0, c.Key, ticket.ComputeDigest(c.Network, record.GetPublicKey(key), testTopic))}
	content := record.Content{Network: c.Network, Topic: testTopic, Addresses: []string{"/ip4/192.0.2.100/tcp/4001", "/ip4/192.0.2.100/udp/4001/quic-v1"}}
	return &provider{key, content, codec.Encode(&ticket)}
}

// signEntry returns a withdrawal if leaseDuration is 0.
func (p *provider) signEntry(issuedAt, leaseDuration int64) snapshot.Entry {
	p.content.IssuedAt = issuedAt
	p.content.ExpiresAt = issuedAt + leaseDuration
	signed, err := record.Sign(p.key, p.content)
	if err != nil {
		panic(err)
	}
	return snapshot.Entry{Record: signed, Ticket: p.ticket, Grant: snapshot.ReadGrant(p.ticket)}
}

func (c *cluster) newEntry(providerIndex int) snapshot.Entry {
	return c.newProvider(providerIndex).signEntry(c.now, lease)
}

func (n *node) submitEntry(entry snapshot.Entry, isEscalated bool) {
	n.apply(func(s *seat.Seat) {
		if err := s.Submit(n.getLocalTime(), entry.Registration(), isEscalated); err != nil {
			n.Fatal(err)
		}
	})
}

func (n *node) verifyReceipt(entry snapshot.Entry) error {
	receipt := n.seat.View().FindReceipt(entry)
	if receipt == nil {
		return errNoReceipt
	}
	_, err := decodeValue[snapshot.Receipt](n, codec.Encode(receipt)).Verify(n.config.Header, n.config.Cohort)
	return err
}

// saveEntry submits entry and returns the time until its receipt.
func (n *node) saveEntry(entry snapshot.Entry, timeout int64) int64 {
	n.Helper()
	n.submitEntry(entry, false)
	return n.waitUntil(timeout, "a receipt", func() bool { return n.verifyReceipt(entry) == nil })
}

// readShard returns what a seeker learns of shard from n. count is -1 without a snapshot.
func (n *node) readShard(shard epoch.ShardID) (count int, isComplete bool) {
	proof := n.seat.View().GetIndexProof(shard, n.now)
	if proof == nil {
		return -1, false
	}
	if err := decodeValue[snapshot.IndexProof](n, codec.Encode(proof)).Verify(n.config.Header, n.config.Cohort, shard); err != nil {
		n.Fatal(err)
	}
	return int(proof.Summary.Count), snapshot.RateEntries(proof.ListEntries(), n.now).UsableFraction > 0
}

func (n *node) readTopic() (count int, isComplete bool) {
	return n.readShard(epoch.GetRootShard(testTopic))
}

func (n *node) servesTopic(expectedCount int, expectedComplete bool) bool {
	count, isComplete := n.readTopic()
	return count == expectedCount && isComplete == expectedComplete
}

func (n *node) waitForTopic(timeout int64, expectedCount int, expectedComplete bool) int64 {
	n.Helper()
	description := fmt.Sprintf("count=%d, isComplete=%t at seat=%d", expectedCount, expectedComplete, n.config.SeatIndex)
	return n.waitUntil(timeout, description, func() bool { return n.servesTopic(expectedCount, expectedComplete) })
}

// registerProviders saves one record for each of count providers, through all coordinators.
func (c *cluster) registerProviders(nodes []*node, count int, payloadLength int) (providers []*provider) {
	c.Helper()
	for index := range count {
		p := c.newProvider(index)
		p.content.Payload = make([]byte, payloadLength)
		nodes[index%min(len(nodes), epoch.CoordinatorCount)].submitEntry(p.signEntry(c.now, lease), false)
		providers = append(providers, p)
	}
	nodes[0].waitForTopic(10_000+20*int64(count), count, true)
	return providers
}
