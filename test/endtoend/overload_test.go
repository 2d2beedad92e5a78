package endtoend

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

const (
	loadedCohortSize    = 4
	loadedProviderCount = 60
	loadedSampleSize    = 50
	saveTimeout         = 10 * time.Second
)

// loadedNetwork has a few members, no replicas, and providers with short leases. Every round trip takes 80 ms.
type loadedNetwork struct {
	*virtualnet.Network
	t             *testing.T
	emulator      *netem.Emulator
	providerCount int
	completeCount atomic.Int64
}

func startLoadedNetwork(t *testing.T, cohortCount int, serverLink netem.AccessLink, adjustServer func(*node.Config)) *loadedNetwork {
	t.Helper()
	parameters := epoch.LocalParameters()
	parameters.CohortSize = loadedCohortSize
	parameters.CohortCount = cohortCount
	parameters.DefaultLease = (30 * time.Second).Milliseconds()
	emulator, err := netem.New(netem.Config{Seed: 1, Links: [][]netem.Link{{{Delay: 40 * time.Millisecond}}}})
	requireNoError(t, err)
	n := &loadedNetwork{Network: virtualnet.New(t, parameters, 0), t: t, emulator: emulator}
	for range loadedCohortSize {
		n.addLinkedPeer(node.ModeServe, serverLink, adjustServer)
	}
	n.StartEpoch(headerLead, nil, slices.Repeat([][]int{listIndexes(0, loadedCohortSize)}, cohortCount)...)
	time.Sleep(headerLead + visibilityBound)
	var registrations sync.WaitGroup
	n.startProviders(&registrations, loadedProviderCount, 0)
	registrations.Wait()
	time.Sleep(visibilityBound)
	return n
}

func (n *loadedNetwork) addLinkedPeer(mode node.Mode, link netem.AccessLink, adjust func(*node.Config)) *node.Peer {
	n.Configure = func(config *node.Config) {
		conn := n.emulator.Wrap(config.Conn)
		conn.SetAccessLink(link)
		config.Conn = conn
		if adjust != nil {
			adjust(config)
		}
	}
	return n.AddPeer(mode)
}

// startProviders adds count providers, which advertise at intervals and must be saved within saveTimeout.
func (n *loadedNetwork) startProviders(registrations *sync.WaitGroup, count int, interval time.Duration) {
	n.providerCount += count
	for index := range count {
		added := n.addLinkedPeer(node.ModeProvide, netem.AccessLink{}, nil)
		registrations.Go(func() {
			time.Sleep(time.Duration(index) * interval)
			ctx, cancel := context.WithTimeout(n.t.Context(), saveTimeout)
			defer cancel()
			if _, err := added.Advertise(ctx, topicName, provider.Advertisement{Addresses: []string{"/ip4/127.0.0.1/tcp/4000"}}); err != nil {
				n.t.Errorf("advertise: %v", err)
			}
		})
	}
}

