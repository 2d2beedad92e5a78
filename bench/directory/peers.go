package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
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
	// hotTopicFraction of the providers advertise one topic, and the others one of coldTopicCount.
	hotTopicFraction = 5.0 / 6
	coldTopicCount   = 1000
	// An operation that has not ended drainTimeout after the run counts as failed.
	drainTimeout          = 5 * time.Second
	maxLoggedFailureCount = 10
)

// population is the peers of one process.
type population struct {
	task       *task
	goroutines sync.WaitGroup
	headers    *resolver.Resolver

	mutex      sync.Mutex
	peers      []*peer // only the goroutine of runPeers changes it
	operations map[string]*operationLog
}

type peer struct {
	*enrollment.Client
	ctx  context.Context
	stop context.CancelCauseFunc
	// topic is nil unless the peer is a provider.
	topic      *record.TopicID
	offersSeat bool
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
	} else if log.FailureCount++; log.FailureCount <= maxLoggedFailureCount {
		slog.Warn("operation failed", "operation", name, "error", err)
	}
}

func (p *population) listPeers() []*peer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.peers)
}

func runPeers(ctx context.Context, t *task) (*measurement, error) {
	ctx, cancel := context.WithDeadline(ctx, t.ReconnectEnd.Add(drainTimeout))
	defer cancel()
	p := &population{task: t, operations: make(map[string]*operationLog)}
	var err error
	for _, runPhase := range []func(context.Context) error{p.startHeaderCache, p.startInitialPeers, p.generateSteadyLoad, p.reconnectPeers} {
		if err = runPhase(ctx); err != nil {
			cancel()
			break
		}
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
		if err := p.startPeer(ctx, len(p.peers), "initial_join", scheduledAt); err != nil {
			return err
		}
	}
	return nil
}

// reconnectPeers makes every peer check in, as after an outage of its network, and every provider ask for its ticket.
func (p *population) reconnectPeers(ctx context.Context) error {
	t := p.task
	if !t.ReconnectEnd.After(t.End) {
		return nil
	}
	for index, running := range p.peers {
		scheduledAt := t.End.Add(t.ReconnectEnd.Sub(t.End) / time.Duration(len(p.peers)) * time.Duration(index))
		if err := request.Sleep(ctx, time.Until(scheduledAt)); err != nil {
			return err
		}
		p.startOperation(running, "reconnect", scheduledAt, func() error {
			if err := running.CheckAdmission(running.ctx); err != nil || running.topic == nil {
				return err
			}
			return running.obtainTicket(*running.topic)
		})
	}
	return nil
}

// generateSteadyLoad replaces peers and requests tickets at random times. Tickets are renewed
// only after hours, so additional tickets, which cost at least as much, stand for the renewals.
func (p *population) generateSteadyLoad(ctx context.Context) (err error) {
	t := p.task
	ticketLifetime := time.Duration(t.Genesis.Parameters.TicketLifetime) * time.Millisecond
	hourlyRate := t.HourlyChurn + t.ProviderFraction/(ticketLifetime/2).Hours() // per peer
	meanInterval := float64(time.Hour) / hourlyRate / float64(len(p.peers))
	for scheduledAt := t.Start; scheduledAt.Before(t.End) && err == nil; scheduledAt = scheduledAt.Add(time.Duration(rand.ExpFloat64() * meanInterval)) {
		if err := request.Sleep(ctx, time.Until(scheduledAt)); err != nil {
			return err
		}
		index := rand.N(len(p.peers))
		if selected := p.peers[index]; rand.Float64() < t.HourlyChurn/hourlyRate {
			selected.stop(errDeparted)
			err = p.startPeer(ctx, index, "join", scheduledAt)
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

// startPeer starts a peer at a random address in 127.128.0.0/9, stores it at index, and records its join as operationName.
func (p *population) startPeer(ctx context.Context, index int, operationName string, scheduledAt time.Time) error {
	host := netip.AddrFrom4([4]byte{127, 128 + rand.N[byte](127), rand.N[byte](255), 1 + rand.N[byte](254)})
	conn, err := transport.ListenUDP(netip.AddrPortFrom(host, 0))
	if err != nil {
		return err
	}
	genesis := p.task.Genesis
	mux := rpc.NewMux(genesis.NetworkID())
	endpoint, err := transport.NewEndpoint(transport.Config{Conn: conn, Handler: mux.Serve})
	if err != nil {
		return errors.Join(err, conn.Close())
	}
	_, identityKey, _ := ed25519.GenerateKey(nil) // never fails
	config := enrollment.Config{
		Genesis: genesis, Client: rpc.NewClient(timedNetwork{endpoint, p}, genesis.NetworkID()), Mux: mux, IdentityKey: identityKey, Headers: p.headers,
		OnAnnouncement: func(a *message.Announcement) { _, _ = p.headers.AddHeader(a.Header) }, // honest authorities send no invalid header
	}
	started := &peer{topic: p.drawTopic(), offersSeat: rand.Float64() < p.task.SeatFraction}
	if started.offersSeat {
		config.SeatKey = certificate.GenerateKey()
	}
	if started.Client, err = enrollment.New(config); err != nil {
		return errors.Join(err, endpoint.Close())
	}
	started.ctx, started.stop = context.WithCancelCause(ctx)
	p.mutex.Lock()
	p.peers = slices.Replace(p.peers, index, min(index+1, len(p.peers)), started)
	p.mutex.Unlock()
	if header := p.headers.GetLatestHeader(); header != nil {
		_ = started.ApplyHeader(header) // the cache has verified it
	}
	p.goroutines.Go(func() {
		started.Run(started.ctx)
		_ = endpoint.Close() // the peer is gone either way
	})
	p.startOperation(started, operationName, scheduledAt, started.joinNetwork)
	return nil
}

// drawTopic returns nil for a peer that is no provider.
func (p *population) drawTopic() *record.TopicID {
	switch {
	case rand.Float64() >= p.task.ProviderFraction:
		return nil
	case rand.Float64() < hotTopicFraction:
		return &record.TopicID{1}
	default:
		return new(drawColdTopic())
	}
}

func drawColdTopic() record.TopicID { return codec.ComputeDigest("cold topic", rand.N(coldTopicCount)) }

func (p *peer) obtainTicket(topic record.TopicID) error {
	_, err := p.RequestLongTicket(p.ctx, topic, 1)
	return err
}

// joinNetwork returns once the peer is admitted, holds a verified ticket if it is a provider, and is reachable if it offers a seat.
func (p *peer) joinNetwork() error {
	if p.topic != nil {
		if err := p.obtainTicket(*p.topic); err != nil {
			return err
		}
	}
	for changed := p.Changed(); p.offersSeat && !p.Status().Reachable; changed = p.Changed() {
		select {
		case <-changed:
		case <-p.ctx.Done():
			return p.ctx.Err()
		}
	}
	return p.WaitAdmitted(p.ctx)
}
