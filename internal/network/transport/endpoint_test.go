package transport_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

// plainConn hides the socket's type, which disables segmentation offload.
type plainConn struct{ net.PacketConn }

func TestMessageSizesOverLoopback(t *testing.T) {
	var requestCount atomic.Int64
	server := startEndpoint(t, transport.Config{Handler: countRequests(&requestCount, 0)})
	client := startEndpoint(t, transport.Config{})
	plainClient := startEndpoint(t, transport.Config{Conn: plainConn{openLoopbackSocket(t)}})
	callCount := int64(0)
	for _, call := range []callFunction{client.Call, client.CallStream, plainClient.Call} {
		for _, requestSize := range []int{4, 1200, 1201, 65536, 65537, 1 << 20} {
			for _, responseSize := range []int{0, 1, 1200, 1201, 25000, 65536, 65537, 1 << 20} {
				checkCall(t, call, server, requestSize, responseSize)
				callCount++
			}
		}
	}
	if requestCount.Load() != callCount || client.Statistics().Dials != 1 {
		t.Errorf("requestCount=%d, expected %d; client=%+v, expected one dial", requestCount.Load(), callCount, client.Statistics())
	}
}

func TestSendDeliversOnceAndReceivesOnlyOneToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		received := make(chan []byte, 8)
		client, server := newVirtualNetwork(t, 0).startPair(func(_ context.Context, _ netip.AddrPort, message []byte) []byte {
			received <- message
			return message
		})
		for _, size := range []int{0, 100, 25000, 200000} {
			message := makePayload(size)
			client.Send(server.Address(), message, transport.ClassLookup)
			time.Sleep(2 * time.Second)
			if len(received) != 1 || !bytes.Equal(<-received, makePayload(size)) {
				t.Fatalf("size=%d: the message was not delivered exactly once and intact", size)
			}
			if size <= transport.MaxDatagramMessageSize && server.Statistics().SentDatagrams > 3 {
				t.Errorf("size=%d: server=%+v, expected only a token and the echoes of two probes", size, server.Statistics())
			}
		}
	})
}

func TestOversizedMessagesAreRejected(t *testing.T) {
	server := startEndpoint(t, transport.Config{Handler: func(context.Context, netip.AddrPort, []byte) []byte {
		return make([]byte, transport.MaxResponseSize+1)
	}})
	client := startEndpoint(t, transport.Config{})
	for _, requestSize := range []int{1, transport.MaxRequestSize + 1} {
		if _, err := client.Call(t.Context(), server.Address(), make([]byte, requestSize)); !errors.Is(err, transport.ErrMessageTooLarge) {
			t.Errorf("requestSize=%d: error=%v, expected ErrMessageTooLarge", requestSize, err)
		}
	}
}

func TestCallerLimitsResponseSize(t *testing.T) {
	const limit = 2 * transport.MaxDatagramMessageSize
	client, server := startEndpoint(t, transport.Config{}), startEndpoint(t, transport.Config{Handler: answerRequest})
	ctx := transport.WithCallProfile(t.Context(), transport.ClassLookup, limit)
	for responseSize, expected := range map[int]error{limit: nil, limit + 1: transport.ErrMessageTooLarge} {
		if _, err := client.Call(ctx, server.Address(), makeRequest(4, responseSize)); !errors.Is(err, expected) {
			t.Errorf("responseSize=%d: error=%v, expected %v", responseSize, err, expected)
		}
	}
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	for expected, config := range map[string]transport.Config{
		"Conn":                   {},
		"BudgetBitsPerSecond=-1": {Conn: plainConn{}, BudgetBitsPerSecond: -1},
		"MaxFlowCount=-2":        {Conn: plainConn{}, MaxFlowCount: -2},
	} {
		if _, err := transport.NewEndpoint(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected it to name %s", err, expected)
		}
	}
	_, err := startEndpoint(t, transport.Config{}).Call(t.Context(), netip.AddrPort{}, nil)
	if err == nil || !strings.Contains(err.Error(), "destination") {
		t.Errorf("error=%v, expected it to name the destination", err)
	}
}

func TestMalformedDatagramsAreCounted(t *testing.T) {
	server := startEndpoint(t, transport.Config{Handler: answerRequest})
	socket := openLoopbackSocket(t)
	invalidQUICPacket := bytes.Repeat([]byte{0xff}, 100)
	for _, datagram := range [][]byte{{1}, make([]byte, 32), bytes.Repeat([]byte{1}, 1400), invalidQUICPacket} {
		if _, err := socket.WriteToUDPAddrPort(datagram, server.Address()); err != nil {
			t.Fatal(err)
		}
	}
	checkCall(t, startEndpoint(t, transport.Config{Conn: socket}).Call, server, 4, 10)
	if count := server.Statistics().MalformedDatagrams; count != 3 {
		t.Errorf("MalformedDatagrams=%d, expected 3", count)
	}
}

func TestCloseEndsCallsAndHandlers(t *testing.T) {
	var runningCount atomic.Int64
	started := make(chan struct{}, 2)
	server := startEndpoint(t, transport.Config{Handler: func(ctx context.Context, _ netip.AddrPort, _ []byte) []byte {
		runningCount.Add(1)
		defer runningCount.Add(-1)
		started <- struct{}{}
		<-ctx.Done()
		return nil
	}})
	client := startEndpoint(t, transport.Config{})
	results := make(chan error, 3)
	runCall := func(call callFunction) {
		_, err := call(t.Context(), server.Address(), nil)
		results <- err
	}
	for _, call := range []callFunction{client.Call, client.CallStream} {
		go runCall(call)
		<-started
	}
	closeEndpoint(t, client)
	closeEndpoint(t, server)
	runCall(client.CallStream)
	for range cap(results) {
		if err := <-results; !errors.Is(err, transport.ErrClosed) || runningCount.Load() != 0 {
			t.Errorf("error=%v, runningCount=%d, expected ErrClosed and 0", err, runningCount.Load())
		}
	}
}

func TestStreamCallRecoversFromServerRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newVirtualNetwork(t, 0)
		config := transport.Config{Handler: answerRequest, Secret: []byte("secret")}
		client, server := network.startEndpoint(clientPort, transport.Config{}), network.startEndpoint(serverPort, config)
		checkCall(t, client.CallStream, server, 100, 100)
		time.Sleep(time.Second)
		closeEndpoint(t, server)
		server = network.startEndpoint(serverPort, config)
		// One round trip each for the stateless reset, the handshake and the call.
		if duration := checkCall(t, client.CallStream, server, 100, 100); duration != 3*roundTripTime {
			t.Errorf("duration=%v, expected %v", duration, 3*roundTripTime)
		}
	})
}

func TestStreamCallRecoversFromPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newVirtualNetwork(t, 0)
		client, server := network.startPair(answerRequest)
		checkCall(t, client.CallStream, server, 100, 100)
		network.emulator.SetPartition(func(_, _ netip.AddrPort) bool { return true })
		if _, err := client.CallStream(t.Context(), server.Address(), makeRequest(200000, 0)); !errors.Is(err, transport.ErrTimeout) {
			t.Errorf("error=%v, expected ErrTimeout", err)
		}
		network.emulator.SetPartition(nil)
		if duration := checkCall(t, client.CallStream, server, 100, 100); duration != 2*roundTripTime {
			t.Errorf("duration=%v, expected %v", duration, 2*roundTripTime)
		}
	})
}

func TestStreamsAreReleasedAfterUseAndCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := newVirtualNetwork(t, 0.005).startPair(answerRequest)
		const callCount = 300 // More than a connection's stream limit.
		for range callCount {
			ctx, cancel := context.WithTimeout(t.Context(), roundTripTime)
			if _, err := client.CallStream(ctx, server.Address(), nil); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("error=%v, expected DeadlineExceeded", err)
			}
			cancel()
		}
		measureCalls(t, client.CallStream, server, callCount)
		if dialCount := client.Statistics().Dials; dialCount != 1 {
			t.Errorf("dialCount=%d, expected 1", dialCount)
		}
	})
}

func TestConnectionCacheEvictsLeastRecentlyUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newVirtualNetwork(t, 0)
		client := network.startEndpoint(clientPort, transport.Config{})
		client.SetConnectionCapacity(2)
		var servers [3]*transport.Endpoint
		for index := range servers {
			servers[index] = network.startEndpoint(uint16(serverPort+index), transport.Config{Handler: answerRequest})
		}
		for _, index := range []int{0, 1, 0, 2, 0, 1} {
			checkCall(t, client.CallStream, servers[index], 4, 0)
		}
		if dialCount := client.Statistics().Dials; dialCount != 4 {
			t.Errorf("dialCount=%d, expected 4", dialCount)
		}
	})
}

func TestBulkResponseSurvivesLoss(t *testing.T) {
	for _, loss := range []float64{0, 0.005} {
		synctest.Test(t, func(t *testing.T) {
			client, server := newVirtualNetwork(t, loss).startPair(answerRequest)
			streamDuration := checkCall(t, client.Call, server, 4, 2<<20)
			var pagedDuration time.Duration
			for range 32 {
				pagedDuration += checkCall(t, client.Call, server, 4, transport.MaxDatagramMessageSize)
			}
			t.Logf("loss=%v: 2 MiB took %v in one response and %v in sequential pages", loss, streamDuration, pagedDuration)
		})
	}
}

func TestStalledStreamsTimeOutAndLeaveDatagramQuotasFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newVirtualNetwork(t, 0)
		client, server := network.startPair(countRequests(new(atomic.Int64), roundTripTime))
		checkCall(t, client.Call, server, 4, 0)
		var streams sync.WaitGroup
		for index := range uint16(17) { // 17 times 256 streams take more than half of the total quota.
			staller := network.startEndpoint(serverPort+1+index, transport.Config{})
			for range 256 {
				stream, err := staller.OpenStalledStream(t.Context(), server.Address())
				if err != nil {
					t.Fatal(err)
				}
				streams.Go(func() { _, _ = stream.Read(make([]byte, 1)) })
			}
		}
		openedAt := time.Now()
		time.Sleep(time.Second)
		rejectedCount := countOverloads(t, client.Call, server, 512, 0)
		if streams.Wait(); rejectedCount != 0 || time.Since(openedAt) > 6*time.Second {
			t.Errorf("rejectedCount=%d, streams were reset after %v, expected 0 and about 5s", rejectedCount, time.Since(openedAt))
		}
	})
}

func TestHandlerLearnsWhetherSourceIsValidated(t *testing.T) {
	server := startEndpoint(t, transport.Config{Handler: func(ctx context.Context, _ netip.AddrPort, _ []byte) []byte {
		return strconv.AppendBool(nil, transport.IsValidated(ctx))
	}})
	client := startEndpoint(t, transport.Config{})
	for index, call := range []callFunction{client.Call, client.Call, client.CallStream} {
		if response, err := call(t.Context(), server.Address(), nil); string(response) != strconv.FormatBool(index > 0) {
			t.Errorf("call %d: validated=%q, error=%v", index, response, err)
		}
	}
}
