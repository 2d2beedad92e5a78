package request

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

// Each letter is one candidate: h is honest, l lies, s is silent, o is overloaded, p stalls before its last fragment,
// n sends a fragment every 5 ms and t every 14 ms.
func TestWholeResponseDeadlineAndTripleHedge(t *testing.T) {
	const fragmentLength, fragmentCount = 1000, 20
	const transferTime = fragmentCount * fragmentLength * typicalByteTime
	const hedgeDelay = testRoundTrip + handlerAllowance
	for _, test := range []struct {
		behaviors         string
		expectedLatency   time.Duration
		expectedCallCount uint64
	}{
		{"hhhh", testRoundTrip, 1},
		{"sslh", hedgeDelay + testRoundTrip, 4},
		{"lslh", 2 * testRoundTrip, 4},
		{"ohhh", 2 * testRoundTrip, 2},
		{"psph", hedgeDelay + transferTime + testRoundTrip, 4},
		{"nhhh", testRoundTrip + fragmentCount*5*time.Millisecond, 1},
		{"thhh", 2*hedgeDelay + transferTime + testRoundTrip, 4},
	} {
		synctest.Test(t, func(t *testing.T) {
			call := func(ctx context.Context, address netip.AddrPort) (byte, error) {
				behavior := test.behaviors[address.Port()]
				if err := Sleep(ctx, testRoundTrip+map[byte]time.Duration{'s': time.Hour}[behavior]); err != nil {
					return 0, err
				}
				if behavior == 'o' {
					return 0, transport.ErrOverloaded
				}
				for index := range fragmentCount {
					transport.ReportProgress(ctx, (index+1)*fragmentLength, fragmentCount*fragmentLength)
					if err := Sleep(ctx, map[byte]time.Duration{'n': 5 * time.Millisecond, 't': 14 * time.Millisecond}[behavior]); err != nil {
						return 0, err
					}
				}
				return behavior, Sleep(ctx, map[byte]time.Duration{'p': time.Hour}[behavior])
			}
			verify := func(_ netip.AddrPort, behavior byte) error { return map[byte]error{'l': ErrInvalid}[behavior] }
			engine, startedAt := NewEngine(transport.NewPeerTable()), time.Now()
			policy := Policy{HedgeCount: 3, HedgeDelay: hedgeDelay, ResponseLength: fragmentCount * fragmentLength, ExpectsWholeResponse: true}
			err := Execute(t.Context(), engine, policy, []Tier{NewTier(makeAddresses(len(test.behaviors)))}, call, verify)
			if latency, callCount := time.Since(startedAt), engine.Stats().Requests; err != nil || latency != test.expectedLatency || callCount != test.expectedCallCount {
				t.Errorf("err=%v, latency=%v, callCount=%d; expected %+v", err, latency, callCount, test)
			}
		})
	}
}
