package transport_test

import (
	"context"
	"errors"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

func TestCallDurationInVirtualTime(t *testing.T) {
	// The largest messages exceed the first burst of the pacer.
	const firstTimeout, maxPacingDelay = 120 * time.Millisecond, 6 * time.Millisecond
	for name, test := range map[string]struct {
		hasToken                  bool
		requestSize, responseSize int
		lossyPort                 uint16
		lostCount                 int
		expected                  time.Duration
	}{
		"first response at the amplification limit":    {false, 40, 3600, 0, 0, roundTripTime},
		"first response above the amplification limit": {false, 40, 3601, 0, 0, 2 * roundTripTime},
		"large first request":                          {false, 65536, 100, 0, 0, roundTripTime},
		"large response with a token":                  {true, 40, 65536, 0, 0, roundTripTime},
		"response loss within parity":                  {true, 40, 25000, serverPort, 2, roundTripTime},
		"request loss within parity":                   {true, 25000, 40, clientPort, 2, roundTripTime},
		"response loss beyond parity":                  {true, 40, 25000, serverPort, 3, 2 * roundTripTime},
		"request loss beyond parity":                   {true, 25000, 40, clientPort, 3, 2 * roundTripTime},
		"lost small request":                           {true, 40, 40, clientPort, 1, firstTimeout + roundTripTime},
		"lost small response":                          {true, 40, 40, serverPort, 1, firstTimeout + roundTripTime},
		"entirely lost request":                        {true, 25000, 40, clientPort, 23, firstTimeout + 2*roundTripTime},
		"entirely lost response":                       {true, 40, 25000, serverPort, 23, firstTimeout + 3*roundTripTime},
	} {
		runVirtualTest(t, name, func(t *testing.T) {
			var requestCount atomic.Int64
			network := newVirtualNetwork(t, 0)
			client, server := network.startPair(countRequests(&requestCount, 0))
			if test.hasToken {
				checkCall(t, client.Call, server, 4, 0)
			}
			requestCount.Store(0)
			network.dropNextDatagrams(test.lossyPort, test.lostCount)
			duration := checkCall(t, client.Call, server, test.requestSize, test.responseSize)
			if duration < test.expected || duration > test.expected+maxPacingDelay || requestCount.Load() != 1 {
				t.Errorf("duration=%v, requestCount=%d, expected %v and 1", duration, requestCount.Load(), test.expected)
			}
		})
	}
}

func runVirtualTest(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func TestSlowHandlerRunsOnceAndIsExcludedFromRoundTripTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handlerDelay = 8 * time.Second
		var requestCount atomic.Int64
		client, server := newVirtualNetwork(t, 0).startPair(countRequests(&requestCount, handlerDelay))
		duration := checkCall(t, client.Call, server, 500, 30000)
		if pollCount := client.Statistics().Retransmissions; pollCount > 8 {
			t.Errorf("pollCount=%d, expected at most one per second", pollCount)
		}
		measured := client.Peers().Get(server.Address()).RoundTrip
		if duration != handlerDelay+roundTripTime || requestCount.Load() != 1 || measured != roundTripTime {
			t.Errorf("duration=%v, requestCount=%d, roundTripTime=%v", duration, requestCount.Load(), measured)
		}
	})
}

func TestSpuriousTimeoutDoesNotRepeatResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := newVirtualNetwork(t, 0).startPair(countRequests(new(atomic.Int64), 60*time.Millisecond))
		checkCall(t, client.Call, server, 4, 0)
		checkCall(t, client.Call, server, 4, 25000)
		time.Sleep(time.Second)
		const probeCount = 2
		const expected = 1 + 23 + 1 + probeCount
		if sentCount := server.Statistics().SentDatagrams; client.Statistics().Retransmissions != 1 || sentCount != expected {
			t.Errorf("client=%+v, server sent %d datagrams, expected %d", client.Statistics(), sentCount, expected)
		}
	})
}

func TestCallsSurviveHeavyLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		client, server := newVirtualNetwork(t, 0.1).startPair(countRequests(&requestCount, 0))
		const callCount = 300
		for index := range callCount {
			checkCall(t, client.Call, server, 4+index*211, index*7919%65536)
		}
		if requestCount.Load() != callCount {
			t.Errorf("requestCount=%d, expected %d", requestCount.Load(), callCount)
		}
	})
}

