package fetch

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/hedge"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	callTimeout = 2 * time.Second
	// retryDelay separates two passes over the servers.
	retryDelay = 200 * time.Millisecond

	// fetchWaveCount hedge delays pass before a fetch falls back to the shards' members.
	fetchWaveCount = 6

	// A server sends a client without an address token at most amplificationFactor times the bytes
	// of its request. The transport pads small requests to unpaddedResponseLength/amplificationFactor.
	amplificationFactor    = 3
	unpaddedResponseLength = 3_300
	// maxPaddedResponseLength is the size above which a second round trip is cheaper than padding.
	maxPaddedResponseLength = 36_000
)

// errInvalidResponse marks a response that no honest server sends.
var errInvalidResponse = errors.New("invalid response")

// callServer sends request over the configured transport.
func callServer[Request, Response any](ctx context.Context, c *Client, method rpc.Method[Request, Response], server netip.AddrPort, request *Request) (*Response, error) {
	c.requestCount.Add(1)
	call := method.Call
	if c.config.Options.Transport == TransportStream {
		call = method.CallStream
	}
	response, err := call(ctx, c.config.Client, server, request)
	if rpc.IsOverload(err) {
		c.overloadCount.Add(1)
	}
	return response, err
}

// makePadding returns the padding with which a first request to a server obtains a response of
// responseLength bytes in one round trip.
func (c *Client) makePadding(responseLength int) []byte {
	if c.config.Options.Transport == TransportStream || responseLength <= unpaddedResponseLength || responseLength > maxPaddedResponseLength {
		return nil
	}
	return make([]byte, responseLength/amplificationFactor)
}

// ComputeResponseLimit returns the largest response that a first request with paddingLength obtains in one round trip.
func ComputeResponseLimit(paddingLength int) int {
	return max(unpaddedResponseLength, amplificationFactor*paddingLength)
}

// banServer records that server sent a response that failed verification with cause.
func (c *Client) banServer(server netip.AddrPort, cause error) error {
	c.banCount.Add(1)
	c.reputation.avoidServer(server, banDuration)
	c.config.Logger.Debug("server sent an invalid response", "address", server, "error", cause)
	return fmt.Errorf("%w from address=%s: %v", errInvalidResponse, server, cause) //nolint:errorlint // A server's malformed input is not the caller's.
}

// exchange is one request whose correct response is determined by a pinned root.
type exchange[Response any] struct {
	client *Client
	call   func(context.Context, netip.AddrPort) (Response, error)
	// accept verifies and stores a response. An error bans its server, unless it is errInconclusive.
	accept       func(Response) error
	initialCount int
	// roundTripCount is the number of round trips that an honest server needs.
	roundTripCount int
	// roundTrip is the expected round-trip time of the first server, or 0.
	roundTrip time.Duration
	// responseLength is the expected size of the response in bytes, or 0 if it is small.
	responseLength int
}

// errInconclusive marks a failed verification that may not be the server's fault.
var errInconclusive = errors.New("inconclusive response")

func (e exchange[Response]) getHedgeDelay() time.Duration {
	return max(e.client.roundTrips.getHedgeDelay(), min(e.roundTrip*5/4, 2*maxHedgeDelay)) * time.Duration(e.roundTripCount)
}

// askServers tries servers in order until one response is accepted. It also returns the number of overload replies.
func (e exchange[Response]) askServers(ctx context.Context, servers []netip.AddrPort, hedgeCount int) (overloadCount int, _ error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	retries, cost := &e.client.retries, computeCost(e.responseLength)
	retries.addExchanges(1)
	defer retries.addExchanges(-1)
	var lastErr error
	askedCount, pendingCount, hedgeDelay := 0, 0, e.getHedgeDelay()
	err := hedge.Race[Response]{
		InitialCount: e.initialCount, HedgeCount: hedgeCount, HedgeDelay: hedgeDelay, DelayIncrement: hedgeDelay / 2,
		CallTimeout: callTimeout + 4*hedgeDelay,
		Next: func() (netip.AddrPort, bool) {
			if askedCount == len(servers) || askedCount >= e.initialCount && !retries.admitRetry(ctx, cost, pendingCount) {
				return netip.AddrPort{}, false
			}
			askedCount++
			pendingCount++
			return servers[askedCount-1], true
		},
		Call: e.call,
		Handle: func(server netip.AddrPort, response Response, err error) hedge.Verdict {
			if pendingCount--; rpc.IsOverload(err) {
				overloadCount++
			}
			if errors.Is(err, rpc.ErrUnavailable) || rpc.IsOverload(err) && e.roundTripCount > 1 && !errors.Is(err, errInterrupted) {
				retries.addTokens(cost - 1) // A starting replica, or a refused download, sent almost nothing.
			}
			if err == nil {
				if err = e.accept(response); err != nil && !errors.Is(err, errInconclusive) {
					err = e.client.banServer(server, err)
				}
			}
			if err != nil {
				lastErr = err
				return hedge.Replace
			}
			if askedCount > e.initialCount && server != servers[0] {
				e.client.reputation.avoidServer(servers[0], failureBackoff)
			}
			e.client.reputation.recordSuccess(server)
			retries.recordSuccess(cost)
			return hedge.Done
		},
	}.Run(ctx)
	if err == nil {
		return overloadCount, nil
	}
	if lastErr != nil {
		err = lastErr
	}
	return overloadCount, fmt.Errorf("no valid response: queriedCount=%d, serverCount=%d: %w", askedCount, len(servers), err)
}

