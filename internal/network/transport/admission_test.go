package transport_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/netem"
)

// startMeteredServer returns a server that answers capacity requests per second if it has core to itself.
func (n *virtualNetwork) startMeteredServer(core netem.VirtualCore, capacity int) *transport.Endpoint {
	config := configureServer()
	config.Conn = core.WrapConn(n.emulator.Wrap(n.memory.Listen(getLoopbackAddress(serverPort))), 20*time.Microsecond)
	config.Handler = func(context.Context, netip.AddrPort, []byte) []byte {
		core.SpendTime(time.Second / time.Duration(capacity))
		return []byte{}
	}
	return startEndpoint(n.t, config)
}

func TestOverloadedCPUKeepsGoodputAndRounds(t *testing.T) {
	const duration, capacity = 10 * time.Second, 200
	for _, loadFactor := range []float64{2, 4, 10} {
		runVirtualTest(t, fmt.Sprint(loadFactor), func(t *testing.T) {
			network := newVirtualNetwork(t, 0)
			server, clients := network.startMeteredServer(netem.NewVirtualCore(), capacity), network.startClients(100, 100, transport.Config{})
			waitForLookups := workload{clients, server, transport.ClassLookup, 0, loadFactor * capacity, duration}.startCalls(t)
			votes := workload{clients, server, transport.ClassRound, 0, 10, duration}.startCalls(t)()
			goodputShare := float64(len(waitForLookups().latencies)) / duration.Seconds() / capacity
			later := workload{clients, server, transport.ClassLookup, 0, capacity / 4, duration}.startCalls(t)()
			t.Logf("goodputShare=%.2f voteP90=%v lostVotes=%d laterFailures=%d", goodputShare, votes.getPercentile(90), votes.countFailures(), later.countFailures())
			if goodputShare < 0.85 || votes.getPercentile(90) > roundTripTime+100*time.Millisecond || votes.countFailures()+later.countFailures() > 0 {
				t.Error("expected goodputShare=0.85, every vote on time, and no failure after the overload")
			}
		})
	}
}

func TestOverloadedCPUShedsHedgesForRecords(t *testing.T) {
	const duration, capacity, callCount = 10 * time.Second, 200, 50
	synctest.Test(t, func(t *testing.T) {
		network := newVirtualNetwork(t, 0)
		server, clients := network.startMeteredServer(netem.NewVirtualCore(), capacity), network.startClients(100, 100, transport.Config{})
		defer workload{clients, server, transport.ClassLookup, 0, 10 * capacity, duration}.startCalls(t)()
		time.Sleep(duration / 2)
		countResponses := func(isHedge bool) int64 {
			ctx := transport.WithCallProfile(t.Context(), transport.ClassRecords, transport.MaxResponseSize)
			ctx, cancel := context.WithTimeout(transport.WithSupervision(ctx, transport.Supervision{IsHedge: isHedge}), 2*time.Second)
			defer cancel()
			var responseCount atomic.Int64
			var calls sync.WaitGroup
			for _, client := range clients[:callCount] {
				calls.Go(func() {
					if _, err := client.Call(ctx, server.Address(), makeClassRequest(transport.ClassRecords, 0)); err == nil {
						responseCount.Add(1)
					}
				})
				time.Sleep(time.Second / callCount)
			}
			calls.Wait()
			return responseCount.Load()
		}
		if firstCount, hedgeCount := countResponses(false), countResponses(true); firstCount != callCount || hedgeCount > callCount*2/3 {
			t.Errorf("firstCount=%d, hedgeCount=%d, expected %d and at most two thirds of that", firstCount, hedgeCount, callCount)
		}
	})
}

func TestOneHostWithManyPortsCannotStarveOthers(t *testing.T) {
	for _, class := range []transport.Class{transport.ClassRecords, transport.ClassReplication, transport.ClassRound} {
		runVirtualTest(t, fmt.Sprint(class), func(t *testing.T) {
			const duration = 20 * time.Second
			network := newVirtualNetwork(t, 0)
			server := network.startServer(netem.AccessLink{})
			var ports []*transport.Endpoint
			for port := range uint16(1024) {
				ports = append(ports, network.startHost(netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), 1+port), netem.AccessLink{}, transport.Config{}))
			}
			waitForFlood := workload{ports, server, class, sampleSize, 200, duration}.startCalls(t)
			time.Sleep(2 * time.Second)
			others := workload{network.startClients(100, 20, transport.Config{}), server, transport.ClassLookup, sampleSize, 5, duration}.startCalls(t)()
			// The host still gets the capacity that the others leave.
			if floodCount := len(waitForFlood().latencies); others.countFailures() > 0 || floodCount < 150 {
				t.Errorf("%d of %d other calls failed, floodCount=%d, expected 0 and at least 150", others.countFailures(), others.callCount, floodCount)
			}
		})
	}
}