// With seed 1 the run is deterministic. Of 4,000 calls, 0.02% are expected to be delayed with both kinds of
// redundancy, and 0.5% with parity alone; another seed would miss a bound with probability below 1e-4.
func TestRedundancyAvoidsRetransmissions(t *testing.T) {
	for name, test := range map[string]struct {
		duplicateRequest       bool
		minDelayed, maxDelayed int
	}{
		"parity":                       {false, 4, 45},
		"parity and duplicate request": {true, 0, 8},
	} {
		runVirtualTest(t, name, func(t *testing.T) {
			network := newVirtualNetwork(t, 0.005)
			client := network.startEndpoint(clientPort, transport.Config{})
			server := network.startEndpoint(serverPort, transport.Config{Handler: answerRequest})
			call := func(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
				return client.Call(transport.WithCallOptions(ctx, transport.CallOptions{DuplicateRequest: test.duplicateRequest}), to, request)
			}
			if delayedCount := measureCalls(t, call, server, 4000); delayedCount < test.minDelayed || delayedCount > test.maxDelayed {
				t.Errorf("delayedCount=%d, expected %d to %d", delayedCount, test.minDelayed, test.maxDelayed)
			}
		})
	}
}

// measureCalls logs the latency of 25 kB responses and returns how many took more than one round trip.
func measureCalls(t *testing.T, call callFunction, server *transport.Endpoint, callCount int) int {
	t.Helper()
	durations := make([]time.Duration, callCount)
	for index := range durations {
		durations[index] = checkCall(t, call, server, 800, 25000)
	}
	slices.Sort(durations)
	undelayedCount, _ := slices.BinarySearch(durations, roundTripTime+1)
	statistics := server.Statistics()
	t.Logf("delayed=%d/%d p50=%v p99=%v p99.9=%v bytesPerCall=%d", callCount-undelayedCount, callCount, durations[callCount/2],
		durations[callCount*99/100], durations[callCount*999/1000], int(statistics.SentBytes+statistics.ReceivedBytes)/callCount)
	return callCount - undelayedCount
}

func TestNilResponseSendsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := newVirtualNetwork(t, 0).startPair(answerRequest)
		_, err := client.Call(t.Context(), server.Address(), nil)
		if !errors.Is(err, transport.ErrTimeout) || server.Statistics().SentBytes != 0 {
			t.Errorf("Call: error=%v, server=%+v", err, server.Statistics())
		}
		if _, err = client.CallStream(t.Context(), server.Address(), nil); !errors.Is(err, transport.ErrTimeout) {
			t.Errorf("CallStream: error=%v, expected ErrTimeout", err)
		}
	})
}

func TestUnvalidatedAddressReceivesAtMostThreeTimesItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newVirtualNetwork(t, 0)
		network.emulator.SetPartition(func(from, _ netip.AddrPort) bool { return from.Port() == serverPort })
		for _, requestSize := range []int{4, 700, 5000} {
			for _, responseSize := range []int{0, 100, 3600, 14000, 65536, 100000} {
				client, server := network.startPair(answerRequest)
				ctx := transport.WithCallOptions(t.Context(), transport.CallOptions{SmallResponse: requestSize == 4})
				_, err := client.Call(ctx, server.Address(), makeRequest(requestSize, responseSize))
				if counts := server.Statistics(); err == nil || counts.SentBytes == 0 || counts.SentBytes > 3*counts.ReceivedBytes {
					t.Errorf("requestSize=%d, responseSize=%d: error=%v, server=%+v", requestSize, responseSize, err, counts)
				}
			}
		}
	})
}

func TestTokenOutlivesCanceledCallAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := newVirtualNetwork(t, 0).startPair(answerRequest)
		time.Sleep(50 * time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), roundTripTime/4)
		defer cancel()
		if _, err := client.Call(ctx, server.Address(), makeRequest(4, 0)); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error=%v, expected DeadlineExceeded", err)
		}
		for index, idleTime := range []time.Duration{59 * time.Minute, 61 * time.Minute} {
			time.Sleep(idleTime)
			if duration := checkCall(t, client.Call, server, 4, 25000); duration != time.Duration(index+1)*roundTripTime {
				t.Errorf("idleTime=%v: duration=%v, expected %d round trips", idleTime, duration, index+1)
			}
		}
	})
}