// offerLookups starts lookups at a constant rate for duration. It returns the number that completed per
// second meanwhile, and a function that waits for the rest and counts the failures.
func (n *loadedNetwork) offerLookups(seekers []*node.Peer, perSecond int, duration time.Duration) (goodput float64, countFailures func() int64) {
	var failureCount atomic.Int64
	var lookups sync.WaitGroup
	n.completeCount.Store(0)
	for index := range perSecond * int(duration.Seconds()) {
		lookups.Go(func() {
			if _, err := seekers[index%len(seekers)].Seeker().Sample(n.t.Context(), topicID, seeker.SampleOptions{Count: loadedSampleSize}); err == nil {
				n.completeCount.Add(1)
			} else {
				failureCount.Add(1)
			}
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	n.t.Cleanup(lookups.Wait)
	return float64(n.completeCount.Load()) / duration.Seconds(), func() int64 {
		lookups.Wait()
		return failureCount.Load()
	}
}

// monitorRounds fails the test if a member's newest certificate gets older than two rounds within duration.
func (n *loadedNetwork) monitorRounds(members []*node.Peer, duration time.Duration) {
	var maxAge time.Duration
	for range duration / time.Second {
		for _, member := range members {
			maxAge = max(maxAge, member.Status().Cohorts.CertificateAge)
		}
		time.Sleep(time.Second)
	}
	if limit := 2 * time.Duration(n.Genesis.Parameters.RoundInterval) * time.Millisecond; maxAge > limit {
		n.t.Errorf("certificateAge=%v, expected at most %v", maxAge, limit)
	}
}

// shareCore makes the datagrams and requests of all servers compete for one virtual core.
func shareCore() func(*node.Config) {
	const datagramCost, requestCost = 100 * time.Microsecond, 15 * time.Millisecond
	core := netem.NewVirtualCore()
	return func(config *node.Config) {
		config.Conn = core.WrapConn(config.Conn, datagramCost)
		config.WrapHandler = func(handler transport.Handler) transport.Handler {
			return func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
				if rpc.Pin.Matches(request) || rpc.FetchRanks.Matches(request) {
					core.SpendTime(requestCost)
				}
				return handler(ctx, from, request)
			}
		}
	}
}

func TestOverloadKeepsGoodputRoundsAndLeases(t *testing.T) {
	t.Parallel()
	const capacity, seekerCount, stepDuration, recoveryTime = 30, 400, 12 * time.Second, 5 * time.Second
	loadFactors := []int{1, 2, 4, 10}
	for name, start := range map[string]func(*testing.T) *loadedNetwork{
		"links": func(t *testing.T) *loadedNetwork {
			return startLoadedNetwork(t, 1, netem.AccessLink{UplinkBitsPerSecond: 1e6}, nil)
		},
		"budget": func(t *testing.T) *loadedNetwork {
			return startLoadedNetwork(t, 1, netem.AccessLink{}, func(config *node.Config) { config.BandwidthBudget = 1e6 })
		},
		"CPU": func(t *testing.T) *loadedNetwork { return startLoadedNetwork(t, 1, netem.AccessLink{}, shareCore()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := start(t)
				seekers := make([]*node.Peer, seekerCount)
				for index := range seekers {
					seekers[index] = n.addLinkedPeer(node.ModeSeek, netem.AccessLink{}, nil)
				}
				var background sync.WaitGroup
				overloadDuration := time.Duration(len(loadFactors)) * stepDuration
				n.startProviders(&background, 20, overloadDuration/20)
				background.Go(func() { n.monitorRounds(n.Peers[:loadedCohortSize], overloadDuration) })
				goodputs := make([]float64, len(loadFactors))
				for index, factor := range loadFactors {
					goodputs[index], _ = n.offerLookups(seekers, factor*capacity, stepDuration)
				}
				n.offerLookups(seekers, capacity/4, recoveryTime)
				_, countFailures := n.offerLookups(seekers[seekerCount/2:], capacity/4, stepDuration)
				background.Wait()

				t.Logf("loadFactors=%v goodputs=%.1f laterFailureCount=%d", loadFactors, goodputs, countFailures())
				if slices.Min(goodputs[1:]) < 0.8*max(slices.Max(goodputs), capacity/2) || countFailures() > 0 {
					t.Error("expected 80% of the peak goodput at every load, and no failure after the recovery time")
				}
				if listing, err := seekers[0].Seeker().List(t.Context(), topicID, seeker.ListOptions{}); err != nil || len(listing.Providers) != n.providerCount {
					t.Errorf("error=%v, expected a listing of %d providers", err, n.providerCount)
				}
			})
		})
	}
}

// arrivalCounter totals the bytes that reach a socket, before its downlink drops any.
type arrivalCounter struct {
	transport.BatchConn
	byteCount *atomic.Uint64
}

func (c arrivalCounter) ReadBatch(deliver transport.DatagramHandler) error {
	return c.BatchConn.ReadBatch(func(datagram []byte, from transport.Route, arrivedAt time.Time) {
		c.byteCount.Add(uint64(len(datagram)))
		deliver(datagram, from, arrivedAt)
	})
}

// measureSampleBytes returns the bytes from and to a new seeker for each of its samples, dropped ones included.
func (n *loadedNetwork) measureSampleBytes(link netem.AccessLink) (byteCounts [4]uint64) {
	var arrivedBytes atomic.Uint64
	n.Configure = func(config *node.Config) {
		conn := n.emulator.Wrap(arrivalCounter{transport.NewBatchConn(config.Conn), &arrivedBytes})
		conn.SetAccessLink(link)
		config.Conn = conn
	}
	peer := n.AddPeer(node.ModeSeek)
	for index := range byteCounts {
		startedAt, before := time.Now(), peer.Traffic().SentBytes+arrivedBytes.Load()
		_, err := peer.Seeker().Sample(n.t.Context(), topicID, seeker.SampleOptions{Count: loadedSampleSize})
		if err != nil {
			n.t.Errorf("link=%+v: sample %d failed after %v: %v", link, index, time.Since(startedAt), err)
		}
		time.Sleep(5 * time.Second)
		byteCounts[index] = peer.Traffic().SentBytes + arrivedBytes.Load() - before
	}
	return byteCounts
}

func TestSampleCompletesOverSlowLinks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := startLoadedNetwork(t, 4, netem.AccessLink{UplinkBitsPerSecond: 50e6}, nil)
		fastBytes := n.measureSampleBytes(netem.AccessLink{})
		for _, bitsPerSecond := range []int64{256e3, 512e3} {
			for _, queueDelay := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 2 * time.Second} {
				slowBytes := n.measureSampleBytes(netem.AccessLink{UplinkBitsPerSecond: bitsPerSecond, DownlinkBitsPerSecond: bitsPerSecond, QueueDelay: queueDelay})
				t.Logf("bitsPerSecond=%d queueDelay=%v: bytes=%v, on a fast link %v", bitsPerSecond, queueDelay, slowBytes, fastBytes)
				for index := range slowBytes {
					if 2*slowBytes[index] > 3*min(fastBytes[0], fastBytes[index]) { // Later samples on a fast link ask two servers.
						t.Errorf("sample %d: expected at most 1.5 times the bytes of a fast link", index)
					}
				}
			}
		}
	})
}
