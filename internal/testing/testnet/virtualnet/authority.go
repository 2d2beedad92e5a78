package virtualnet

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/clock"
	"example.com/cohortnet/internal/node/discovery/introduction"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/testing/testnet"
)

// scriptedAuthority speaks an authority's side of the wire protocol, without a ledger.
type scriptedAuthority struct {
	genesis *epoch.Genesis
	index   int
	key     ed25519.PrivateKey
	client  *rpc.Client
	cache   *resolver.Resolver
	isDown  atomic.Bool
	// withdrawals and changes map a registrationKey to the latest TicketRequest.WithdrawnAt without and with units.
	withdrawals, changes sync.Map
	// clockError, in nanoseconds, applies to the timestamps from which peers measure their clocks.
	clockError atomic.Int64

	// descriptors and previousSeats belong to the latest announced header.
	descriptors   []*epoch.Descriptor
	previousSeats map[netip.AddrPort][]int
}

func (n *Network) startAuthority(index int, key ed25519.PrivateKey) *scriptedAuthority {
	a := &scriptedAuthority{genesis: n.Genesis, index: index, key: key}
	mux := rpc.NewMux(n.Genesis.NetworkID())
	a.cache = resolver.New(resolver.Config{Genesis: n.Genesis, Now: time.Now, Mux: mux, Logger: testnet.NewLogger(n.t, "authority")})
	clock.Serve(mux, n.Genesis.NetworkID(), key, a.readClock)
	rpc.CheckIn.Handle(mux, a.handleCheckIn)
	rpc.FindWithdrawal.Handle(mux, a.handleFindWithdrawal)
	endpoint, err := transport.NewEndpoint(transport.Config{
		Conn: n.sockets.Listen(n.Genesis.Authorities[index].Address),
		Handler: func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
			if a.isDown.Load() {
				return rpc.EncodeError(rpc.ErrUnavailable)
			}
			return mux.Serve(ctx, from, request)
		},
	})
	n.requireNoError(err)
	n.t.Cleanup(func() { n.requireNoError(endpoint.Close()) })
	a.client = rpc.NewClient(endpoint, n.Genesis.NetworkID())
	introduction.NewServer(introduction.ServerConfig{Network: n.Genesis.NetworkID(), Key: key, Now: a.readClock, Resolver: a.cache, Client: a.client, Mux: mux})
	return a
}

// SetAuthoritiesDown selects whether the authorities refuse every request.
func (n *Network) SetAuthoritiesDown(isDown bool) {
	for _, a := range n.authorities {
		a.isDown.Store(isDown)
	}
}

// SetAuthorityClockError makes the authorities report a time that is wrong by clockError.
func (n *Network) SetAuthorityClockError(clockError time.Duration) {
	for _, a := range n.authorities {
		a.clockError.Store(int64(clockError))
	}
}

func (a *scriptedAuthority) readClock() time.Time {
	return time.Now().Add(time.Duration(a.clockError.Load()))
}

// ClearWriteTimes frees the times of withdrawals and changes, which these authorities keep without a bound.
func (n *Network) ClearWriteTimes() {
	for _, a := range n.authorities {
		a.withdrawals.Clear()
		a.changes.Clear()
	}
}

// IssueTicket returns a ticket of the first authority.
func (n *Network) IssueTicket(key record.PublicKey, request message.TicketRequest) *epoch.Ticket {
	return n.authorities[0].issueTicket(key, request)
}

// getExpiry is rounded, so that all authorities sign the same ticket.
func (a *scriptedAuthority) getExpiry() int64 {
	lifetime, step := a.genesis.Parameters.TicketLifetime, time.Minute
	if lifetime < step.Milliseconds() {
		step = time.Second
	}
	return time.Now().Truncate(step).UnixMilli() + lifetime
}

func (a *scriptedAuthority) issueTicket(key record.PublicKey, request message.TicketRequest) *epoch.Ticket {
	ticket := &epoch.Ticket{ExpiresAt: a.getExpiry(), UnitCount: request.UnitCount}
	if latest := a.cache.GetLatestHeader(); request.HasLongLease && latest != nil && latest.HasVersion4() {
		ticket.MinLease = epoch.LongLease
	}
	digest := ticket.ComputeDigest(a.genesis.NetworkID(), key, request.Topic)
	ticket.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(a.index, a.key, digest)}
	return ticket
}

func (a *scriptedAuthority) handleCheckIn(_ context.Context, from netip.AddrPort, request *message.CheckInRequest) (*message.CheckInResponse, error) {
	response := &message.CheckInResponse{
		Outcome: message.OutcomeGranted, ObservedAddress: from, ExpiresAt: a.getExpiry(), Reachable: request.Seat != nil, Timestamp: a.readClock().UnixMilli(),
	}
	if request.Ticket != nil && request.Ticket.UnitCount > 0 {
		response.Ticket = a.issueTicket(request.Key, *request.Ticket)
	}
	if request.Ticket != nil && request.Ticket.WithdrawnAt > 0 {
		times := &a.withdrawals
		if request.Ticket.UnitCount > 0 {
			times = &a.changes
		}
		times.Store(registrationKey{request.Key, request.Ticket.Topic}, request.Ticket.WithdrawnAt)
	}
	response.Signature = ed25519.Sign(a.key, response.ComputeDigest(a.genesis.NetworkID(), request))
	return response, nil
}

type registrationKey struct {
	provider record.PublicKey
	topic    record.TopicID
}

func (a *scriptedAuthority) handleFindWithdrawal(_ context.Context, _ netip.AddrPort, request *message.FindWithdrawalRequest) (*message.FindWithdrawalResponse, error) {
	response := &message.FindWithdrawalResponse{LedgerTime: time.Now().UnixMilli()}
	withdrawnAt, _ := a.withdrawals.Load(registrationKey{request.Key, request.Topic})
	changedAt, _ := a.changes.Load(registrationKey{request.Key, request.Topic})
	response.Times.WithdrawnAt, _ = withdrawnAt.(int64)
	response.Times.ChangedAt, _ = changedAt.(int64)
	response.Signature = ed25519.Sign(a.key, response.ComputeDigest(a.genesis.NetworkID(), request))
	return response, nil
}
