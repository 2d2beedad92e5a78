package transport_test

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/netem"
)

func TestOverloadedUplinkKeepsGoodputAndRounds(t *testing.T) {
	const duration, recoveryTime = 20 * time.Second, 2 * time.Second
	for name, test := range map[string]struct {
		link            netem.AccessLink
		minGoodputShare float64
	}{
		"2 Mbit":                    {netem.AccessLink{UplinkBitsPerSecond: 2e6}, 0.85},
		"2 Mbit with a long queue":  {netem.AccessLink{UplinkBitsPerSecond: 2e6, QueueDelay: time.Second}, 0.85},
		"2 Mbit with a short queue": {netem.AccessLink{UplinkBitsPerSecond: 2e6, QueueDelay: 25 * time.Millisecond}, 0.5},
		"10 Mbit":                   {netem.AccessLink{UplinkBitsPerSecond: 10e6}, 0.85},
		"50 Mbit with burst loss":   {netem.AccessLink{UplinkBitsPerSecond: 50e6, BurstLoss: 0.01}, 0.85},
	} {
		for _, loadFactor := range []float64{2, 4, 10} {
			runVirtualTest(t, fmt.Sprintf("%s at %v times", name, loadFactor), func(t *testing.T) {
				network := newVirtualNetwork(t, 0.002)
				server, clients := network.startServer(test.link), network.startClients(100, 100, transport.Config{})
				capacity := min(float64(test.link.UplinkBitsPerSecond), 0.85*budgetBitsPerSecond) / sampleBits
				waitForLookups := workload{clients, server, transport.ClassRecords, sampleSize, loadFactor * capacity, duration}.startCalls(t)
				waitForVotes := workload{network.startClients(10, 4, transport.Config{}), server, transport.ClassRound, 200, 10, duration}.startCalls(t)
				peak, egress := measurePeakEgress(server, duration), server.GetEgress()
				lookups, votes := waitForLookups(), waitForVotes()
				time.Sleep(recoveryTime)
				later := workload{clients, server, transport.ClassRecords, sampleSize, capacity / 8, duration / 4}.startCalls(t)()

				goodputShare := float64(len(lookups.latencies)) / duration.Seconds() / capacity
				t.Logf("goodputShare=%.2f lookupMedian=%v voteMedian=%v voteP90=%v voteP99=%v lostVotes=%d peak=%d laterFailures=%d egress=%+v", goodputShare,
					lookups.getPercentile(50), votes.getPercentile(50), votes.getPercentile(90), votes.getPercentile(99), votes.countFailures(), peak, later.countFailures(), egress)
				if goodputShare < test.minGoodputShare || peak > budgetBitsPerSecond || later.countFailures() > 0 {
					t.Errorf("expected goodputShare=%v within the budget, and no failure after the overload", test.minGoodputShare)
				}
				if votes.countFailures() > 0 || votes.getPercentile(90) > roundTripTime+150*time.Millisecond {
					t.Error("expected every vote, and 90% of them with at most 150 ms of delay")
				}
			})
		}
	}
}

func TestCoordinatorLearnsItsUplink(t *testing.T) {
	for _, bitsPerSecond := range []int{2e6, 10e6, 50e6} {
		runVirtualTest(t, fmt.Sprint(bitsPerSecond), func(t *testing.T) {
			const memberCount, turnCount = 160, 6
			var deliveredCount atomic.Int64
			network := newVirtualNetwork(t, 0)
			coordinator := network.startServer(netem.AccessLink{UplinkBitsPerSecond: int64(bitsPerSecond)})
			members := network.startClients(100, memberCount, transport.Config{Handler: func(context.Context, netip.AddrPort, []byte) []byte {
				deliveredCount.Add(1)
				return nil
			}})
			for turn := range turnCount {
				for _, member := range members {
					coordinator.Send(member.Address(), make([]byte, 1100), transport.ClassRound)
				}
				time.Sleep(18 * time.Second)
				count, egress := deliveredCount.Swap(0), coordinator.GetEgress()
				t.Logf("turn=%d deliveredCount=%d egress=%+v", turn, count, egress)
				if turn > 0 && (count != memberCount || egress.IsLinkLimited != (bitsPerSecond < budgetBitsPerSecond)) {
					t.Errorf("turn=%d: expected all messages, and IsLinkLimited only below the budget", turn)
				}
			}
		})
	}
}

