// Package callnet delivers the calls of local.Peer values in discrete time, for deterministic tests
// of one state machine.
package callnet

import (
	"math/rand/v2"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/testing/fixture"
)

// Network connects Peers, which have the identities of fixture.NewPeers.
type Network struct {
	Peers []*local.Peer
	// Now is the time in Unix milliseconds, and Delay the one-way delay and the length of a step.
	Now, Delay int64
	// HandleRequest returns the response of the peer at index, or nil for none.
	HandleRequest func(index int, request *message.HostRequest) *message.HostResponse
	// AdvancePeer runs for every peer in every step.
	AdvancePeer func(index int)
	// IsBlocked, if set, selects the messages that are lost.
	IsBlocked func(sender, recipient int, request *message.HostRequest) bool
	// SentBytes totals the requests of each peer.
	SentBytes []int

	inFlight []func()
}

// New returns a network of identities, all of which see directory, at the time now.
func New(directory *fixture.Directory, identities []fixture.Peer, now int64) *Network {
	n := &Network{Now: now, Delay: 50, SentBytes: make([]int, len(identities))}
	for index, identity := range identities {
		n.Peers = append(n.Peers, &local.Peer{
			Network: directory.Network, IdentityKey: identity.IdentityKey, SeatKey: identity.SeatKey,
			Directory: directory, Random: rand.New(rand.NewPCG(1, uint64(index))), StartedAt: now, Now: now,
		})
	}
	return n
}

// RunUntil takes steps until n.Now reaches deadline.
func (n *Network) RunUntil(deadline int64) {
	for n.Now < deadline {
		n.Now += n.Delay
		for _, peer := range n.Peers {
			peer.Now = n.Now
		}
		deliveries := n.inFlight
		n.inFlight = nil
		for _, deliver := range deliveries {
			deliver()
		}
		for index, peer := range n.Peers {
			n.AdvancePeer(index)
			for _, call := range peer.TakeCalls() {
				n.transmitCall(index, call)
			}
		}
	}
}

func (n *Network) transmitCall(sender int, call local.Call) {
	n.SentBytes[sender] += len(call.Recipients) * len(codec.Encode(call.Request))
	for index, address := range call.Recipients {
		recipient := int(address.Port()) - 1
		if n.IsBlocked != nil && n.IsBlocked(sender, recipient, call.Request) {
			continue
		}
		n.inFlight = append(n.inFlight, func() {
			if response := n.HandleRequest(recipient, call.Request); response != nil && call.Timeout > 0 {
				n.inFlight = append(n.inFlight, func() { call.HandleResponse(index, response) })
			}
		})
	}
}
