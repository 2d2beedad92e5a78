package simulation

import (
	"context"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/testing/adversary"
)

const (
	retransmissionDelay = 250
	duplicationRate     = 0.01
)

// networkFaults holds the network faults in progress.
type networkFaults struct {
	partitions []*partition
	// congestionCount is positive while messages are lost outright or delayed by seconds.
	congestionCount int
}

// partition separates the nodes in isIsolated from the other nodes and from the directory.
type partition struct {
	isIsolated                    map[*node]bool
	blocksInbound, blocksOutbound bool
}

// canReach reports whether messages pass from one node to another. A nil node is the directory.
func (f *networkFaults) canReach(from, to *node) bool {
	return !slices.ContainsFunc(f.partitions, func(p *partition) bool {
		return p.isIsolated[from] != p.isIsolated[to] && (p.isIsolated[from] && p.blocksOutbound || p.isIsolated[to] && p.blocksInbound)
	})
}

// transmit carries one message, and calls deliver for each copy that arrives.
func (s *simulation) transmit(from, to *node, isReliable bool, delay int64, deliver func()) {
	if from != to {
		delay += drawBetween(s.random, s.plan.MaxLinkDelay/2, s.plan.MaxLinkDelay)
		isLost, isCongested := s.random.Float64() < s.plan.LossRate, s.network.congestionCount > 0
		if !s.network.canReach(from, to) || isLost && !isReliable || isCongested && s.random.IntN(5) == 0 {
			return
		}
		if isLost {
			delay += retransmissionDelay
		}
		if isCongested {
			delay += int64(s.random.ExpFloat64() * 700)
		}
	}
	s.schedule(delay, deliver)
	if !isReliable && s.random.Float64() < duplicationRate {
		s.schedule(delay+drawBetween(s.random, 0, 5_000), deliver)
	}
}

func (s *simulation) findNode(address netip.AddrPort) *node { return s.nodes[address.Port()-1] }

// sendRequest carries request from the location of a node to address. It is one-way if onResponse is nil.
func (s *simulation) sendRequest(from *node, address netip.AddrPort, request []byte, delay int64, onResponse func(response []byte)) {
	to := s.findNode(address)
	s.transmit(from, to, onResponse != nil, delay, func() {
		to.process.execute(func() {
			s.recordDelivery(from, request)
			served := &adversary.Exchange{Remote: from.Address, Request: request}
			if to.liar != nil {
				to.liar.Serve(context.Background(), served)
			} else {
				served.Response = to.mux.Serve(context.Background(), from.Address, request)
			}
			if onResponse != nil && !served.IsDropped {
				s.transmit(to, from, true, served.Delay.Milliseconds(), func() {
					s.recordDelivery(to, served.Response)
					onResponse(served.Response)
				})
			}
		})
	})
}

// sendFrame sends a request of the node's own process, through its liar if it has one.
func (n *node) sendFrame(to netip.AddrPort, request []byte, onResponse func(response []byte)) {
	s, exchange := n.simulation, &adversary.Exchange{Remote: to, Request: request}
	if n.liar == nil {
		s.sendRequest(n, to, request, 0, onResponse)
		return
	}
	if n.interceptExchange(adversary.OutgoingRequest, exchange); exchange.IsDropped {
		return
	}
	interceptResponse := func(response []byte) {
		exchange.Response = response
		if n.interceptExchange(adversary.IncomingResponse, exchange); !exchange.IsDropped {
			onResponse(exchange.Response)
		}
	}
	if onResponse == nil {
		interceptResponse = nil
	}
	s.sendRequest(n, to, exchange.Request, exchange.Delay.Milliseconds(), interceptResponse)
}

func (n *node) interceptExchange(stage adversary.Stage, exchange *adversary.Exchange) {
	for _, followUp := range n.liar.Intercept(stage, exchange) {
		n.simulation.sendRequest(n, followUp.To, followUp.Frame, followUp.Delay.Milliseconds(), nil)
	}
}
