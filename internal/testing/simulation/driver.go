package simulation

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/protocol/cohort"
)

// seatDriver connects one state machine to its process.
type seatDriver struct {
	*process
	id   epoch.CohortID
	seat *cohort.Seat
	// tickAt is the time of the earliest scheduled tick, or 0 if there is none.
	tickAt    int64
	isRetired bool
}

// observeHeaders passes the seat its successor's header and the latest two, as package member does.
func (d *seatDriver) observeHeaders() {
	latest := d.disk.latestGeneration
	for generation := d.id.Generation + 1; generation <= latest; generation = max(generation+1, latest-1) {
		d.seat.ObserveHeader(d.getLocalTime(), d.FindHeader(generation))
	}
	d.scheduleTick(0)
}

// syncLog stores the durable state. A change of CertifiedAt alone causes no write.
func (d *seatDriver) syncLog() {
	state := d.seat.GetDurableState()
	if stored, hasLog := d.disk.logs[d.id]; hasLog &&
		stored.Records.Root() == state.Records.Root() && stored.Sealed == state.Sealed && slices.Equal(stored.Gaps, state.Gaps) {
		state.CertifiedAt = stored.CertifiedAt
	}
	d.disk.logs[d.id] = state
}

func (d *seatDriver) scheduleTick(delay int64) {
	tickAt := d.simulation.now + delay
	if d.tickAt != 0 && d.tickAt <= tickAt {
		return
	}
	d.tickAt = tickAt
	d.schedule(delay, func() {
		if d.tickAt == tickAt && !d.isRetired {
			d.tickAt = 0
			d.tickSeat()
		}
	})
}

func (d *seatDriver) tickSeat() {
	s, localTime := d.simulation, d.getLocalTime()
	deadline := d.seat.Tick(localTime)
	if deadline <= localTime {
		s.reportViolation("busy loop", "node=%d, cohort=%s: Tick returned a deadline %d ms in the past", d.index, d.id, localTime-deadline)
	}
	d.scheduleTick(deadline - localTime)
	for _, message := range d.seat.TakeMessages() {
		d.sendMessage(message)
	}
	if d.isRetired = d.seat.IsRetired(); d.isRetired {
		s.recordEvent("seat retired", "node=%d cohort=%s", d.index, d.id)
		d.seats = slices.DeleteFunc(d.seats, func(other *seatDriver) bool { return other == d })
		d.disk.retiredSeats = append(d.disk.retiredSeats, d.id)
		delete(d.disk.logs, d.id)
	}
}

func (d *seatDriver) sendMessage(message *cohort.Message) {
	s := d.simulation
	request, deadline := rpc.Seat.EncodeRequest(d.encoder, message.Request), s.now+message.Timeout
	if proposal := message.Request.Proposal; proposal != nil {
		s.recordEvent("proposal", "node=%d %v recipientCount=%d omitsInputs=%t",
			d.index, checkpointFormatter{&proposal.Checkpoint}, len(message.Recipients), proposal.OmitsInputs)
	}
	switch proposal, decision := message.Request.Proposal, message.Request.Decision; {
	case d.liar != nil:
	case proposal != nil && proposal.Checkpoint.Sealed:
		s.fireTactics(OnSeal, d.id)
	case proposal != nil:
		s.fireTactics(OnProposal, d.id)
	case decision != nil && s.members[d.id][decision.Proposer] == d.node:
		s.fireTactics(OnCertificate, d.id)
	}
	for recipientIndex, recipient := range message.Recipients {
		if message.Timeout == 0 {
			d.sendFrame(recipient, request, nil)
			continue
		}
		d.sendFrame(recipient, request, func(frame []byte) {
			if response, err := rpc.Seat.DecodeResponse(frame); err == nil && s.now <= deadline {
				d.execute(func() { d.deliverResponse(message, recipientIndex, response) })
			}
		})
	}
}

func (d *seatDriver) deliverResponse(outgoing *cohort.Message, recipientIndex int, response *message.SeatResponse) {
	if d.isRetired {
		return
	}
	if err := d.seat.HandleResponse(d.getLocalTime(), outgoing, recipientIndex, response); err != nil {
		sender := d.simulation.findNode(outgoing.Recipients[recipientIndex])
		d.simulation.recordEvent("response rejected", "node=%d cohort=%s from=%d: %v", d.index, d.id, sender.index, err)
		if sender.liar == nil && d.liar == nil {
			d.simulation.reportViolation("honest response rejected", "node=%d, cohort=%s, sender=%d: %v", d.index, d.id, sender.index, err)
		}
	}
	d.scheduleTick(0)
}