func TestBulkTransferKeepsBudgetAndYieldsToRounds(t *testing.T) {
	for _, bitsPerSecond := range []float64{2e6, 50e6} {
		runVirtualTest(t, fmt.Sprint(bitsPerSecond), func(t *testing.T) {
			const duration = 20 * time.Second
			network := newVirtualNetwork(t, 0)
			server, clients := network.startServer(netem.AccessLink{UplinkBitsPerSecond: int64(bitsPerSecond)}), network.startClients(100, 1, transport.Config{})
			var transfer sync.WaitGroup
			transfer.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), duration)
				defer cancel()
				size := int(0.75 * min(bitsPerSecond, budgetBitsPerSecond) / 8 * duration.Seconds())
				if _, err := clients[0].CallStream(ctx, server.Address(), makeClassRequest(transport.ClassControl, size)); err != nil {
					t.Errorf("transfer of %d bytes: %v", size, err)
				}
			})
			waitForVotes := workload{clients, server, transport.ClassRound, 200, 10, duration}.startCalls(t)
			peak, votes := measurePeakEgress(server, duration), waitForVotes()
			transfer.Wait()
			t.Logf("peak=%d voteP90=%v", peak, votes.getPercentile(90))
			if peak > budgetBitsPerSecond || votes.countFailures() > 0 || votes.getPercentile(90) > roundTripTime+150*time.Millisecond {
				t.Errorf("failureCount=%d, expected every vote on time, within the budget", votes.countFailures())
			}
		})
	}
}

// measureSampleBytes returns the bytes that shardCount servers send for sampleCount samples, lost ones included.
func measureSampleBytes(t *testing.T, link netem.AccessLink, shardCount uint16, sampleCount int) (sentBytes uint64) {
	t.Helper()
	network := newVirtualNetwork(t, 0)
	client, servers := network.startHost(getLoopbackAddress(clientPort), link, transport.Config{}), network.startClients(100, shardCount, transport.Config{Handler: answerRequest})
	for range sampleCount {
		startedAt := time.Now()
		checkCall(t, client.Call, servers[0], 100, 3000)
		var fetches sync.WaitGroup
		for _, server := range servers {
			fetches.Go(func() { checkCall(t, client.Call, server, 200, sampleSize/len(servers)) })
		}
		fetches.Wait()
		if duration := time.Since(startedAt); duration > 3*time.Second {
			t.Errorf("duration=%v, expected at most 3s", duration)
		}
		time.Sleep(time.Second)
	}
	for _, endpoint := range append(servers, client) {
		sentBytes += endpoint.Statistics().SentBytes
	}
	return sentBytes
}

func TestSlowDownlinkWastesFewBytes(t *testing.T) {
	for _, bitsPerSecond := range []int64{256e3, 512e3, 2e6} {
		for _, queueDelay := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 2 * time.Second} {
			for _, shardCount := range []uint16{1, 4} {
				runVirtualTest(t, fmt.Sprint(bitsPerSecond, queueDelay, shardCount), func(t *testing.T) {
					link := netem.AccessLink{DownlinkBitsPerSecond: bitsPerSecond, UplinkBitsPerSecond: bitsPerSecond, QueueDelay: queueDelay}
					for _, sampleCount := range []int{1, 10} {
						startedAt := time.Now()
						slowBytes := measureSampleBytes(t, link, shardCount, sampleCount)
						meanDuration := time.Since(startedAt)/time.Duration(sampleCount) - time.Second
						ratio := float64(slowBytes) / float64(measureSampleBytes(t, netem.AccessLink{}, shardCount, sampleCount))
						t.Logf("bitsPerSecond=%d queue=%v shardCount=%d sampleCount=%d: ratio=%.2f duration=%v", bitsPerSecond, queueDelay, shardCount, sampleCount, ratio, meanDuration)
						if ratio > 1.5 {
							t.Error("expected at most 1.5 times the bytes of a fast link")
						}
					}
				})
			}
		}
	}
}

func TestWindowReopensAfterBurstLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newVirtualNetwork(t, 0)
		client, server := network.startPair(answerRequest)
		checkCall(t, client.Call, server, 4, 0)
		network.dropNextDatagrams(serverPort, 15)
		checkCall(t, client.Call, server, 4, sampleSize)
		if duration := checkCall(t, client.Call, server, 4, sampleSize); duration != roundTripTime {
			t.Errorf("duration=%v, expected %v", duration, roundTripTime)
		}
	})
}

func TestRateRecoversFromDelayThatWasNotItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const phaseDuration = 10 * time.Second
		network, config := newVirtualNetwork(t, 0), configureServer()
		config.BudgetBitsPerSecond = 0
		server := network.startEndpoint(serverPort, config)
		runPhase := func(firstPort uint16, perSecond float64) *workloadResult {
			clients := network.startClients(firstPort, uint16(perSecond*phaseDuration.Seconds()), transport.Config{})
			return workload{clients, server, transport.ClassLookup, 3000, perSecond, phaseDuration}.startCalls(t)()
		}
		for index, jitter := range []time.Duration{0, 800 * time.Millisecond, 0} {
			if err := network.emulator.SetLinks([][]netem.Link{{{Delay: roundTripTime / 2, Jitter: jitter}}}); err != nil {
				t.Fatal(err)
			}
			runPhase(uint16(1000*(index+1)), 10)
		}
		if result := runPhase(10_000, 100); result.countFailures() > result.callCount/10 {
			t.Errorf("%d of %d first calls failed, expected at most a tenth; egress=%+v", result.countFailures(), result.callCount, server.GetEgress())
		}
	})
}

func TestReplicationRecoversSoonAfterDisturbance(t *testing.T) {
	const recoveryTime, updatesPerSecond = 5 * time.Second, 10
	healthy := netem.Link{Delay: roundTripTime / 2, Jitter: 5 * time.Millisecond}
	for name, disturbed := range map[string]netem.Link{
		"queue of other hosts": {Delay: 400 * time.Millisecond, Jitter: 100 * time.Millisecond},
		"heavy loss":           {Delay: healthy.Delay, Loss: 0.4},
		"queue and loss":       {Delay: 400 * time.Millisecond, Jitter: 100 * time.Millisecond, Loss: 0.3},
		"partition":            {Loss: 1},
	} {
		for _, duration := range []time.Duration{8 * time.Second, 20 * time.Second, 90 * time.Second} {
			runVirtualTest(t, fmt.Sprint(name, " for ", duration), func(t *testing.T) {
				network := newVirtualNetwork(t, 0)
				server, clients := network.startServer(netem.AccessLink{}), network.startClients(100, 100, transport.Config{})
				runPhase := func(link netem.Link, duration time.Duration) func() *workloadResult {
					if err := network.emulator.SetLinks([][]netem.Link{{link}}); err != nil {
						t.Fatal(err)
					}
					waitForResult := workload{clients, server, transport.ClassReplication, sampleSize, updatesPerSecond, duration}.startCalls(t)
					t.Cleanup(func() { waitForResult() })
					time.Sleep(duration)
					return waitForResult
				}
				runPhase(healthy, 12*time.Second)
				runPhase(disturbed, duration)
				disturbedEgress := server.GetEgress()
				runPhase(healthy, recoveryTime)
				egress := server.GetEgress()
				result := runPhase(healthy, recoveryTime)()
				t.Logf("bitsPerSecond=%d, then %d; failureCount=%d of %d", disturbedEgress.BitsPerSecond, egress.BitsPerSecond, result.countFailures(), result.callCount)
				if result.countFailures() > result.callCount/5 || server.GetEgress().IsLinkLimited {
					t.Errorf("expected at most a fifth to fail after %v, and the full rate after %v", recoveryTime, 2*recoveryTime)
				}
			})
		}
	}
}

func TestSlowUplinkDropsDatagramsOnlyAtTheStartOfAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bitsPerSecond, maxDroppedCount = 1e6, 385
		network := newVirtualNetwork(t, 0)
		server, clients := network.startServer(netem.AccessLink{UplinkBitsPerSecond: bitsPerSecond}), network.startClients(100, 100, transport.Config{})
		workload{clients, server, transport.ClassRecords, sampleSize, 4 * bitsPerSecond / sampleBits, 70 * time.Second}.startCalls(t)()
		time.Sleep(time.Second)
		droppedCount := server.Statistics().SentDatagrams
		for _, client := range clients {
			droppedCount -= client.Statistics().ReceivedDatagrams
		}
		if droppedCount > maxDroppedCount {
			t.Errorf("droppedCount=%d, expected at most %d", droppedCount, maxDroppedCount)
		}
	})
}