func TestKnownIssueAHundredHostsTakeTheCapacityForLookups(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		const duration = 20 * time.Second
		network := newVirtualNetwork(t, 0)
		server := network.startServer(netem.AccessLink{})
		waitForFlood := workload{network.startClients(1000, 100, transport.Config{}), server, transport.ClassRecords, sampleSize, 200, duration}.startCalls(t)
		time.Sleep(2 * time.Second)
		others := workload{network.startClients(100, 20, transport.Config{}), server, transport.ClassLookup, sampleSize, 5, duration}.startCalls(t)()
		if waitForFlood(); others.countFailures() > 0 {
			failure = fmt.Errorf("%d of %d other calls failed", others.countFailures(), others.callCount)
		}
	})
	knownissue.Report(t, "lookup-flood", failure)
}

func TestUnvalidatedFloodCostsOthersAtMostOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, firstForgedPort = 15 * time.Second, 1000
		network := newVirtualNetwork(t, 0)
		server := network.startServer(netem.AccessLink{})
		// Like forged addresses, these sources never see a token.
		network.emulator.SetPartition(func(_, to netip.AddrPort) bool { return to.Port() >= firstForgedPort })
		waitForFlood := workload{network.startClients(firstForgedPort, 50, transport.Config{}), server, transport.ClassRound, 3500, 75, duration}.startCalls(t)
		waitForLookups := workload{network.startClients(100, 50, transport.Config{}), server, transport.ClassLookup, sampleSize, 5, duration}.startCalls(t)
		votes := workload{network.startClients(200, 50, transport.Config{}), server, transport.ClassRound, 200, 5, duration}.startCalls(t)()
		for _, result := range []*workloadResult{waitForLookups(), votes} {
			if result.countFailures() > 0 || result.getPercentile(90) > 2*roundTripTime {
				t.Errorf("failureCount=%d, p90=%v, expected 0 and %v", result.countFailures(), result.getPercentile(90), 2*roundTripTime)
			}
		}
		waitForFlood()
	})
}

func TestPenaltyRefusesHostAndDefersUnvalidatedMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var validatedCount atomic.Int64
		network := newVirtualNetwork(t, 0)
		client, server := network.startPair(func(ctx context.Context, _ netip.AddrPort, request []byte) []byte {
			if transport.IsValidated(ctx) {
				validatedCount.Add(1)
			}
			transport.Charge(ctx, 2*time.Second)
			return request
		})
		for index, expected := range []error{nil, nil, transport.ErrOverloaded} {
			if _, err := client.Call(t.Context(), server.Address(), nil); !errors.Is(err, expected) {
				t.Errorf("call %d: error=%v, expected %v", index, err, expected)
			}
		}
		if delay := time.Until(client.Peers().Get(server.Address()).RetryAt); delay < time.Second {
			t.Errorf("retryAfter=%v, expected at least 1s", delay)
		}
		network.startEndpoint(3, transport.Config{}).Send(server.Address(), nil, transport.ClassRound)
		time.Sleep(2 * roundTripTime)
		if validatedCount.Load() != 2 {
			t.Errorf("validatedCount=%d, expected the second call and the one-way message", validatedCount.Load())
		}
	})
}

func TestLowerClassFailsOnlyUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, config := newVirtualNetwork(t, 0), configureServer()
		config.Handler = func(ctx context.Context, _ netip.AddrPort, _ []byte) []byte {
			if transport.LowerClass(ctx, transport.ClassBackground) != nil {
				return []byte{}
			}
			return make([]byte, transport.MaxDatagramMessageSize)
		}
		client, server := network.startEndpoint(clientPort, transport.Config{}), network.startEndpoint(serverPort, config)
		var sizes []int
		for range 10 {
			response, _ := client.Call(t.Context(), server.Address(), makeClassRequest(transport.ClassRound, 0))
			sizes = append(sizes, len(response))
		}
		if sizes[0] == 0 || !slices.Contains(sizes, 0) {
			t.Errorf("sizes=%v, expected full responses and then an empty one", sizes)
		}
	})
}

func TestOversizedStreamRequestIsNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newVirtualNetwork(t, 0)
		client, server := network.startEndpoint(clientPort, transport.Config{}), network.startServer(netem.AccessLink{})
		_, err := client.Call(t.Context(), server.Address(), make([]byte, 8<<20))
		if receivedBytes := server.Statistics().ReceivedBytes; !errors.Is(err, transport.ErrMessageTooLarge) || receivedBytes > 200_000 {
			t.Errorf("error=%v after %d bytes, expected ErrMessageTooLarge within 200000", err, receivedBytes)
		}
	})
}

