package replica

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/transport"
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
	// maxHostShare of the bucket is what one host may use per burstDuration once no bandwidth is spare.
	maxHostShare = 0.25
	// maxHostCount bounds the hosts whose use is tracked per burstDuration.
	maxHostCount = 4096
	// maxRequestAge is the longest that a read may wait for the CPU. By then its sender has asked
	// other servers, and the peer's remaining CPU time belongs to its checkpoint rounds.
	maxRequestAge = 500 * time.Millisecond
)

// A priority is the share of the bucket that must remain after a response.
type priority float64

const (
	// priorityHigh serves snapshots, which redirect seekers, and deltas, which start replicas.
	priorityHigh priority = 0
	// priorityNormal serves records and descriptors.
	priorityNormal priority = 0.2
	// prioritySpare is the level below which the server asks seekers to fetch elsewhere.
	prioritySpare priority = 0.7
)

// budget is a token bucket over response bytes. A host that has had its share is served only from
// spare bandwidth, so it cannot lock the others out.
type budget struct {
	mutex     sync.Mutex
	limiter   *rate.Limiter
	hostBytes map[netip.AddrPort]int // since resetAt
	resetAt   time.Time
	stats     Stats
}

func newBudget(bitsPerSecond int) *budget {
	bytesPerSecond := float64(bitsPerSecond) / 8
	return &budget{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), max(int(bytesPerSecond*burstDuration.Seconds()), minBurstLength))}
}

// getHost returns the IPv4 address or IPv6 /64 of client. Each loopback socket counts as a host.
func getHost(client netip.AddrPort) netip.AddrPort {
	address := client.Addr().Unmap()
	if address.IsLoopback() {
		return client
	}
	subnet, _ := address.Prefix(min(address.BitLen(), 64)) // The length is always in range.
	return netip.AddrPortFrom(subnet.Addr(), 0)
}

// hasCapacity reports whether client can currently be served at level.
func (b *budget) hasCapacity(client netip.AddrPort, level priority) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.allowsResponse(getHost(client), level, 0)
}

// allowsResponse requires b.mutex.
func (b *budget) allowsResponse(host netip.AddrPort, level priority, length int) bool {
	if time.Since(b.resetAt) > burstDuration {
		b.hostBytes, b.resetAt = map[netip.AddrPort]int{}, time.Now()
	}
	burst := float64(b.limiter.Burst())
	if float64(b.hostBytes[host]) > maxHostShare*burst {
		level = prioritySpare
	}
	return b.limiter.Tokens()-float64(length) >= float64(level)*burst
}

// serveRequest calls build, which returns the payload length of its response, and charges that
// length. It returns wire.ErrOverloaded, if possible without calling build, when the response must not be sent.
func (b *budget) serveRequest(client netip.AddrPort, level priority, build func() (int, error)) (err error) {
	payloadLength, isAdmitted := 0, b.hasCapacity(client, level)
	if isAdmitted {
		payloadLength, err = build()
	}
	host, length := getHost(client), messageOverhead+payloadLength+payloadLength/parityDivisor

	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.stats.Requests++
	if !isAdmitted || !b.allowsResponse(host, level, length) {
		b.stats.Overloads++
		return fmt.Errorf("%w: bandwidth budget=%.0f bit/s is used up", wire.ErrOverloaded, 8*float64(b.limiter.Limit()))
	}
	b.limiter.ReserveN(time.Now(), length)
	b.stats.BytesServed += uint64(length)
	if len(b.hostBytes) < maxHostCount || b.hostBytes[host] > 0 {
		b.hostBytes[host] += length
	}
	return err
}

// shedRequest counts a request that has waited for age, and returns its overload error.
func (b *budget) shedRequest(age time.Duration) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.stats.Requests++
	b.stats.Overloads++
	return fmt.Errorf("%w: request age=%d ms, limit is %d", wire.ErrOverloaded, age.Milliseconds(), maxRequestAge.Milliseconds())
}

func (b *budget) getStats() Stats {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.stats
}

// handler builds the response to request and returns it with its approximate length in bytes.
type handler[Request, Response any] func(ctx context.Context, client netip.AddrPort, request *Request) (*Response, int, error)

// registerHandler serves method with handle, within b.
func registerHandler[Request, Response any](mux *wire.Mux, b *budget, method wire.Method[Request, Response], level priority, handle handler[Request, Response]) {
	method.Handle(mux, func(ctx context.Context, client netip.AddrPort, request *Request) (response *Response, _ error) {
		if age := transport.GetRequestAge(ctx); age > maxRequestAge {
			return nil, b.shedRequest(age)
		}
		err := b.serveRequest(client, level, func() (length int, err error) {
			response, length, err = handle(ctx, client, request)
			return length, err
		})
		return response, err
	})
}
