package rpc

import (
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/transport"
)

// Client sends the requests of one network.
type Client struct {
	network  transport.Network
	preamble preamble
	peers    *transport.PeerTable
	engine   *request.Engine
	endpoint egressMeter // Nil if network is not backed by an endpoint.
}

// egressMeter is the part of a transport.Endpoint that a Client uses. The concrete type would link QUIC into the WebAssembly module.
type egressMeter interface {
	GetEgress() transport.Egress
	ExtendBudget(size int)
	Statistics() transport.Statistics
}

// NewClient returns a client for the network with networkID. It has a peer table of its own, and no egress limit.
func NewClient(network transport.Network, networkID record.NetworkID) *Client {
	peers := transport.NewPeerTable()
	return &Client{network: network, preamble: newPreamble(networkID), peers: peers, engine: request.NewEngine(peers)}
}

// NewEndpointClient returns a client that shares the measurements of endpoint. network is endpoint or a wrapper of it.
func NewEndpointClient(endpoint *transport.Endpoint, network transport.Network, networkID record.NetworkID) *Client {
	return &Client{network: network, preamble: newPreamble(networkID), peers: endpoint.Peers(), engine: request.NewEngine(endpoint.Peers()), endpoint: endpoint}
}

// Peers returns the state of the servers that the client has called.
func (c *Client) Peers() *transport.PeerTable { return c.peers }

// Engine returns the engine for the client's hedged and repeated requests.
func (c *Client) Engine() *request.Engine { return c.engine }

// GetEgress returns the peer's current capacity to send.
func (c *Client) GetEgress() transport.Egress {
	if c.endpoint == nil {
		return transport.Egress{BitsPerSecond: transport.MaxBitsPerSecond}
	}
	return c.endpoint.GetEgress()
}

// ExtendBudget calls that method of the peer's endpoint, if it has one.
func (c *Client) ExtendBudget(size int) {
	if c.endpoint != nil {
		c.endpoint.ExtendBudget(size)
	}
}

// GetShedWriteCount returns transport.Statistics.ShedWrites of the peer's endpoint.
func (c *Client) GetShedWriteCount() uint64 {
	if c.endpoint == nil {
		return 0
	}
	return c.endpoint.Statistics().ShedWrites
}
