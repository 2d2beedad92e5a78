package relay

import (
	"context"
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// In expectation the three liars get under 100 of 10,000 calls, so 200 is over ten standard deviations away.
func TestCallsAvoidLyingRelays(t *testing.T) {
	const callCount, maxFailureCount = 10_000, 200
	valid, invalid := []byte{0, 1}, []byte{0, 2}
	newRoute := func(frame []byte, err error) *route {
		return &route{weight: 1, call: func(context.Context, netip.AddrPort, []byte) ([]byte, error) { return frame, err }}
	}
	routes := []*route{newRoute(nil, transport.ErrTimeout), newRoute(rpc.EncodeError(rpc.ErrUnavailable), nil), newRoute(invalid, nil), newRoute(valid, nil)}
	var selector Selector
	var destination netip.AddrPort
	failureCount := 0
	for range callCount {
		frame, _ := selector.callRoute(routes, destination, func(call callFunc) ([]byte, error) { return call(t.Context(), destination, nil) })
		if string(frame) == string(invalid) {
			selector.ReportInvalid(destination)
		}
		if string(frame) != string(valid) {
			failureCount++
		}
	}
	t.Logf("failureCount=%d", failureCount)
	if failureCount > maxFailureCount {
		t.Errorf("expected at most %d failures", maxFailureCount)
	}
}
