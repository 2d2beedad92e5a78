// Package relay carries the requests of hosts that cannot reach the network's addresses: over UDP for
// those that lack its IP version (Bridge), and over HTTP for seekers without UDP (NewHTTPNetwork).
//
// Neither side trusts the other. A Forwarder sends only listed methods, only to addresses that the
// directory has signed, within a budget. A client verifies each response as if it had come directly.
// Responses that carry no proof are signed by their member, so a relay can only withhold.
package relay

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// All clients together get budgetShare of the peer's bandwidth budget, and each host clientShare of that.
	budgetShare, clientShare = 0.25, 0.25
	// Writes that exceed that budget have a reserve of the same size, of which each host gets clientReserveShare.
	clientReserveShare = 1.0 / 32
	// burstSeconds of a client's rate cover an escalation to a whole cohort.
	burstSeconds = 20
	// callCost is billed in bytes for each call, and to its client again for each second that it is pending.
	callCost        = 2_000
	maxPendingCount = 64
	maxClientCount  = 4096
	callTimeout     = 5 * time.Second
)

var errBudgetExhausted = fmt.Errorf("%w: the relay's budget is exhausted", rpc.ErrOverloaded)

// ForwarderConfig configures a Forwarder. All fields are required.
type ForwarderConfig struct {
	Client   *rpc.Client
	Resolver *resolver.Resolver
	// BandwidthBudget is that of the whole peer, in bit/s.
	BandwidthBudget int
}

// budget bounds the bytes and the pending calls of a relay's clients.
type budget struct {
	clients      *limit.Keyed[limit.Host]
	total        *limit.Keyed[struct{}]
	pendingCalls *semaphore.Weighted
}

// newBudget takes totalRate in bytes per second, and the part of it for one host.
func newBudget(totalRate, hostShare float64) *budget {
	return &budget{
		clients:      limit.NewKeyed[limit.Host](hostShare*totalRate, burstSeconds*hostShare*totalRate, maxClientCount),
		total:        limit.NewKeyed[struct{}](totalRate, burstSeconds*totalRate, 1),
		pendingCalls: semaphore.NewWeighted(maxPendingCount),
	}
}

// admitCall bills cost to client. After a success, the caller must release one of b.pendingCalls.
func (b *budget) admitCall(client limit.Host, cost float64) bool {
	return b.clients.Allow(client, cost) && b.total.Allow(struct{}{}, cost) && b.pendingCalls.TryAcquire(1)
}

// Forwarder is the serving side of a relay. It is safe for concurrent use.
type Forwarder struct {
	config ForwarderConfig
	// writeReserve keeps lookups from starving renewals, without which complete results would omit the provider.
	sharedBudget, writeReserve *budget
}

// NewForwarder returns a forwarder with full budgets.
func NewForwarder(config ForwarderConfig) *Forwarder {
	totalRate := budgetShare * float64(config.BandwidthBudget) / 8
	return &Forwarder{config: config, sharedBudget: newBudget(totalRate, clientShare), writeReserve: newBudget(totalRate, clientReserveShare)}
}

// ForwardRead sends the read request frame to destination for the client at source, whose address the
// caller has validated. It returns the destination's response frame.
func (f *Forwarder) ForwardRead(ctx context.Context, source, destination netip.AddrPort, frame []byte) ([]byte, error) {
	if rpc.AttestResponse.Matches(frame) {
		return nil, errNotRelayed // forwardFrame would bill a write to the reserve
	}
	return f.forwardFrame(ctx, limit.GetHost(source), destination, frame, f.validateRead)
}

func (f *Forwarder) forwardFrame(ctx context.Context, client limit.Host, destination netip.AddrPort, frame []byte, validateFrame func([]byte) error) ([]byte, error) {
	cost, billed := float64(callCost+len(frame)), f.sharedBudget
	if !billed.admitCall(client, cost) {
		if billed = f.writeReserve; !rpc.AttestResponse.Matches(frame) || !billed.admitCall(client, cost) {
			return nil, errBudgetExhausted
		}
	}
	defer billed.pendingCalls.Release(1)
	startedAt := time.Now()
	response, err := f.callDestination(ctx, destination, frame, validateFrame)
	// The length of a response is unknown at admission, so concurrent calls can exceed their client's budget.
	wasInDebt := billed.clients.Charge(client, float64(len(response))+callCost*time.Since(startedAt).Seconds())
	if wasInDebt && err == nil {
		return nil, errBudgetExhausted
	}
	billed.total.Charge(struct{}{}, float64(len(response)))
	return response, err
}

func (f *Forwarder) callDestination(ctx context.Context, destination netip.AddrPort, frame []byte, validateFrame func([]byte) error) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := f.checkDestination(ctx, destination, frame); err != nil {
		return nil, err
	}
	if err := validateFrame(frame); err != nil {
		return nil, err
	}
	response, err := f.config.Client.ForwardFrame(ctx, destination, frame)
	if err != nil && !rpc.IsOverload(err) {
		return nil, fmt.Errorf("%w: destination=%s: %w", rpc.ErrUnavailable, destination, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: destination=%s", rpc.ErrOverloaded, destination)
	}
	return response, nil
}

func (f *Forwarder) checkDestination(ctx context.Context, destination netip.AddrPort, frame []byte) error {
	if f.config.Resolver.IsListed(destination) {
		return nil
	}
	switch err := f.config.Resolver.FetchListing(ctx, destination, findTopic(frame)); {
	case f.config.Resolver.IsListed(destination):
		return nil
	case err != nil:
		return fmt.Errorf("%w: the relay cannot list the cohorts: %w", rpc.ErrUnavailable, err)
	}
	return fmt.Errorf("%w: destination=%s is no authority, member or replica", rpc.ErrRejected, destination)
}
