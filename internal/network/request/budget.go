package request

import (
	"sync"
	"time"
)

// Parameters of the retry budget, in which each call costs one token. See journal/amplification.md.
const (
	// baseTokenCount lets a request ask five servers without delay. With 20% liars, all of them fail with probability 3e-4.
	baseTokenCount = 4
	// tokensPerRequest is the capacity that each concurrent request adds. Only successes fill it.
	tokensPerRequest = 3
	// tokenInterval is the pace at which a client continues while nothing succeeds.
	tokenInterval = time.Second
	// recoveryReward is what the success of a Policy.IsRetry request earns, so that a recovery speeds up
	// exponentially while more than a quarter of its calls succeed. Any other success returns its tokens and one more.
	recoveryReward = 4
)

// retryBudget is the token bucket that pays for hedges and retries. It is so small that it also bounds
// the single lookup of a client without a history. The zero value is full.
type retryBudget struct {
	mutex        sync.Mutex
	tokenCount   float64
	refilledAt   time.Time
	requestCount int
	// deniedAt is when takeToken last failed.
	deniedAt time.Time
	// rewarded is closed by the next addTokens. It is nil while no request waits.
	rewarded chan struct{}
}

// tokenWait tells a request when to try the budget again: at refillsAt, or once rewarded is closed.
type tokenWait struct {
	refillsAt time.Time
	rewarded  <-chan struct{}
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
	if b.rewarded != nil {
		close(b.rewarded)
		b.rewarded = nil
	}
}

// takeToken withdraws one token, or reports how to wait for one.
func (b *retryBudget) takeToken() (wait tokenWait, isTaken bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillTokens()
	if b.tokenCount >= 1 {
		b.tokenCount--
		return tokenWait{}, true
	}
	if b.deniedAt = b.refilledAt; b.rewarded == nil {
		b.rewarded = make(chan struct{})
	}
	// The jitter gives each waiting request the same chance.
	delay := time.Duration((1-b.tokenCount)*float64(tokenInterval)) + AddJitter(handlerAllowance)
	return tokenWait{b.refilledAt.Add(delay), b.rewarded}, false
}

// IsRetryBudgetExhausted reports whether a call has lacked a token within the last tokenInterval.
func (e *Engine) IsRetryBudgetExhausted() bool {
	e.budget.mutex.Lock()
	defer e.budget.mutex.Unlock()
	return time.Since(e.budget.deniedAt) < tokenInterval
}