func TestCallRestartsWhenServerLosesState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newVirtualNetwork(t, 0)
		client, server := network.startPair(func(context.Context, netip.AddrPort, []byte) []byte { return make([]byte, 3000) })
		network.dropNextDatagrams(serverPort, 2)
		time.AfterFunc(roundTripTime+time.Millisecond, func() {
			network.startEndpoint(serverPort, transport.Config{Handler: answerRequest})
		})
		checkCall(t, client.Call, server, 4, 3000) // Fails if fragments of the two responses are mixed.
	})
}

func countOverloads(t *testing.T, call callFunction, server *transport.Endpoint, callCount, responseSize int) int64 {
	t.Helper()
	var calls sync.WaitGroup
	var rejectedCount atomic.Int64
	for range callCount {
		calls.Go(func() {
			if _, err := call(t.Context(), server.Address(), makeRequest(4, responseSize)); errors.Is(err, transport.ErrOverloaded) {
				rejectedCount.Add(1)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	return rejectedCount.Load()
}

func TestBusySourceIsRejectedWithoutAffectingOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newVirtualNetwork(t, 0)
		client, server := network.startPair(countRequests(new(atomic.Int64), time.Second))
		checkCall(t, client.Call, server, 4, 0)
		var otherCall sync.WaitGroup
		defer otherCall.Wait()
		otherCall.Go(func() {
			time.Sleep(roundTripTime)
			checkCall(t, network.startEndpoint(3, transport.Config{}).Call, server, 4, 10)
		})
		const callCount, maxRunningCount = 1500, 1405 // A sixth of the memory for requests.
		if rejectedCount := countOverloads(t, client.Call, server, callCount, 10); rejectedCount != callCount-maxRunningCount {
			t.Errorf("rejectedCount=%d, expected %d", rejectedCount, callCount-maxRunningCount)
		}
	})
}

func TestFlowCountIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newVirtualNetwork(t, 0)
		client := network.startEndpoint(clientPort, transport.Config{MaxFlowCount: 1})
		first := network.startEndpoint(2, transport.Config{Handler: answerRequest})
		second := network.startEndpoint(3, transport.Config{Handler: answerRequest})
		checkCall(t, client.Call, first, 4, 0)
		if countOverloads(t, client.Call, second, 1, 0) != 1 || second.Statistics().ReceivedDatagrams != 0 {
			t.Error("a second destination was contacted with MaxFlowCount=1")
		}
		checkCall(t, client.Call, first, 4, 0)
		time.Sleep(2 * time.Minute)
		checkCall(t, client.Call, second, 4, 0)
	})
}

func TestRedundantCallIsRetransmittedLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := newVirtualNetwork(t, 0).startPair(countRequests(new(atomic.Int64), 500*time.Millisecond))
		_, err := client.Call(transport.WithCallOptions(t.Context(), transport.CallOptions{IsRedundant: true}), server.Address(), makeRequest(4, 4))
		if sentCount := client.Statistics().SentDatagrams; err != nil || sentCount != 1 {
			t.Errorf("sentCount=%d, err=%v, expected one datagram", sentCount, err)
		}
	})
}

func TestCallEachReportsEveryOutcomeWithoutGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serverCount, timeout = 160, 2 * time.Second
		network := newVirtualNetwork(t, 0.05)
		client := network.startEndpoint(clientPort, transport.Config{})
		recipients := []netip.AddrPort{getLoopbackAddress(serverPort)} // Nothing listens there.
		for index := range uint16(serverCount) {
			recipients = append(recipients, network.startEndpoint(serverPort+1+index, transport.Config{Handler: answerRequest}).Address())
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		initialCount := runtime.NumGoroutine()
		time.AfterFunc(roundTripTime/4, func() {
			if addedCount := runtime.NumGoroutine() - initialCount; addedCount > serverCount/10 {
				t.Errorf("%d calls added %d goroutines", serverCount, addedCount)
			}
		})
		outcomes := map[int]error{}
		transport.CallEach(ctx, client, recipients, makeRequest(4, 100), func(index int, response []byte, err error) {
			outcomes[index] = err
			if index > 0 && len(response) != 100 {
				t.Errorf("index=%d: received %d bytes, error %v", index, len(response), err)
			}
		})
		if len(outcomes) != len(recipients) || !errors.Is(outcomes[0], context.DeadlineExceeded) {
			t.Errorf("outcomeCount=%d, first=%v, expected %d and DeadlineExceeded", len(outcomes), outcomes[0], len(recipients))
		}
	})
}

func TestProgressCoversDatagramsAndStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := newVirtualNetwork(t, 0).startPair(answerRequest)
		for _, responseSize := range []int{25_000, 200_000} {
			var reports []int
			ctx := transport.WithSupervision(t.Context(), transport.Supervision{OnProgress: func(receivedBytes, _ int) { reports = append(reports, receivedBytes) }})
			_, err := client.Call(ctx, server.Address(), makeRequest(4, responseSize))
			if err != nil || len(reports) < 2 || !slices.IsSorted(reports) || slices.Max(reports) != responseSize {
				t.Errorf("responseSize=%d: reports=%v, error=%v", responseSize, reports, err)
			}
		}
	})
}

func TestBackoffOutlastsACallAndEndsWithAReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 10
		network := newVirtualNetwork(t, 0)
		client := network.startEndpoint(clientPort, transport.Config{})
		for range callCount {
			if _, err := client.Call(t.Context(), getLoopbackAddress(serverPort), nil); !errors.Is(err, transport.ErrTimeout) {
				t.Errorf("error=%v, expected ErrTimeout", err)
			}
		}
		if sentCount := client.Statistics().SentDatagrams; sentCount > 2*callCount+3 {
			t.Errorf("sentCount=%d, expected 2 for each call but the first", sentCount)
		}
		server := network.startEndpoint(serverPort, transport.Config{Handler: answerRequest})
		checkCall(t, client.Call, server, 4, 0)
		network.dropNextDatagrams(clientPort, 1)
		if duration := checkCall(t, client.Call, server, 4, 0); duration > 3*roundTripTime {
			t.Errorf("duration=%v, expected at most %v", duration, 3*roundTripTime)
		}
	})
}

// reversingSocket delivers the datagrams that are written within reorderingDelay in reverse order, spread over as long again.
type reversingSocket struct {
	transport.BatchConn
	mutex sync.Mutex
	held  [][]byte
}

const reorderingDelay = 3 * time.Millisecond

func (s *reversingSocket) WriteBatch(datagrams []byte, datagramSize int, to transport.Route) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.held) == 0 {
		time.AfterFunc(reorderingDelay, func() { s.releaseDatagrams(to) })
	}
	s.held = slices.AppendSeq(s.held, slices.Chunk(slices.Clone(datagrams), datagramSize))
	return nil
}

func (s *reversingSocket) releaseDatagrams(to transport.Route) {
	s.mutex.Lock()
	held := s.held
	s.held = nil
	s.mutex.Unlock()
	for _, datagram := range slices.Backward(held) {
		_ = s.BatchConn.WriteBatch(datagram, len(datagram), to) // It fails only after the test.
		time.Sleep(reorderingDelay / time.Duration(len(held)))
	}
}

func TestReorderedFragmentsDoNotCountAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newVirtualNetwork(t, 0)
		client := network.startEndpoint(clientPort, transport.Config{})
		conn := &reversingSocket{BatchConn: network.emulator.Wrap(network.memory.Listen(getLoopbackAddress(serverPort)))}
		server := startEndpoint(t, transport.Config{Conn: conn, Handler: answerRequest})
		checkCall(t, client.Call, server, 4, 0)
		for index := range 20 {
			// The first calls show the reordering.
			if duration := checkCall(t, client.Call, server, 4, 48_000); index >= 3 && duration >= 2*roundTripTime {
				t.Fatalf("index=%d: duration=%v, expected one round trip", index, duration)
			}
		}
		time.Sleep(time.Second)
	})
}
