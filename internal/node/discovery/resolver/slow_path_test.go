package resolver

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

// connectOverSlowPath returns a resolver that reaches the authority through the real transport, with this round trip.
func (f *fixture) connectOverSlowPath(roundTrip time.Duration) *Resolver {
	emulator, err := netem.New(netem.Config{Links: [][]netem.Link{{{Delay: roundTrip / 2}}}})
	f.check(err)
	memory := netem.NewMemoryNetwork()
	openEndpoint := func(index int, config transport.Config) *transport.Endpoint {
		conn := emulator.Wrap(memory.Listen(memnet.GetAddress(index)))
		conn.SetAccessLink(netem.AccessLink{UplinkBitsPerSecond: 5_000_000})
		config.Conn = conn
		endpoint, err := transport.NewEndpoint(config)
		f.check(err)
		f.t.Cleanup(func() { f.check(endpoint.Close()) })
		return endpoint
	}
	mux := f.authority.config.Mux
	openEndpoint(authorityIndex, transport.Config{Handler: mux.Serve, GetProfile: mux.GetProfile})
	config, endpoint := f.newConfig(""), openEndpoint(authorityIndex+1, transport.Config{})
	config.Client = rpc.NewEndpointClient(endpoint, endpoint, f.genesis.NetworkID())
	return New(config)
}

// A provider's escalations may take 0.75 s each way, and it cannot escalate without the descriptor.
// A first call to its holder takes two round trips.
func TestDescriptorArrivesOverASlowPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 1500 * time.Millisecond
		f := newFixture(t)
		r := f.connectOverSlowPath(roundTrip)
		r.config.Client.Peers().RecordRoundTrip(memnet.GetAddress(0), roundTrip) // as after a write to the predecessor
		header, err := r.AddHeader(f.publishEpoch())
		f.check(err)
		_, err = r.GetCohort(t.Context(), header, 0)
		f.check(err)
	})
}
