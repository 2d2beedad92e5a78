package simulation

import (
	"errors"
	"net/netip"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/host"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// shedRate is the probability that an overloaded node discards a write.
const shedRate = 0.95

// sendEnvelope shows envelope to the monitor and the coalition, and transmits it.
func (n *node) sendEnvelope(recipients []netip.AddrPort, envelope *message.Envelope) {
	s := n.simulation
	author := s.directory.cohorts[envelope.Cohort].nodes[envelope.Sender]
	p := packet{kind: "relayed", length: len(envelope.Body)}
	body := new(message.SeatMessage)
	requireSuccess(codec.Decode(envelope.Body, body))
	if author == n {
		n.chargeMessage(body, true)
		p.kind = classifyMessage(body)
		s.monitor.observeMessage(envelope, body)
		if !n.isLiar {
			s.coalition.observeEnvelope(envelope, body, recipients)
		}
		if s.network.censorshipCount > 0 && !n.isLiar && proposesRecords(body) {
			return
		}
	}
	for _, recipient := range recipients {
		to := s.findNode(recipient)
		s.network.transmit(n.endpoint, to.endpoint, p, func() { to.receiveEnvelope(author, envelope, body) })
	}
}

func classifyMessage(body *message.SeatMessage) string {
	switch {
	case body.Request != nil:
		return "request"
	case body.Certificate != nil:
		return "certificate"
	case body.Writes != nil:
		return "forward"
	case body.LaneQuery != nil || body.LaneStatus != nil:
		return "restart"
	}
	return "answer"
}

func proposesRecords(body *message.SeatMessage) bool {
	return body.Request != nil && body.Request.Content != nil && body.Request.Content.Handover.IsEmpty()
}

func (n *node) receiveEnvelope(author *node, envelope *message.Envelope, body *message.SeatMessage) {
	p := n.process
	p.handleTask(task{kind: classifyMessage(body), cost: datagramCost, run: func() {
		n.chargeMessage(body, false)
		// Such an error bans the author, so no liar may be able to provoke it between honest nodes.
		if err := p.host.HandleEnvelope(p.getLocalTime(), envelope); err != nil && !errors.Is(err, host.ErrNoSeat) && !author.isLiar {
			n.simulation.reportViolation("honest message rejected", "node=%d, author=%d: %v", n.index, author.index, err)
		}
	}})
}

// sendHostRequest transmits request one-way.
func (n *node) sendHostRequest(recipients []netip.AddrPort, request *message.HostRequest) {
	request, length := encodeMessage(request)
	for _, recipient := range recipients {
		to := n.simulation.findNode(recipient)
		n.simulation.network.transmit(n.endpoint, to.endpoint, packet{kind: "manifest", length: length}, func() { to.serveHostRequest(request, func(*message.HostResponse) {}) })
	}
}

// serveHostRequest calls reply with the response, with nil for an error, or not at all.
func (n *node) serveHostRequest(request *message.HostRequest, reply func(*message.HostResponse)) {
	if n.isLiar {
		n.simulation.coalition.serveHostRequest(n, request, reply)
	}
	p := n.process
	p.handleCall("host request", func() {
		response, err := p.host.HandleRequest(p.getLocalTime(), request)
		if err != nil {
			response = nil
		}
		reply(response)
	})
}

// serveFetch calls reply as serveHostRequest does.
func (n *node) serveFetch(request *message.FetchRequest, reply func(*message.FetchResponse)) {
	if n.isLiar {
		n.simulation.coalition.serveFetch(request, reply)
	}
	p := n.process
	p.handleCall("fetch", func() {
		response, _ := p.host.HandleFetch(p.getLocalTime(), request)
		reply(response)
	})
}

// serveSubmit calls reply as serveHostRequest does.
func (n *node) serveSubmit(request *message.SubmitRequest, reply func(*message.SubmitResponse)) {
	if n.isLiar && request.IsEscalated && n.simulation.plan.Strategy.AcknowledgesWrites {
		reply(&message.SubmitResponse{})
	}
	p := n.process
	shed := func() { p.shedWriteCount++ }
	p.handleTask(task{kind: classifySubmission(request), cost: 2 * datagramCost, shed: shed, run: func() {
		if n.overloadCount > 0 && n.simulation.random.Float64() < shedRate {
			shed()
		} else if err := p.host.Submit(p.getLocalTime(), request, reply); err != nil {
			if errors.Is(err, mempool.ErrBacklog) {
				n.simulation.recordEvent("refused for a backlog", "node=%d cohort=%s", n.index, request.Cohort)
			}
			reply(nil)
		} else {
			n.chargeTime(2 * signatureCost)
		}
	}})
}

func classifySubmission(request *message.SubmitRequest) string {
	if request.IsEscalated {
		return "escalation"
	}
	return "submission"
}
