package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/enrollment"
)

const (
	// suspensionDelay follows an operation. Within it, all authorities have answered, and a selected peer has offered its seat.
	suspensionDelay = 3 * time.Second
	// roleCheckInterval is the time between two attempts to suspend a peer that is on the roster.
	roleCheckInterval = 30 * time.Second
)

// peer runs the real enrollment client, but only while it calls or is on the roster. In between it is suspended, and
// takes 1 kB instead of 80. The authorities see a restart at each check-in, which costs them at least as much as a running peer.
type peer struct {
	population  *population
	identityKey ed25519.PrivateKey
	seatKey     *certificate.PrivateKey // nil unless it offers a seat
	topic       *record.TopicID         // nil unless it is a provider
	address     netip.Addr
	ctx         context.Context
	depart      context.CancelCauseFunc
	tokens      atomic.Pointer[[]byte]

	mutex          sync.Mutex
	client         *enrollment.Client // nil while it is suspended
	stopClient     context.CancelFunc
	operationCount int
	// timer suspends the client, or resumes it for its next check-in.
	timer *time.Timer
}

// operation is a call whose duration the report has.
type operation func(*peer, *enrollment.Client) error

var errDeparted = errors.New("the peer left the network")

// timedNetwork records the duration of each check-in, which is the only call that a peer makes.
type timedNetwork struct {
	*transport.Endpoint
	population *population
}

func (n timedNetwork) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	startedAt := time.Now()
	response, err := n.Endpoint.Call(ctx, to, frame)
	if n.population.task.isMeasured(startedAt) && ctx.Err() == nil {
		n.population.recordOperation("check_in", startedAt, err)
	}
	return response, err
}

// newPeer returns a suspended peer at a random address in 127.128.0.0/9.
func (p *population) newPeer(ctx context.Context) *peer {
	created := &peer{population: p, topic: p.drawTopic(), address: netip.AddrFrom4([4]byte{127, 128 + rand.N[byte](127), rand.N[byte](255), 1 + rand.N[byte](254)})}
	_, created.identityKey, _ = ed25519.GenerateKey(nil) // never fails
	if rand.Float64() < p.task.SeatFraction {
		created.seatKey = certificate.GenerateKey()
	}
	created.ctx, created.depart = context.WithCancelCause(ctx)
	created.tokens.Store(new([]byte))
	return created
}

// startClient requires p.mutex.
func (p *peer) startClient() error {
	conn, err := transport.ListenUDP(netip.AddrPortFrom(p.address, 0))
	if err != nil {
		return err
	}
	genesis, headers := p.population.task.Genesis, p.population.headers
	mux := rpc.NewMux(genesis.NetworkID())
	endpoint, err := transport.NewEndpoint(transport.Config{Conn: conn, Handler: mux.Serve})
	if err != nil {
		return errors.Join(err, conn.Close())
	}
	client, err := enrollment.New(enrollment.Config{
		Genesis: genesis, Client: rpc.NewClient(timedNetwork{endpoint, p.population}, genesis.NetworkID()), Mux: mux,
		IdentityKey: p.identityKey, SeatKey: p.seatKey, Headers: headers,
		StoredTokens: *p.tokens.Load(), StoreTokens: func(encoded []byte) { p.tokens.Store(&encoded) },
		OnAnnouncement: func(a *message.Announcement) { _, _ = headers.AddHeader(a.Header) }, // honest authorities send no invalid header
	})
	if err != nil {
		return errors.Join(err, endpoint.Close())
	}
	if header := headers.GetLatestHeader(); header != nil {
		_ = client.ApplyHeader(header) // the cache has verified it
	}
	ctx, stop := context.WithCancel(p.ctx)
	p.client, p.stopClient = client, stop
	go func() {
		client.Run(ctx)
		_ = endpoint.Close() // the client is gone either way
	}()
	return nil
}

// runOperation resumes p if necessary, and records the outcome of run under name unless p departs meanwhile.
func (p *peer) runOperation(name string, scheduledAt time.Time, run operation) {
	if p.ctx.Err() != nil {
		return
	}
	var err error
	p.mutex.Lock()
	if p.operationCount++; p.client == nil {
		err = p.startClient()
	}
	client := p.client
	p.mutex.Unlock()
	if err == nil {
		err = run(p, client)
	}
	// An operation that a timer has started in the last moments of the run is no failure.
	if isCutOff := p.ctx.Err() != nil && scheduledAt.After(p.population.task.ReconnectEnd); !isCutOff && !errors.Is(context.Cause(p.ctx), errDeparted) {
		p.population.recordOperation(name, scheduledAt, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.operationCount--
	p.setTimer(suspensionDelay, p.suspendClient)
}

// setTimer requires p.mutex.
func (p *peer) setTimer(delay time.Duration, callback func()) {
	if p.timer != nil {
		p.timer.Stop()
	}
	p.timer = time.AfterFunc(delay, callback)
}

// suspendClient stops a client that would now wait for minutes, and resumes it when that wait would end.
func (p *peer) suspendClient() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.client == nil || p.operationCount > 0 || p.ctx.Err() != nil {
		return
	}
	role, interval := p.client.GetRole()
	if role == message.RoleRosterHost {
		p.setTimer(roleCheckInterval, p.suspendClient)
		return
	}
	p.stopClient()
	p.client = nil
	p.setTimer(interval-rand.N(interval/5), func() { p.runOperation("renewal", time.Now(), (*peer).waitUntilKnown) })
}

// applySample passes header, which has a new sample, to the client. If the sample selects a suspended peer, that joins as its client would.
func (p *peer) applySample(header *epoch.Header) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.client != nil {
		_ = p.client.ApplyHeader(header) // the cache has verified it
	}
	if p.seatKey != nil && header.Sample.SelectsSlot(header.Parameters.ComputeHostSlot(record.GetPublicKey(p.identityKey), p.address)) {
		time.AfterFunc(rand.N(header.Parameters.GetSampleLead()/2), func() { p.runOperation("selection", time.Now(), (*peer).waitUntilKnown) })
	}
}

// waitUntilKnown returns once p is admitted, and reachable if it offers a seat.
func (p *peer) waitUntilKnown(client *enrollment.Client) error {
	for changed := client.Changed(); p.seatKey != nil && !client.Status().Reachable; changed = client.Changed() {
		select {
		case <-changed:
		case <-p.ctx.Done():
			return p.ctx.Err()
		}
	}
	return client.WaitAdmitted(p.ctx)
}

// joinNetwork is waitUntilKnown, after which a provider also holds a verified ticket.
func (p *peer) joinNetwork(client *enrollment.Client) error {
	if p.topic != nil {
		if _, err := client.RequestLongTicket(p.ctx, *p.topic, 1); err != nil {
			return err
		}
	}
	return p.waitUntilKnown(client)
}

// reconnect is joinNetwork after an outage, which also a running client answers with a check-in.
func (p *peer) reconnect(client *enrollment.Client) error {
	if client.Status().Admitted {
		if err := client.CheckAdmission(p.ctx); err != nil {
			return err
		}
	}
	return p.joinNetwork(client)
}

func (p *peer) addTopic(client *enrollment.Client) error {
	_, err := client.RequestLongTicket(p.ctx, drawColdTopic(), 1)
	return err
}
