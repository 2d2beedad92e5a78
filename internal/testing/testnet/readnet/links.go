package readnet

import (
	"net/netip"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

// Links replaces memnet with real transport endpoints on emulated links.
type Links struct {
	// RoundTrips is indexed by two regions. Peers and seekers are assigned to the regions in turn.
	RoundTrips [][]time.Duration
	Loss       float64
	// BandwidthBudget applies to each server, in bit/s, unless it is 0.
	BandwidthBudget int
}

// sockets opens the endpoints of a network with Links.
type sockets struct {
	links       *Links
	memory      *netem.MemoryNetwork
	emulator    *netem.Emulator
	seekerCount atomic.Int32
}

func newSockets(links *Links) (*sockets, error) {
	config := netem.Config{GetRegion: func(address netip.AddrPort) int { return links.GetRegion(int(address.Port()) - 1) }}
	for _, row := range links.RoundTrips {
		var outgoing []netem.Link
		for _, roundTrip := range row {
			outgoing = append(outgoing, netem.Link{Delay: roundTrip / 2, Jitter: time.Millisecond, Loss: links.Loss})
		}
		config.Links = append(config.Links, outgoing)
	}
	emulator, err := netem.New(config)
	return &sockets{links: links, memory: netem.NewMemoryNetwork(), emulator: emulator}, err
}

// GetRegion returns the region of the peer at index.
func (l *Links) GetRegion(index int) int { return index % len(l.RoundTrips) }

// openEndpoint starts the endpoint at index, and closes it at the end of the test.
func (n *Network) openEndpoint(index int, access netem.AccessLink, config transport.Config) *transport.Endpoint {
	conn := n.sockets.emulator.Wrap(n.sockets.memory.Listen(memnet.GetAddress(index)))
	conn.SetAccessLink(access)
	config.Conn = conn
	endpoint, err := transport.NewEndpoint(config)
	n.requireSuccess(err)
	n.t.Cleanup(func() { n.requireSuccess(endpoint.Close()) })
	return endpoint
}

// connectServer attaches mux to the address at index, through handler, and returns the server's own client.
func (n *Network) connectServer(index int, mux *rpc.Mux, handler transport.Handler, budget int) *rpc.Client {
	if n.sockets == nil {
		n.links.SetHandler(index, handler)
		return rpc.NewClient(&n.links, n.Genesis.NetworkID())
	}
	endpoint := n.openEndpoint(index, netem.AccessLink{}, transport.Config{Handler: handler, GetProfile: mux.GetProfile, BudgetBitsPerSecond: budget})
	return rpc.NewEndpointClient(endpoint, endpoint, n.Genesis.NetworkID())
}

// LinkedSeeker is a seeker with an endpoint of its own.
type LinkedSeeker struct {
	*seeker.Seeker
	endpoint *transport.Endpoint
}

// NewLinkedSeeker returns a first-time seeker in region, behind access. The network must have Links.
func (n *Network) NewLinkedSeeker(region int, access netem.AccessLink) LinkedSeeker {
	index := (len(n.peers)+int(n.sockets.seekerCount.Add(1)))*len(n.sockets.links.RoundTrips) + region
	endpoint := n.openEndpoint(index, access, transport.Config{})
	return LinkedSeeker{n.startSeeker(n.configureSeeker(rpc.NewEndpointClient(endpoint, endpoint, n.Genesis.NetworkID()), nil)), endpoint}
}

// GetStatistics returns the counters of the seeker's endpoint.
func (s LinkedSeeker) GetStatistics() transport.Statistics { return s.endpoint.Statistics() }

// GetEmulator returns the emulator of a network with Links.
func (n *Network) GetEmulator() *netem.Emulator { return n.sockets.emulator }