func TestLyingFifthOfACohortCannotStarveWritesOrLookups(t *testing.T) {
	for _, responseSize := range []int{3000, 56_000} {
		runVirtualTest(t, fmt.Sprint(responseSize), func(t *testing.T) {
			const duration = 20 * time.Second
			network := newVirtualNetwork(t, 0)
			server, clients := network.startServer(netem.AccessLink{}), network.startClients(100, 50, transport.Config{})
			floodRate := 4 * budgetBitsPerSecond / 8 / float64(responseSize)
			defer workload{network.startClients(1000, 32, transport.Config{}), server, transport.ClassRound, responseSize, floodRate, duration}.startCalls(t)()
			time.Sleep(duration / 4)
			waitForWrites := workload{clients, server, transport.ClassControl, 1500, 10, duration / 2}.startCalls(t)
			lookups := workload{clients, server, transport.ClassRecords, sampleSize, 2, duration / 2}.startCalls(t)()
			if writes := waitForWrites(); writes.countFailures() > 0 || lookups.countFailures() > lookups.callCount/4 {
				t.Errorf("%d writes and %d of %d lookups failed, expected none and at most a quarter", writes.countFailures(), lookups.countFailures(), lookups.callCount)
			}
		})
	}
}

func TestWriteIsHandledWithoutEgressAndCountedIfShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 20
		var handledCount atomic.Uint64
		network, config := newVirtualNetwork(t, 0), configureServer()
		config.Handler = func(context.Context, netip.AddrPort, []byte) []byte {
			handledCount.Add(1)
			time.Sleep(time.Second)
			return []byte{}
		}
		client, server := network.startEndpoint(clientPort, transport.Config{}), network.startEndpoint(serverPort, config)
		for range 100 {
			server.Send(client.Address(), make([]byte, transport.MaxDatagramMessageSize), transport.ClassRound)
		}
		time.Sleep(time.Second)
		var calls sync.WaitGroup
		for range writeCount {
			calls.Go(func() { _, _ = client.Call(t.Context(), server.Address(), makeClassRequest(transport.ClassControl, 0)) })
		}
		calls.Wait()
		if shedCount := server.Statistics().ShedWrites; handledCount.Load() == 0 || shedCount == 0 || handledCount.Load()+shedCount != writeCount {
			t.Errorf("handledCount=%d, shedCount=%d, expected some of each and %d in total", handledCount.Load(), shedCount, writeCount)
		}
	})
}

func TestBurstOfFewHostsShedsNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hostCount, requestCount = 6, 6_000
		network, core, config := newVirtualNetwork(t, 0), netem.NewVirtualCore(), configureServer()
		config.Handler = func(context.Context, netip.AddrPort, []byte) []byte {
			core.SpendTime(handlerCost)
			return []byte{}
		}
		server := network.startEndpoint(serverPort, config)
		workload{network.startClients(100, hostCount, transport.Config{}), server, transport.ClassControl, 0, requestCount, time.Second}.startCalls(t)()
		if count := server.Statistics().ShedWrites; count > 0 {
			t.Errorf("ShedWrites=%d, expected 0", count)
		}
	})
}

func TestLookupsKeepTheirShareOfASaturatedEgress(t *testing.T) {
	for _, class := range []transport.Class{transport.ClassReplication, transport.ClassControl} {
		runVirtualTest(t, fmt.Sprint(class), func(t *testing.T) {
			const duration, responseSize = 12 * time.Second, 1_100
			network := newVirtualNetwork(t, 0)
			server, seekers := network.startServer(netem.AccessLink{}), network.startClients(100, 20, transport.Config{})
			workload{seekers, server, transport.ClassLookup, 0, 200, time.Second}.startCalls(t)() // The seekers obtain tokens.
			defer workload{network.startClients(1000, 200, transport.Config{}), server, class, responseSize, 2 * budgetBitsPerSecond / 8 / responseSize, duration}.startCalls(t)()
			time.Sleep(duration / 4)
			lookups := workload{seekers, server, transport.ClassRecords, sampleSize, 1, duration / 2}.startCalls(t)()
			if lookups.countFailures() > 0 || lookups.getPercentile(50) > time.Second/2 {
				t.Errorf("%d of %d lookups failed, latencies=%v; expected no failure and a median of 500 ms", lookups.countFailures(), lookups.callCount, lookups.latencies)
			}
		})
	}
}

// Headers and descriptors are in ClassReplication. Receipts fill the egress, and lookups exceed their reserve.
func TestReplicationKeepsItsShareOfASaturatedEgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, receiptSize, descriptorSize = 12 * time.Second, 1_100, 25_000
		network := newVirtualNetwork(t, 0)
		server, providers := network.startServer(netem.AccessLink{}), network.startClients(100, 20, transport.Config{})
		workload{providers, server, transport.ClassLookup, 0, 200, time.Second}.startCalls(t)() // The providers obtain tokens.
		defer workload{network.startClients(1000, 200, transport.Config{}), server, transport.ClassControl, receiptSize, 2 * budgetBitsPerSecond / 8 / receiptSize, duration}.startCalls(t)()
		defer workload{network.startClients(2000, 100, transport.Config{}), server, transport.ClassRecords, sampleSize, 20, duration}.startCalls(t)()
		time.Sleep(duration / 4)
		descriptors := workload{providers, server, transport.ClassReplication, descriptorSize, 1, duration / 2}.startCalls(t)()
		if descriptors.countFailures() > 0 {
			t.Errorf("%d of %d calls failed, expected none", descriptors.countFailures(), descriptors.callCount)
		}
	})
}
