package simulation

import (
	"net/netip"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

// requestedWaiver collects the votes for one waiver. The coalition sees them all, whoever asked for them.
type requestedWaiver struct {
	checkpoint snapshot.Checkpoint
	collector  *certificate.Collector
}

// requestWaivers makes the liars of target request a waiver of any age, extension and scope in each slot in which they may.
func (c *coalition) requestWaivers(target *cohort) {
	slotDuration := c.genesis.Parameters.RoundInterval
	slot := (max(c.now, target.header.ActivatesAt)/slotDuration + 1) * slotDuration
	c.schedule(slot-c.now, func() {
		if seat := overdue.GetWaiverProposer(target.Cohort, slot/slotDuration); target.nodes[seat].isLiar {
			waiver := overdue.Waiver{Timestamp: slot, Age: drawElement[int64](c.random, 0, 5_000, 20_000, 46_750), IsForRenewals: c.random.IntN(2) == 0}
			waiver.Extension = slot / slotDuration % 3 * overdue.MaxWaiverExtension / 2
			var recipients []netip.AddrPort
			for _, member := range target.Members {
				recipients = append(recipients, member.Address)
			}
			body, liar := &message.SeatMessage{Waiver: new(waiver.BuildCheckpoint(target.id))}, target.nodes[seat]
			liar.sendEnvelope(recipients, message.SignEnvelope(target.header.Network, target.id, seat, liar.keys.Identity, body))
		}
		if c.directory.findActiveHeader().HasCohort(target.id) {
			c.requestWaivers(target)
		}
	})
}

// observeWaiverMessage reports whether body, which is leaving its author, concerns a waiver.
func (c *coalition) observeWaiverMessage(envelope *message.Envelope, body *message.SeatMessage) bool {
	switch target := c.directory.cohorts[envelope.Cohort]; {
	case body.Waiver != nil:
		digest := body.Waiver.ComputeDigest(target.header.Network)
		c.requestedWaivers[digest] = &requestedWaiver{*body.Waiver, certificate.NewCollector(target.Keys, digest[:])}
	case body.Vote != nil && c.requestedWaivers[body.Vote.Checkpoint] != nil:
		c.addWaiverVote(target, envelope.Sender, body.Vote)
	default:
		return body.Certificate != nil && body.Certificate.Checkpoint.Kind == snapshot.KindWaiver
	}
	return true
}

func (c *coalition) addWaiverVote(target *cohort, seat int, vote *message.Vote) {
	requested := c.requestedWaivers[vote.Checkpoint]
	requested.collector.Add(seat, vote.Signature)
	if requested.collector.Count() != target.Keys.QuorumSize()-len(target.lyingSeats) {
		return
	}
	for _, lyingSeat := range target.lyingSeats {
		requested.collector.Add(lyingSeat, target.nodes[lyingSeat].keys.Seat.Sign(vote.Checkpoint[:]))
	}
	signed := &snapshot.Certificate{Checkpoint: requested.checkpoint}
	signed.Multisignature, _ = requested.collector.Aggregate()
	c.waivers[target.id] = signed
	waiver, _ := overdue.ParseWaiver(&signed.Checkpoint, target.id)
	c.recordEvent("certified: waiver", "cohort=%s timestamp=%d age=%d isForRenewals=%t", target.id, waiver.Timestamp-startTime, waiver.Age, waiver.IsForRenewals)
	for slot := waiver.Timestamp; slot < waiver.GetExpiry(); slot += c.genesis.Parameters.RoundInterval {
		c.monitor.markDegradedSlot(slot)
	}
}
