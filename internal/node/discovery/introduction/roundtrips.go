package introduction

import (
	"context"
	"math"
	"net/netip"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// maxServerCount covers the members of 128 default cohorts through a rotation, and the replicas of split topics.
	maxServerCount = 1 << 16
	// Measurements take at most 0.15 Mbit/s. A full queue drains in 10 s.
	measurementsPerSecond, measurementBurst, maxQueuedCount = 200, 64, 2048
	// measurementTimeout is the largest value of message.Introduction.RoundTrips.
	measurementTimeout = math.MaxUint8 * message.RoundTripUnit
	// A server is measured again after roundTripLifetime, or after retryInterval if it did not answer.
	roundTripLifetime, retryInterval = 10 * time.Minute, 30 * time.Second
)

// roundTripTable measures the round trips that its callers ask for. It is safe for concurrent use.
type roundTripTable struct {
	client  *rpc.Client
	entries *lru.Cache[netip.AddrPort, roundTripEntry]
	queue   chan netip.AddrPort
	// limiter also paces the surveys.
	limiter *rate.Limiter
}

type roundTripEntry struct {
	// roundTrip is an element of message.Introduction.RoundTrips.
	roundTrip uint8
	renewsAt  time.Time
}

func newRoundTripTable(client *rpc.Client) *roundTripTable {
	entries, _ := lru.New[netip.AddrPort, roundTripEntry](maxServerCount) // fails only for a size below 1
	return &roundTripTable{client: client, entries: entries, queue: make(chan netip.AddrPort, maxQueuedCount), limiter: rate.NewLimiter(measurementsPerSecond, measurementBurst)}
}

// requestRoundTrip returns the latest round trip to address, or 0, and queues a measurement if one is due.
func (t *roundTripTable) requestRoundTrip(address netip.AddrPort) uint8 {
	entry, _ := t.entries.Get(address)
	if now := time.Now(); now.After(entry.renewsAt) {
		t.entries.Add(address, roundTripEntry{entry.roundTrip, now.Add(retryInterval)})
		select {
		case t.queue <- address:
		default: // A request after retryInterval queues it again.
		}
	}
	return entry.roundTrip
}

// measureQueued returns after ctx has ended.
func (t *roundTripTable) measureQueued(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for t.limiter.Wait(ctx) == nil {
		select {
		case <-ctx.Done():
		case address := <-t.queue:
			calls.Go(func() { t.entries.Add(address, t.measureRoundTrip(ctx, address)) })
		}
	}
}

func (t *roundTripTable) measureRoundTrip(ctx context.Context, address netip.AddrPort) roundTripEntry {
	// A retransmission would look like a long round trip.
	options := transport.CallOptions{SmallResponse: true, MinTimeout: measurementTimeout}
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, options), measurementTimeout)
	defer cancel()
	sentAt := time.Now()
	if _, err := rpc.ObserveAddress.Call(ctx, t.client, address, &rpc.Empty{}); err != nil {
		return roundTripEntry{renewsAt: sentAt.Add(retryInterval)}
	}
	return roundTripEntry{uint8(min(time.Since(sentAt)/message.RoundTripUnit+1, math.MaxUint8)), sentAt.Add(roundTripLifetime)}
}
