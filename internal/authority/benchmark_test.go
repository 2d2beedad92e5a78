package authority_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// BenchmarkJoin starts all peers at once against four real authorities, and waits until each is on
// the roster and holds two tickets. Every peer has its own socket. Run it with -benchtime=1x.
func BenchmarkJoin(b *testing.B) {
	for _, peerCount := range []int{1, 2_000, 19_000} {
		b.Run(fmt.Sprint(peerCount), func(b *testing.B) {
			n := newNetwork(b, 4, func(p *epoch.Parameters) { *p = epoch.LocalParameters() })
			for index := range n.configs {
				n.configs[index].SnapshotInterval = 0
				n.startAuthorities(index)
			}
			requireSuccess(b, n.startPeer(peerOptions{}).WaitAdmitted(b.Context()))
			latencies := make([]time.Duration, peerCount)
			for b.Loop() {
				var peers sync.WaitGroup
				startedAt := time.Now()
				for i := range latencies {
					peers.Go(func() {
						joinNetwork(b, n.startPeer(peerOptions{}))
						latencies[i] = time.Since(startedAt)
					})
				}
				peers.Wait()
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[peerCount/2].Seconds(), "median-s")
		})
	}
}

func joinNetwork(b *testing.B, p *testPeer) {
	for topic := range byte(2) {
		if _, err := p.RequestTicket(b.Context(), record.TopicID{topic + 1}, 1); err != nil {
			b.Error(err)
		}
	}
	for changed := p.Changed(); !p.Status().Reachable; changed = p.Changed() {
		<-changed
	}
}

// BenchmarkCheckIn times sequential check-ins of admitted peers, with the transport of both ends.
func BenchmarkCheckIn(b *testing.B) {
	n := newNetwork(b, 1, func(p *epoch.Parameters) { p.PuzzleBits, p.MinRosterSize = 0, 100 })
	n.startAuthorities(0)
	authority, peers := n.genesis.Authorities[0], n.startPeers(8)
	requests := make([]message.CheckInRequest, len(peers))
	for i, p := range peers {
		requireSuccess(b, p.WaitAdmitted(b.Context()))
		challenge, err := rpc.CheckIn.Call(b.Context(), p.config.Client, authority.Address, &requests[i])
		requireSuccess(b, err)
		requests[i] = message.CheckInRequest{
			Key: record.GetPublicKey(p.config.IdentityKey), Cookie: challenge.Cookie, Seat: &message.SeatOffer{Key: p.config.SeatKey.PublicKey()},
		}
		copy(requests[i].Signature[:], ed25519.Sign(p.config.IdentityKey, requests[i].ComputeDigest(n.genesis.NetworkID(), authority.Key)))
	}
	for i := 0; b.Loop(); i = (i + 1) % len(peers) {
		response, err := rpc.CheckIn.Call(b.Context(), peers[i].config.Client, authority.Address, &requests[i])
		if err != nil || response.Outcome != message.OutcomeGranted {
			b.Fatalf("response=%+v, error=%v", response, err)
		}
	}
}

// BenchmarkSeekerStart starts seekers that know only the genesis, open loop and each on its own socket,
// and times how long the authorities take to supply headers and referrals. Run it with -benchtime=1x.
func BenchmarkSeekerStart(b *testing.B) {
	const durationSeconds = 10
	n := newNetwork(b, 4, func(p *epoch.Parameters) {
		p.CohortCount, p.EpochDuration = epoch.DefaultParameters().CohortCount, 20_000
	})
	n.startAuthorities(0, 1, 2, 3)
	n.startPeers(4)[0].waitForGeneration(b, 2)
	for _, rate := range []int{1000, 2500, 5000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			var seekers sync.WaitGroup
			var failureCount, receivedBytes atomic.Uint64
			latencies, startedAt := make([]time.Duration, rate*durationSeconds*b.N), time.Now()
			for index := range latencies {
				scheduledAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(rate))
				time.Sleep(time.Until(scheduledAt))
				seekers.Go(func() {
					if bootstrapSeeker(b.Context(), n.genesis, &receivedBytes) != nil {
						failureCount.Add(1)
					}
					latencies[index] = time.Since(scheduledAt)
				})
			}
			seekers.Wait()
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds(), "p99-s")
			b.ReportMetric(float64(failureCount.Load()), "failures")
			b.ReportMetric(float64(receivedBytes.Load())/float64(len(latencies)), "B/start")
		})
	}
}

func bootstrapSeeker(ctx context.Context, genesis *epoch.Genesis, receivedBytes *atomic.Uint64) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	conn, err := transport.ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		return err
	}
	endpoint, err := transport.NewEndpoint(transport.Config{Conn: conn})
	if err != nil {
		return errors.Join(err, conn.Close())
	}
	cache := resolver.New(resolver.Config{Genesis: genesis, Now: time.Now, Client: rpc.NewClient(endpoint, genesis.NetworkID())})
	_, err = cache.LocateTopic(ctx, record.TopicID{}, 0)
	receivedBytes.Add(endpoint.Statistics().ReceivedBytes)
	return errors.Join(err, endpoint.Close())
}
