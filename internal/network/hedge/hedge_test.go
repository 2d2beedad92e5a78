package hedge_test

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/hedge"
)

const (
	roundTripTime = 80 * time.Millisecond
	hedgeDelay    = 200 * time.Millisecond
	callTimeout   = time.Second
)

// newRace returns a race over one candidate per letter of behaviours:
// h is honest, l lies, s is silent and w gives a valid but insufficient answer.
func newRace(behaviours string, callCount *atomic.Int32) hedge.Race[byte] {
	var addresses []netip.AddrPort
	for index := range uint16(len(behaviours)) {
		addresses = append(addresses, netip.AddrPortFrom(netip.IPv6Loopback(), index))
	}
	return hedge.Race[byte]{
		InitialCount: 2, HedgeCount: 1, HedgeDelay: hedgeDelay, CallTimeout: callTimeout,
		Next: hedge.Iterate(addresses),
		Call: func(ctx context.Context, address netip.AddrPort) (byte, error) {
			callCount.Add(1)
			if behaviours[address.Port()] == 's' {
				return 0, hedge.Sleep(ctx, time.Hour)
			}
			return behaviours[address.Port()], hedge.Sleep(ctx, roundTripTime)
		},
		Handle: func(_ netip.AddrPort, response byte, _ error) hedge.Verdict {
			return map[byte]hedge.Verdict{'h': hedge.Done, 'w': hedge.Wait}[response]
		},
	}
}

func TestRaceLatencyAndCallCount(t *testing.T) {
	cases := []struct {
		behaviours        string
		expectedLatency   time.Duration
		expectedCallCount int32
		expectedError     error
	}{
		{"shh", roundTripTime, 2, nil},
		{"lsh", 2 * roundTripTime, 3, nil},
		{"sshh", hedgeDelay + roundTripTime, 3, nil},
		{"wsh", hedgeDelay + roundTripTime, 3, nil},
		{"wwhh", 2 * roundTripTime, 3, nil},
		{"ss", callTimeout, 2, hedge.ErrExhausted},
		{"", 0, 0, hedge.ErrExhausted},
		{"ssssssssss", 1500 * time.Millisecond, 10, context.DeadlineExceeded},
	}
	for _, test := range cases {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
			defer cancel()
			var callCount atomic.Int32
			start := time.Now()
			err := newRace(test.behaviours, &callCount).Run(ctx)
			latency := time.Since(start)
			if !errors.Is(err, test.expectedError) || latency != test.expectedLatency || callCount.Load() != test.expectedCallCount {
				t.Errorf("err=%v, latency=%v, callCount=%d; expected %+v", err, latency, callCount.Load(), test)
			}
		})
	}
}
