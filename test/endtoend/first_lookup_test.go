package endtoend

import (
	"context"
	"crypto/rand"
	"math/bits"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

const (
	firstAuthorityPort = 60_000
	// An introduction consists of introductionRequestCount simultaneous datagrams to one authority: for peers, and for the time.
	introductionRequestCount = 2
)

// seekerNetwork has four authorities, and counts the traffic between them and the seekers.
type seekerNetwork struct {
	*virtualnet.Network
	t                       *testing.T
	cohortCount, cohortSize int
	// wrapNetwork is node.Config.WrapNetwork of later seekers.
	wrapNetwork                 func(transport.Network) transport.Network
	requestCount, responseBytes atomic.Int64
	// queriedAuthorities has one bit for each authority.
	queriedAuthorities atomic.Uint32
}

// runSeekerTest runs test on cohorts of the first half of the serving peers.
func runSeekerTest(t *testing.T, cohortCount, cohortSize int, test func(*testing.T, *seekerNetwork)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var authorities []authority.Addresses
		for index := range uint16(4) {
			address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), firstAuthorityPort+index)
			authorities = append(authorities, authority.Addresses{Peer: address, Consensus: address})
		}
		genesis, secrets, err := authority.GenerateNetwork(rand.Reader, "seekers", epoch.LocalParameters(), authorities)
		requireNoError(t, err)
		n := &seekerNetwork{Network: virtualnet.Open(t, genesis, secrets), t: t, cohortCount: cohortCount, cohortSize: cohortSize}
		for range 2 * cohortCount * cohortSize {
			n.AddPeer(node.ModeServe)
		}
		n.seatPeers(0)
		test(t, n)
	})
}

// seatPeers starts an epoch whose cohorts consist of the first or the second half of the serving peers.
func (n *seekerNetwork) seatPeers(half int) {
	seatCount := n.cohortCount * n.cohortSize
	n.StartEpoch(headerLead, nil, slices.Collect(slices.Chunk(listIndexes(half*seatCount, (half+1)*seatCount), n.cohortSize))...)
	time.Sleep(4 * headerLead)
}

// countingConn adds its datagrams to and from the authorities to the counters of network.
type countingConn struct {
	transport.BatchConn
	network *seekerNetwork
}

func (c countingConn) WriteBatch(datagrams []byte, datagramSize int, to transport.Route) error {
	if to.Remote.Port() >= firstAuthorityPort {
		c.network.requestCount.Add(1)
		c.network.queriedAuthorities.Or(1 << (to.Remote.Port() - firstAuthorityPort))
	}
	return c.BatchConn.WriteBatch(datagrams, datagramSize, to)
}

func (c countingConn) ReadBatch(deliver transport.DatagramHandler) error {
	return c.BatchConn.ReadBatch(func(datagram []byte, from transport.Route, arrivedAt time.Time) {
		if from.Remote.Port() >= firstAuthorityPort {
			c.network.responseBytes.Add(int64(len(datagram)))
		}
		deliver(datagram, from, arrivedAt)
	})
}

// addSeeker delays the seeker's datagrams by the round trip to one of four regions, which the destination port selects.
func (n *seekerNetwork) addSeeker(bootstrapAddresses ...netip.AddrPort) *node.Peer {
	links := []netem.Link{{Delay: 20 * time.Millisecond}, {Delay: 120 * time.Millisecond}, {Delay: 200 * time.Millisecond}, {Delay: 300 * time.Millisecond}}
	emulator, err := netem.New(netem.Config{
		GetRegion: func(address netip.AddrPort) int { return int(address.Port()) % len(links) },
		Links:     slices.Repeat([][]netem.Link{links}, len(links)),
	})
	requireNoError(n.t, err)
	n.Configure = func(config *node.Config) {
		config.WrapNetwork = n.wrapNetwork
		config.Conn, config.BootstrapAddresses = countingConn{emulator.Wrap(config.Conn), n}, bootstrapAddresses
	}
	return n.AddPeer(node.ModeSeek)
}

// expectLookups looks up a topic of each cohort, and checks the number of datagrams to authorities since its last call.
func (n *seekerNetwork) expectLookups(seeker *node.Peer, maxRequestCount int64) {
	n.t.Helper()
	for index := range n.cohortCount {
		_, err := seeker.Seeker().DescribeTopic(n.t.Context(), record.TopicID{byte(256*index/n.cohortCount + 1)})
		requireNoError(n.t, err)
	}
	if count := n.requestCount.Swap(0); count > maxRequestCount {
		n.t.Errorf("the authorities had requestCount=%d, limit is %d", count, maxRequestCount)
	}
}

