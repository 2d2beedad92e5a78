package clock

import (
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// sampleSize seats are asked first. With 20% liars, they hold the majority
	// that confirms a wrong clock with probability 0.4%, and must also have
	// guessed its error.
	sampleSize = 15
	// hedgedSampleSize seats are asked if some of the first ones are silent.
	hedgedSampleSize = 31
	// While the result is open, the sample can grow after each escalationDelay.
	escalationDelay = 300 * time.Millisecond
	// maxRoundTripTime bounds the error of one timestamp to half as much.
	maxRoundTripTime = time.Second
	// maxSignaturesPerSecond limits the handler to about 5% of a core.
	maxSignaturesPerSecond = 2000
)

// Serve answers timestamp requests on mux with the corrected time, signed by key.
func (c *Clock) Serve(mux *rpc.Mux, key ed25519.PrivateKey) {
	limiter := rate.NewLimiter(maxSignaturesPerSecond, maxSignaturesPerSecond)
	rpc.GetTimestamp.Handle(mux, func(ctx context.Context, _ netip.AddrPort, request *message.TimestampRequest) (*message.TimestampResponse, error) {
		if err := rpc.CheckRequestAge(ctx); err != nil {
			return nil, err
		}
		if !limiter.Allow() {
			return nil, rpc.ErrOverloaded
		}
		timestamp := c.Now().UnixMilli()
		signature := ed25519.Sign(key, request.ComputeDigest(c.config.Network, timestamp))
		return &message.TimestampResponse{Timestamp: timestamp, Signature: signature}, nil
	})
}

// reading is one member's answer, not yet verified. response is nil if the call failed.
type reading struct {
	signer   record.PublicKey
	response *message.TimestampResponse
	offset   time.Duration
}

// measureOffset returns the current offset if a sample of cohort confirms it, or
// else the offset on which the whole cohort agrees.
func (c *Clock) measureOffset(ctx context.Context, cohort *epoch.Cohort) (time.Duration, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: len(cohort.Members) > hedgedSampleSize}))
	defer cancel()

	var request message.TimestampRequest
	_, _ = cryptorand.Read(request.Nonce[:]) // never fails
	seats := rand.Perm(len(cohort.Members))
	readings := make(chan reading, len(seats))
	var result estimate
	growSample := func() {
		count := min(result.computeSampleSize(c.Offset()), len(seats))
		for _, seat := range seats[result.queriedCount:count] {
			calls.Go(func() { readings <- c.readTimestamp(ctx, &cohort.Members[seat], &request) })
		}
		result.queriedCount = count
	}

	ticker := time.NewTicker(escalationDelay)
	defer ticker.Stop()
	growSample()
	for readingCount := 0; readingCount < result.queriedCount && ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticker.C:
			growSample()
		case r := <-readings:
			readingCount++
			if r.response != nil {
				ticker.Reset(escalationDelay) // Answers that are still arriving indicate load, not silence.
			}
			if r.response != nil && r.signer.VerifySignature(request.ComputeDigest(c.config.Network, r.response.Timestamp), r.response.Signature) {
				result.addOffset(r.offset)
			}
			if offset, ok := result.decideOffset(c.Offset(), len(seats)); ok {
				return offset, nil
			}
			if readingCount == result.queriedCount {
				growSample()
			}
		}
	}
	return 0, fmt.Errorf("%w: %s", ErrUnsynchronized, &result)
}

func (c *Clock) readTimestamp(ctx context.Context, member *epoch.Member, request *message.TimestampRequest) reading {
	ctx, cancel := context.WithTimeout(ctx, maxRoundTripTime)
	defer cancel()
	start, sentAt := time.Now(), c.config.Now()
	response, err := rpc.GetTimestamp.Call(ctx, c.config.Client, member.Address, request)
	roundTripTime := time.Since(start)
	if err != nil || roundTripTime > maxRoundTripTime {
		return reading{}
	}
	return reading{member.IdentityKey, response, time.UnixMilli(response.Timestamp).Sub(sentAt.Add(roundTripTime / 2))}
}