// askTopicServers tries the servers that hold every shard of pin, starting with the one at
// startIndex. It reports whether one response was accepted, and the number of overload replies.
func (e exchange[Response]) askTopicServers(ctx context.Context, pin *Pin, startIndex int) (isAccepted bool, overloadCount int) {
	if len(pin.servers) == 0 {
		return false, 0
	}
	if e.roundTrip = pin.plan.roundTrip; e.roundTripCount == 1 {
		e.initialCount = max(e.initialCount, pin.plan.initialCount)
	}
	startIndex %= len(pin.servers)
	overloadCount, err := e.askBriefly(ctx, slices.Concat(pin.servers[startIndex:], pin.servers[:startIndex]), pin.plan.hedgeCount)
	if err != nil {
		e.client.fallbackCount.Add(1)
	}
	return err == nil, overloadCount
}

// askBriefly is askServers with a timeout that leaves time for a fallback. It reorders servers.
func (e exchange[Response]) askBriefly(ctx context.Context, servers []netip.AddrPort, hedgeCount int) (overloadCount int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, max(fetchWaveCount*e.getHedgeDelay(), callTimeout/2)))
	defer cancel()
	return e.askServers(ctx, e.client.reputation.orderServers(servers), hedgeCount)
}

// limitToHalf returns timeout, or half of the time until the deadline of ctx if that is shorter.
func limitToHalf(ctx context.Context, timeout time.Duration) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(timeout, time.Until(deadline)/2)
	}
	return timeout
}

// askMembers repeats the request among the members that certified pin.Shards[shard] until one
// response is accepted or ctx ends. After the servers of pin have failed, it is a retry from the start.
func (e exchange[Response]) askMembers(ctx context.Context, pin *Pin, shard int) error {
	id, err := pin.Shards[shard].Cohort, ctx.Err()
	if len(pin.servers) > 0 {
		err = e.waitForRetry(ctx, 0)
	}
	if err != nil {
		return fmt.Errorf("cohort=%s: %w", id, err)
	}
	// Responses are checked against the pinned root, so addresses suffice and save the descriptor.
	if referrals := e.client.listReferrals(id); len(referrals) > 0 {
		if _, err := e.askBriefly(ctx, referrals, 1); err == nil {
			return nil
		} else if e.waitForRetry(ctx, 0) != nil {
			return fmt.Errorf("cohort=%s: %w", id, err)
		}
	}
	var firstErr error
	for delay := retryDelay; ; delay += delay / 2 {
		cohort, err := e.client.resolveCohort(ctx, id)
		if err == nil {
			members := ListReadMembers(cohort)
			if _, err = e.askServers(ctx, e.client.reputation.orderServers(sampleAddresses(len(members), members, nil)), 1); err == nil {
				return nil
			}
		}
		if firstErr == nil {
			firstErr = fmt.Errorf("cohort=%s: %w", id, err)
		}
		if e.waitForRetry(ctx, delay) != nil {
			return firstErr
		}
	}
}

// waitForRetry waits for delay, and then until the retry budget has paid for repeating the exchange.
func (e exchange[Response]) waitForRetry(ctx context.Context, delay time.Duration) error {
	if err := hedge.Sleep(ctx, delay); err != nil {
		return err
	}
	return e.client.retries.waitForTokens(ctx, computeCost(e.responseLength))
}

// listReferrals returns two members of the cohort with id, unless its descriptor is cached. It
// uses only an authority's referrals, because one false table would delay every shard of a sweep.
func (c *Client) listReferrals(id epoch.CohortID) []netip.AddrPort {
	cache := c.config.Resolver
	signed := cache.GetSignedHeader(id.Generation)
	if signed == nil || GetCachedCohort(cache, id) != nil || !cache.HasAuthorityReferrals(&signed.Header) {
		return nil
	}
	referrals := c.reputation.orderServers(sampleAddresses(message.ReferralsPerCohort, cache.GetReferrals(&signed.Header, id.Index), nil))
	return referrals[:min(2, len(referrals))]
}

func (c *Client) resolveCohort(ctx context.Context, id epoch.CohortID) (*epoch.Cohort, error) {
	header, err := c.config.Resolver.GetHeader(ctx, id.Generation)
	if err != nil {
		return nil, err
	}
	return c.config.Resolver.GetCohort(ctx, header, id.Index)
}