// After the most distant authority, the nearest member answers a measurement, and supplies the header with the snapshot.
func TestFirstLookupCostsTheAuthoritiesOneSmallExchange(t *testing.T) {
	runSeekerTest(t, 1, 24, func(t *testing.T, n *seekerNetwork) {
		const batchInterval, maxDuration = 40 * time.Millisecond, (300 + 2*20) * time.Millisecond
		const maxResponseLength = 400
		for range 20 {
			startedAt := time.Now()
			n.expectLookups(n.addSeeker(), introductionRequestCount)
			if authorityCount := bits.OnesCount32(n.queriedAuthorities.Swap(0)); authorityCount != 1 {
				t.Errorf("authorityCount=%d, expected 1", authorityCount)
			}
			if duration, length := time.Since(startedAt), n.responseBytes.Swap(0); duration > maxDuration || length > maxResponseLength {
				t.Errorf("duration=%s, responseLength=%d, limits are %s and %d", duration, length, maxDuration, maxResponseLength)
			}
			time.Sleep(batchInterval)
		}
	})
}

func TestReturningSeekerCostsTheAuthoritiesNothing(t *testing.T) {
	runSeekerTest(t, 6, 4, func(_ *testing.T, n *seekerNetwork) {
		n.expectLookups(n.addSeeker(), introductionRequestCount)
		seekerIndex := len(n.Peers) - 1
		for _, half := range []int{1, 0} {
			n.seatPeers(half)
			n.expectLookups(n.Peers[seekerIndex], 0)
		}
		n.RestartPeer(seekerIndex)
		n.expectLookups(n.Peers[seekerIndex], 0)
	})
}

func TestSeekerWhosePeersAreGoneIsIntroducedAgain(t *testing.T) {
	runSeekerTest(t, 1, 4, func(_ *testing.T, n *seekerNetwork) {
		seeker := n.addSeeker()
		n.expectLookups(seeker, introductionRequestCount)
		n.seatPeers(1)
		for index := range n.cohortSize {
			n.StopPeer(index)
		}
		n.expectLookups(seeker, 2) // The deadline of one repair can cancel an introduction.
	})
}

func TestAnyBootstrapPeerReplacesTheAuthorities(t *testing.T) {
	runSeekerTest(t, 6, 4, func(_ *testing.T, n *seekerNetwork) {
		time.Sleep(time.Minute) // Peers without a role find the first header by polling.
		n.SetAuthoritiesDown(true)
		for _, peer := range n.Peers[20:32] {
			n.expectLookups(n.addSeeker(peer.Address()), 0)
		}
	})
}

func TestLyingAuthorityDelaysFirstLookupByAtMostOneIntroduction(t *testing.T) {
	runSeekerTest(t, 1, 24, func(t *testing.T, n *seekerNetwork) {
		const maxDuration = (2*300 + 350 + 3*20) * time.Millisecond
		for name, falsify := range map[string]falsification{
			"no time":        falsifyResponse(rpc.ProveTime, func(proof *message.TimeProof) { proof.Timestamps = nil }),
			"false estimate": falsifyResponse(rpc.Introduce, func(response *message.IntroductionResponse) { response.Timestamp += 60_000 }),
			"one silent peer": falsifyResponse(rpc.Introduce, func(response *message.IntroductionResponse) {
				response.Referrals.Members[0] = epoch.AddressList{netip.AddrPortFrom(response.Referrals.Members[0][0].Addr(), 1000)}
			}),
			"silent peers": falsifyResponse(rpc.Introduce, func(response *message.IntroductionResponse) {
				for index, member := range response.Referrals.Members[0] {
					response.Referrals.Members[0][index] = netip.AddrPortFrom(member.Addr(), member.Port()+1000)
				}
			}),
		} {
			for range 5 {
				n.wrapNetwork = func(network transport.Network) transport.Network {
					return &falsifyingNetwork{Network: network, falsify: falsify}
				}
				startedAt := time.Now()
				if n.expectLookups(n.addSeeker(), introductionRequestCount+4); time.Since(startedAt) > maxDuration {
					t.Errorf("%s: duration=%s, limit is %s", name, time.Since(startedAt), maxDuration)
				}
				time.Sleep(time.Second)
			}
		}
	})
}

// falsification returns the frame that replaces response, or nil if it does not apply to request.
type falsification func(request, response []byte) []byte

func falsifyResponse[Request, Response any](method rpc.Method[Request, Response], edit func(*Response)) falsification {
	return func(request, frame []byte) []byte {
		response, err := method.DecodeResponse(frame)
		if !method.Matches(request) || err != nil {
			return nil
		}
		edit(response)
		return method.EncodeResponse(response)
	}
}

// falsifyingNetwork applies falsify once.
type falsifyingNetwork struct {
	transport.Network
	falsify      falsification
	hasFalsified atomic.Bool
}

func (n *falsifyingNetwork) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	frame, err := n.Network.Call(ctx, to, request)
	if falsified := n.falsify(request, frame); falsified != nil && !n.hasFalsified.Swap(true) {
		frame = falsified
	}
	return frame, err
}
