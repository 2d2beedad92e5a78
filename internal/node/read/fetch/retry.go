package fetch

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.com/cohortnet/internal/network/hedge"
)

// Parameters of the retry budget. See journal/overload.md.
const (
	// bytesPerToken converts a response to tokens. A pin costs 1 and a sample of 50 costs 2 or 3.
	bytesPerToken = 10_000
	// baseTokenCount lets one sample fail at six servers in a row, which 20% liars cause with probability 6e-5.
	baseTokenCount = 16
	// tokensPerExchange is the capacity that each exchange in progress adds. Only successes fill it.
	tokensPerExchange = 3
	// tokensPerSecond is the rate at which a client continues while nothing succeeds.
	tokensPerSecond   = 4
	tokenPollInterval = 25 * time.Millisecond
)

// retryBudget is the token bucket that pays for every request beyond a client's first attempts:
// hedges, retries, fallback sweeps and downloads after an outage. An accepted response returns its
// cost and one more token, so recovery speeds up exponentially while servers answer, and slows to
// tokensPerSecond while they do not. The zero value is full.
type retryBudget struct {
	mutex         sync.Mutex
	tokenCount    float64
	refilledAt    time.Time
	exchangeCount int
}

// computeCost returns the tokens for a request whose response has responseLength bytes.
func computeCost(responseLength int) int {
	return min(1+responseLength/bytesPerToken, baseTokenCount/4)
}

// refillTokens requires b.mutex.
func (b *retryBudget) refillTokens() {
	now := time.Now()
	refilled := min(b.tokenCount+tokensPerSecond*now.Sub(b.refilledAt).Seconds(), baseTokenCount)
	capacity := float64(baseTokenCount + tokensPerExchange*max(b.exchangeCount-1, 0))
	b.tokenCount, b.refilledAt = min(max(b.tokenCount, refilled), capacity), now
}

// addExchanges adds delta to the number of exchanges in progress.
func (b *retryBudget) addExchanges(delta int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.exchangeCount += delta
}

// recordSuccess credits an accepted response of the given cost.
func (b *retryBudget) recordSuccess(cost int) { b.addTokens(cost + 1) }

func (b *retryBudget) addTokens(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokenCount += float64(count)
	b.refillTokens()
}

// takeTokens withdraws cost if the budget holds any token. The debt keeps small requests from starving large ones.
func (b *retryBudget) takeTokens(cost int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.refillTokens(); b.tokenCount < 1 {
		return false
	}
	b.tokenCount -= float64(cost)
	return true
}

// waitForTokens withdraws cost, unless ctx ends first.
func (b *retryBudget) waitForTokens(ctx context.Context, cost int) error {
	for !b.takeTokens(cost) {
		if err := hedge.Sleep(ctx, tokenPollInterval); err != nil {
			return fmt.Errorf("retry budget is used up: %w", err)
		}
	}
	return nil
}

// admitRetry pays for a further request of a race that has pendingCount in flight. A hedge is
// skipped if the budget is empty, whereas the race's only request waits.
func (b *retryBudget) admitRetry(ctx context.Context, cost, pendingCount int) bool {
	if pendingCount > 0 {
		return b.takeTokens(cost)
	}
	return b.waitForTokens(ctx, cost) == nil
}
