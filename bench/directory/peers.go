package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	providerFraction = 0.2
	// hotTopicFraction of the providers advertise one topic, and the others one of coldTopicCount.
	hotTopicFraction = 0.75
	coldTopicCount   = 1000
	// An operation that has not ended drainTimeout after the measurement counts as failed.
	drainTimeout = 5 * time.Second
)

// population is the peers of one process.
type population struct {
	task       *task
	goroutines sync.WaitGroup
	peers      []*peer // only the goroutine of runPeers uses it

	mutex      sync.Mutex
	operations map[string]*operationLog
}

type peer struct {
	*enrollment.Client
	ctx  context.Context
	stop context.CancelCauseFunc
}

var errDeparted = errors.New("the peer left the network")

// timedNetwork records the duration of each check-in, which is the only call that a peer makes.
type timedNetwork struct {
	*transport.Endpoint
	population *population
}

func (n timedNetwork) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	startedAt := time.Now()
	response, err := n.Endpoint.Call(ctx, to, frame)
	if n.population.task.isMeasured(startedAt) && !errors.Is(ctx.Err(), context.Canceled) {
		n.population.recordOperation("check_in", startedAt, err)
	}
	return response, err
}

func (p *population) recordOperation(name string, scheduledAt time.Time, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	log := cmp.Or(p.operations[name], &operationLog{})
	p.operations[name] = log
	if err == nil {
		log.Durations = append(log.Durations, time.Since(scheduledAt))
	} else {
		log.FailureCount++
	}
}

func runPeers(ctx context.Context, t *task) (*measurement, error) {
	ctx, cancel := context.WithDeadline(ctx, t.End.Add(drainTimeout))
	defer cancel()
	p := &population{task: t, operations: make(map[string]*operationLog)}
	err := p.startInitialPeers(ctx)
	if err == nil {
		err = p.generateSteadyLoad(ctx)
	}
	if err != nil {
		cancel()
	}
	p.goroutines.Wait()
	return &measurement{Operations: p.operations}, err
}

func (p *population) startInitialPeers(ctx context.Context) error {
	t := p.task
	for number := t.Index; number < t.PeerCount; number += t.getPeerProcessCount() {
		scheduledAt := t.JoinStart.Add(t.JoinEnd.Sub(t.JoinStart) / time.Duration(t.PeerCount) * time.Duration(number))
		if err := request.Sleep(ctx, time.Until(scheduledAt)); err != nil {
			return err
		}
		started, err := p.startPeer(ctx, "initial_join", scheduledAt)
		if err != nil {
			return err
		}
		p.peers = append(p.peers, started)
	}
	return nil
}

// generateSteadyLoad replaces peers and requests tickets at random times. Admissions and tickets are renewed
// only after hours, so additional tickets, which cost at least as much, stand for the renewals.
func (p *population) generateSteadyLoad(ctx context.Context) (err error) {
	t := p.task
	ticketLifetime := time.Duration(t.Genesis.Parameters.TicketLifetime) * time.Millisecond
	hourlyRate := t.HourlyChurn + (1+providerFraction)/(ticketLifetime/2).Hours() // per peer
	meanInterval := float64(time.Hour) / hourlyRate / float64(len(p.peers))
	for scheduledAt := t.Start; scheduledAt.Before(t.End) && err == nil; scheduledAt = scheduledAt.Add(time.Duration(rand.ExpFloat64() * meanInterval)) {
		if err := request.Sleep(ctx, time.Until(scheduledAt)); err != nil {
			return err
		}
		index := rand.N(len(p.peers))
		if selected := p.peers[index]; rand.Float64() < t.HourlyChurn/hourlyRate {
			selected.stop(errDeparted)
			p.peers[index], err = p.startPeer(ctx, "join", scheduledAt)
		} else {
			p.startOperation(selected, "ticket", scheduledAt, func() error { return selected.obtainTicket(drawColdTopic()) })
		}
	}
	return err
}

func (p *population) startOperation(owner *peer, name string, scheduledAt time.Time, operation func() error) {
	p.goroutines.Go(func() {
		if err := operation(); !errors.Is(context.Cause(owner.ctx), errDeparted) {
			p.recordOperation(name, scheduledAt, err)
		}
	})
}

// startPeer starts a peer at a random address in 127.128.0.0/9, and records its join as operationName.
func (p *population) startPeer(ctx context.Context, operationName string, scheduledAt time.Time) (*peer, error) {
	host := netip.AddrFrom4([4]byte{127, 128 + rand.N[byte](127), rand.N[byte](255), 1 + rand.N[byte](254)})
	conn, err := transport.ListenUDP(netip.AddrPortFrom(host, 0))
	if err != nil {
		return nil, err
	}
	genesis := p.task.Genesis
	mux := rpc.NewMux(genesis.NetworkID())
	endpoint, err := transport.NewEndpoint(transport.Config{Conn: conn, Handler: mux.Serve})
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	seatKey := certificate.GenerateKey()
	seed := seatKey.Seed()
	headers := resolver.New(resolver.Config{Genesis: genesis, Now: time.Now})
	client, err := enrollment.New(enrollment.Config{
		Genesis: genesis, Client: rpc.NewClient(timedNetwork{endpoint, p}, genesis.NetworkID()), Mux: mux,
		IdentityKey: ed25519.NewKeyFromSeed(seed[:]), SeatKey: seatKey, Headers: headers,
		OnAnnouncement: func(a *message.Announcement) { _, _ = headers.AddHeader(a.Header) }, // honest authorities send no invalid header
	})
	if err != nil {
		return nil, errors.Join(err, endpoint.Close())
	}
	ctx, stop := context.WithCancelCause(ctx)
	started := &peer{client, ctx, stop}
	p.goroutines.Go(func() {
		client.Run(ctx)
		_ = endpoint.Close() // the peer is gone either way
	})
	p.startOperation(started, operationName, scheduledAt, started.joinNetwork)
	return started, nil
}

func drawColdTopic() record.TopicID { return codec.ComputeDigest("cold topic", rand.N(coldTopicCount)) }

func (p *peer) obtainTicket(topic record.TopicID) error {
	_, err := p.RequestLongTicket(p.ctx, topic, 1)
	return err
}

// joinNetwork returns once the peer is on the roster and, if it is a provider, holds a verified ticket.
func (p *peer) joinNetwork() error {
	if rand.Float64() < providerFraction {
		topic := drawColdTopic()
		if rand.Float64() < hotTopicFraction {
			topic = record.TopicID{1}
		}
		if err := p.obtainTicket(topic); err != nil {
			return err
		}
	}
	for changed := p.Changed(); !p.Status().Reachable; changed = p.Changed() {
		select {
		case <-changed:
		case <-p.ctx.Done():
			return p.ctx.Err()
		}
	}
	return nil
}
