package replica

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/wire"
)

// Values of Config.BandwidthBudget, in bit/s.
const (
	DefaultBandwidthBudget = 4_000_000
	MinBandwidthBudget     = 64_000
)

const (
	// burstDuration sizes the token bucket. It covers the time until more replicas have started,
	// and limits any 10 s to 1.6 times the budget.
	burstDuration = 6 * time.Second
	// minBurstLength exceeds the largest response, in bytes.
	minBurstLength = 512 << 10
	// messageOverhead and 1/parityDivisor of the payload approximate the transport's headers and parity.
	messageOverhead = 100
	parityDivisor   = 6
)

// A priority is the share of the bucket that must remain for a request to be served.
type priority float64

const (
	// priorityHigh serves snapshots, which redirect seekers, and deltas, which start replicas.
	priorityHigh priority = 0
	// priorityNormal serves records and descriptors.
	priorityNormal priority = 0.2
	// prioritySpare is the level below which the server asks seekers to fetch elsewhere.
	prioritySpare priority = 0.7
)

// budget is a token bucket over response bytes. A response is charged after it is built, so the
// bucket can go into debt by the responses in progress.
type budget struct {
	limiter *rate.Limiter

	requestCount, overloadCount, servedBytes atomic.Uint64
}

func newBudget(bitsPerSecond int) *budget {
	bytesPerSecond := float64(bitsPerSecond) / 8
	return &budget{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), max(int(bytesPerSecond*burstDuration.Seconds()), minBurstLength))}
}

func (b *budget) hasCapacity(level priority) bool {
	return b.limiter.Tokens() > float64(level)*float64(b.limiter.Burst())
}

// admitRequest counts a request and returns wire.ErrOverloaded unless it may be served.
func (b *budget) admitRequest(level priority) error {
	b.requestCount.Add(1)
	if b.hasCapacity(level) {
		return nil
	}
	b.overloadCount.Add(1)
	return fmt.Errorf("%w: bandwidth budget=%.0f bit/s is used up", wire.ErrOverloaded, 8*float64(b.limiter.Limit()))
}

func (b *budget) chargeResponse(payloadLength int) {
	length := messageOverhead + payloadLength + payloadLength/parityDivisor
	b.servedBytes.Add(uint64(length))
	b.limiter.ReserveN(time.Now(), min(length, b.limiter.Burst()))
}
