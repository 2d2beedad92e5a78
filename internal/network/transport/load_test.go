package transport_test

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/netem"
)

const (
	budgetBitsPerSecond = 5_000_000
	// sampleSize is the response with 50 records, and sampleBits its size on the link.
	sampleSize = 27_000
	sampleBits = 8 * 25 * 1234
	// handlerCost is the declared CPU time of every request.
	handlerCost = time.Millisecond
)

// makeClassRequest returns a request for a server that configureServer has configured.
func makeClassRequest(class transport.Class, responseSize int) []byte {
	return binary.BigEndian.AppendUint32([]byte{byte(class)}, uint32(responseSize))
}

func configureServer() transport.Config {
	return transport.Config{
		BudgetBitsPerSecond: budgetBitsPerSecond,
		GetProfile: func(prefix []byte) transport.RequestProfile {
			return transport.RequestProfile{Class: transport.Class(prefix[0]), Cost: handlerCost, MaxSize: 100_000}
		},
		Handler: func(_ context.Context, _ netip.AddrPort, request []byte) []byte {
			return make([]byte, binary.BigEndian.Uint32(request[1:]))
		},
	}
}

// startClients returns count endpoints on ports from firstPort.
func (n *virtualNetwork) startClients(firstPort, count uint16, config transport.Config) (clients []*transport.Endpoint) {
	for index := range count {
		clients = append(clients, n.startEndpoint(firstPort+index, config))
	}
	return clients
}

func (n *virtualNetwork) startServer(link netem.AccessLink) *transport.Endpoint {
	return n.startHost(getLoopbackAddress(serverPort), link, configureServer())
}

// workload is an open-loop stream of calls with exponentially distributed gaps.
type workload struct {
	clients      []*transport.Endpoint
	server       *transport.Endpoint
	class        transport.Class
	responseSize int
	perSecond    float64
	duration     time.Duration
}

type workloadResult struct {
	callCount int
	// latencies of the successful calls, in ascending order.
	latencies []time.Duration
}

func (r *workloadResult) countFailures() int { return r.callCount - len(r.latencies) }

func (r *workloadResult) getPercentile(percent int) time.Duration {
	if len(r.latencies) == 0 {
		return time.Hour
	}
	return r.latencies[(len(r.latencies)-1)*percent/100]
}

// startCalls runs the workload in the background, and returns a function that waits for its result.
func (w workload) startCalls(t *testing.T) func() *workloadResult {
	const timeout = 2 * time.Second
	var (
		result workloadResult
		mutex  sync.Mutex
		calls  sync.WaitGroup
	)
	runCall := func(client *transport.Endpoint) {
		startedAt := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		ctx = transport.WithCallOptions(ctx, transport.CallOptions{IsRedundant: w.class == transport.ClassLookup}) // As for a pin.
		ctx = transport.WithCallProfile(ctx, w.class, transport.MaxResponseSize)
		if _, err := client.Call(ctx, w.server.Address(), makeClassRequest(w.class, w.responseSize)); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			result.latencies = append(result.latencies, time.Since(startedAt))
		}
	}
	calls.Go(func() {
		random := rand.New(rand.NewPCG(1, uint64(w.perSecond)))
		for endsAt := time.Now().Add(w.duration); time.Now().Before(endsAt); result.callCount++ {
			client := w.clients[result.callCount%len(w.clients)]
			calls.Go(func() { runCall(client) })
			time.Sleep(time.Duration(random.ExpFloat64() / w.perSecond * float64(time.Second)))
		}
	})
	return func() *workloadResult {
		calls.Wait()
		slices.Sort(result.latencies)
		return &result
	}
}

// measurePeakEgress returns the bits per second of the busiest 10 s within duration.
func measurePeakEgress(endpoint *transport.Endpoint, duration time.Duration) (peak uint64) {
	const step, stepsPerWindow = 50 * time.Millisecond, 200
	var totals []uint64
	for range duration / step {
		statistics := endpoint.Statistics()
		totals = append(totals, statistics.SentBytes+28*statistics.SentDatagrams)
		last := len(totals) - 1
		peak = max(peak, 8*(totals[last]-totals[max(0, last-stepsPerWindow)])/10)
		time.Sleep(step)
	}
	return peak
}
