package rpc_test

import (
	"context"
	"fmt"
	"net/netip"
	"runtime/metrics"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/tuning"
)

func startLoopbackEndpoint(b *testing.B, config transport.Config) *transport.Endpoint {
	b.Helper()
	var err error
	if config.Conn, err = transport.ListenUDP(netip.MustParseAddrPort("127.0.0.1:0")); err != nil {
		b.Fatal(err)
	}
	endpoint, err := transport.NewEndpoint(config)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = endpoint.Close() })
	return endpoint
}

// countWakeups returns how often a goroutine has been scheduled. The runtime records every eighth time.
func countWakeups() (count uint64) {
	const samplingPeriod = 8
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	for _, sampleCount := range samples[0].Value.Float64Histogram().Counts {
		count += samplingPeriod * sampleCount
	}
	return count
}

// BenchmarkSparseRequest measures both ends of a request between otherwise idle peers, where waking threads costs
// more than the work. The floor is four wakeups: the pause's timer, the two sockets' readers, and the caller.
func BenchmarkSparseRequest(b *testing.B) {
	for _, isShort := range []bool{true, false} {
		b.Run(fmt.Sprint("isShort=", isShort), func(b *testing.B) {
			mux, method := rpc.NewMux(record.NetworkID{}), rpc.Pin
			method.IsShort = isShort
			method.Handle(mux, func(context.Context, netip.AddrPort, *message.PinRequest) (*message.PinResponse, error) {
				return &message.PinResponse{}, nil
			})
			server, endpoint := startLoopbackEndpoint(b, transport.Config{Handler: mux.Serve, GetProfile: mux.GetProfile}), startLoopbackEndpoint(b, transport.Config{})
			client, tiers := rpc.NewEndpointClient(endpoint, endpoint, record.NetworkID{}), []request.Tier{request.NewTier([]netip.AddrPort{server.Address()})}
			cpuTime, wakeupCount := tuning.MeasureCPUTime(), countWakeups()
			b.ReportAllocs()
			for b.Loop() {
				time.Sleep(time.Millisecond)
				err := request.Execute(b.Context(), client.Engine(), request.Policy{}, tiers, method.Prepare(client, &message.PinRequest{}),
					func(netip.AddrPort, *message.PinResponse) error { return nil })
				if err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64((tuning.MeasureCPUTime()-cpuTime).Microseconds())/float64(b.N), "CPU-µs/op")
			b.ReportMetric(float64(countWakeups()-wakeupCount)/float64(b.N), "wakeups/op")
		})
	}
}
