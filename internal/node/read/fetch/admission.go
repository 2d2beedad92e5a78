package fetch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/network/hedge"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// schedulingDelayDivisor gives the longest acceptable wait for the CPU as a share of the lookup
	// timeout: 100 ms by default. A first lookup waits about 20 times, and its clock check allows 1 s.
	schedulingDelayDivisor = 50
	// admissionAttemptCount attempts take at most 30% of the timeout in backoff.
	admissionAttemptCount = 5
	// freeSearchCount searches always start: with so few, lookups are not what occupies the CPU.
	freeSearchCount = 32
)

// searchCount is the number of snapshot searches in the process, whose clients share one run queue.
var searchCount atomic.Int64

// admitLookup defers a lookup while the process's run queue is long, and fails if it stays so. That
// leaves the CPU to the lookups that have started, which would otherwise all time out together.
// See journal/overload.md.
func admitLookup(ctx context.Context, timeout time.Duration) error {
	limit := timeout / schedulingDelayDivisor
	for attempt := 1; ; attempt++ {
		if searchCount.Load() < freeSearchCount {
			return nil
		}
		yieldedAt := time.Now()
		runtime.Gosched()
		// Random limits and backoffs keep the deferred lookups from starting together.
		delay, randomLimit := time.Since(yieldedAt), limit-rand.N(limit/2+1)
		if delay <= randomLimit {
			return nil
		}
		if attempt == admissionAttemptCount || hedge.Sleep(ctx, randomLimit<<(attempt-1)) != nil {
			return fmt.Errorf("%w: local scheduling delay=%d ms, limit is %d", transport.ErrOverloaded, delay.Milliseconds(), randomLimit.Milliseconds())
		}
	}
}
