package simulation

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/adversary/attack"
	"example.com/cohortnet/internal/testing/fixture"
)

// attackerKeyCount admitted keys belong to the coalition.
const attackerKeyCount = 4

// coalition acts for all liars. It sees every message when it is sent, and reads the memory of every seat.
type coalition struct {
	*simulation
	attackers map[epoch.CohortID]*attack.Attacker
	keys      []admittedKey
	// observedWrites holds the writes of honest providers, which the coalition replays.
	observedWrites []snapshot.Registration
}

type admittedKey struct {
	key     ed25519.PrivateKey
	ticket  []byte
	history *writeHistory
}

func newCoalition(s *simulation) *coalition {
	c := &coalition{simulation: s, attackers: map[epoch.CohortID]*attack.Attacker{}}
	for index := range attackerKeyCount {
		key, topic := fixture.DeriveKey("attacker", index), s.topics[index%len(s.topics)]
		history := s.monitor.addHistory(fmt.Sprint("attacker=", index), key, topic)
		s.directory.requestTicket(key, topic, epoch.CountUnits(record.MaxLength, s.genesis.Parameters.MinLease), func(ticket *epoch.Ticket) {
			c.keys = append(c.keys, admittedKey{key, codec.Encode(ticket), history})
		})
	}
	return c
}

func (c *coalition) addCohort(target *cohort) {
	keys := map[int]attack.Keys{}
	for _, seat := range target.lyingSeats {
		keys[seat] = target.nodes[seat].keys
	}
	attacker := attack.New(attack.Config{
		Environment: &attackEnvironment{c, target},
		Header:      target.header,
		Previous:    c.directory.findHeader(target.header.Generation - 1),
		Cohort:      target.Cohort,
		LyingSeats:  target.lyingSeats,
		Keys:        keys,
		Random:      c.random,
	})
	attacker.Tactics = c.plan.Strategy.Tactics
	c.attackers[target.id] = attacker
}

func (c *coalition) observeWrite(write snapshot.Registration) {
	if count := len(c.observedWrites); count == 0 || !bytes.Equal(c.observedWrites[count-1].Record, write.Record) {
		c.observedWrites = append(c.observedWrites, write)
	}
}

func (c *coalition) observeHostRequest(request *message.HostRequest) {
	switch {
	case request.Report != nil:
		c.attackers[request.Report.Recipient].ObserveHostRequest(request)
	case request.Manifest != nil:
		c.attackers[request.Manifest.Cohort].ObserveHostRequest(request)
	}
}

// observeEnvelope passes an honest seat's message to the tactics, and answers it for the lying recipients.
func (c *coalition) observeEnvelope(envelope *message.Envelope, body *message.SeatMessage, recipients []netip.AddrPort) {
	target, attacker := c.directory.cohorts[envelope.Cohort], c.attackers[envelope.Cohort]
	if len(target.lyingSeats) == 0 {
		return
	}
	attacker.ObserveEnvelope(envelope, body)
	if body.Request == nil && body.LaneQuery == nil {
		return
	}
	responders := target.lyingSeats
	if body.Request == nil || len(body.Request.Relays) == 0 {
		responders = slices.DeleteFunc(slices.Clone(responders), func(seat int) bool { return !slices.Contains(recipients, target.Members[seat].Address) })
	}
	if len(responders) > 0 {
		attacker.Respond(c.plan.Strategy.Responses, responders, envelope.Sender, body)
	}
}

func (c *coalition) serveHostRequest(liar *node, request *message.HostRequest, reply func(*message.HostResponse)) {
	if request.Witness != nil && c.plan.Strategy.SignsAsWitness {
		digest := request.Witness.ComputeDigest(c.genesis.NetworkID())
		reply(&message.HostResponse{Signature: new(liar.keys.Seat.Sign(digest[:]))})
	}
}

func (c *coalition) serveFetch(request *message.FetchRequest, reply func(*message.FetchResponse)) {
	if request.Lanes != nil && c.plan.Strategy.ServesBatches {
		reply(c.attackers[request.Cohort].ServeBatches(request.Lanes))
	}
}

// drawEntry returns a new record or withdrawal of a coalition key, or any write of an honest provider.
func (c *coalition) drawEntry(issuedAt int64) snapshot.Entry {
	if len(c.observedWrites) > 0 && c.random.IntN(4) == 0 {
		return must(drawElement(c.random, c.observedWrites...).Parse())
	}
	admitted, lease := drawElement(c.random, c.keys...), drawElement(c.random, c.genesis.Parameters.MinLease, c.genesis.Parameters.MinLease, c.plan.MaxLease, 0)
	content := record.Content{Network: c.genesis.NetworkID(), Topic: admitted.history.topic, IssuedAt: issuedAt, ExpiresAt: issuedAt + lease}
	if lease > 0 {
		content.Payload = make([]byte, drawElement(c.random, 0, record.MaxPayloadLength))
	}
	signed := must(record.Sign(admitted.key, content))
	c.monitor.observeIssue(admitted.history, signed)
	return must(snapshot.Registration{Record: signed.Bytes(), Ticket: admitted.ticket}.Parse())
}
