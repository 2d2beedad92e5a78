package request

import (
	"sync"
	"time"
)

// Parameters of the retry budget. See journal/request-engine.md.
const (
	// bytesPerToken converts a response to tokens: a sample of 50 costs 2 or 3.
	bytesPerToken = 10_000
	maxCallCost   = 3
	// baseTokenCount lets one sample fail at six servers in a row, which 20% liars cause with probability 6e-5.
	baseTokenCount = 16
	// tokensPerRequest is the capacity that each concurrent request adds. Only successes fill it.
	tokensPerRequest = 3
	// tokenInterval is the pace at which a client continues while nothing succeeds.
	tokenInterval = 500 * time.Millisecond
)

// retryBudget is the token bucket that pays for hedges and retries. A success returns more than its
// cost, so a recovery speeds up exponentially while peers answer. The zero value is full.
type retryBudget struct {
	mutex        sync.Mutex
	tokenCount   float64
	refilledAt   time.Time
	requestCount int
}

// computeCost returns the tokens for a call whose response has responseLength bytes.
func computeCost(responseLength int) int { return min(1+responseLength/bytesPerToken, maxCallCost) }

// computeReward returns the tokens that a success earns. Small responses still succeed where large
// ones do not, so they earn only their cost.
func computeReward(responseLength int) int {
	return computeCost(responseLength) + min(responseLength/bytesPerToken, 1)
}

// refillTokens requires b.mutex.
func (b *retryBudget) refillTokens() {
	now := time.Now()
	refilled := min(b.tokenCount+float64(now.Sub(b.refilledAt))/float64(tokenInterval), baseTokenCount)
	capacity := float64(baseTokenCount + tokensPerRequest*max(b.requestCount-1, 0))
	b.tokenCount = min(max(b.tokenCount, refilled), capacity)
	b.refilledAt = now
}

// addRequests adds delta to the number of requests in progress.
func (b *retryBudget) addRequests(delta int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestCount += delta
}

func (b *retryBudget) addTokens(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokenCount += float64(count)
	b.refillTokens()
}

// takeTokens withdraws cost if the budget holds any token. The debt keeps small calls from starving large ones.
func (b *retryBudget) takeTokens(cost int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillTokens()
	if b.tokenCount < 1 {
		return false
	}
	b.tokenCount -= float64(cost)
	return true
}
