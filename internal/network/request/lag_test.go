package request

import (
	"testing"
	"time"
)

func TestLateTimerDefersEachCallOnceAndBoundedly(t *testing.T) {
	for lag, expected := range map[time.Duration]time.Duration{
		0: 0, toleratedTimerLag: 0, 10 * time.Millisecond: 106 * time.Millisecond, time.Second: time.Second + maxLagDeferral,
	} {
		dueAt := time.Now()
		calls := []*attempt{{dueAt: dueAt}}
		if isDeferred := deferForLag(calls, lag); isDeferred != (expected > 0) || calls[0].dueAt.Sub(dueAt) != expected {
			t.Errorf("lag=%s: isDeferred=%t, deferral=%s, expected %s", lag, isDeferred, calls[0].dueAt.Sub(dueAt), expected)
		}
		if deferForLag(calls, lag) {
			t.Errorf("lag=%s: the same call was deferred twice", lag)
		}
	}
}
