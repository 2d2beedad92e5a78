package main

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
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
	operations map[string]operationLog
}

func (p *population) recordOperation(name string, scheduledAt time.Time, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	log := p.operations[name]
	if err == nil {
		log.Durations = append(log.Durations, time.Since(scheduledAt))
	} else if log.FailureCount++; log.FailureCount <= maxLoggedFailureCount {
		slog.Warn("operation failed", "operation", name, "error", err)
	}
	p.operations[name] = log
}

func (p *population) listPeers() []*peer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.peers)
}

func runPeers(ctx context.Context, t *task) (*measurement, error) {
	ctx, cancel := context.WithDeadline(ctx, t.ReconnectEnd.Add(drainTimeout))
	defer cancel()
	p := &population{task: t, operations: make(map[string]operationLog)}
	var err error
	for _, runPhase := range []func(context.Context) error{p.startHeaderCache, p.startInitialPeers, p.generateSteadyLoad, p.reconnectPeers} {
		if err = runPhase(ctx); err != nil {
			cancel()
			break
		}
	}
	p.goroutines.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return &measurement{Operations: maps.Clone(p.operations)}, err
}

func (p *population) startInitialPeers(ctx context.Context) error {
	t := p.task
	for number := t.Index; number < t.PeerCount; number += t.getPeerProcessCount() {
		scheduledAt := t.JoinStart.Add(t.JoinEnd.Sub(t.JoinStart) / time.Duration(t.PeerCount) * time.Duration(number))
		if err := request.Sleep(ctx, time.Until(scheduledAt)); err != nil {
			return err
		}
		p.startPeer(ctx, len(p.peers), "initial_join", scheduledAt)
	}
	return nil
}

// generateSteadyLoad replaces peers and requests tickets at random times. Tickets are renewed
// only after hours, so additional tickets, which cost at least as much, stand for the renewals.
func (p *population) generateSteadyLoad(ctx context.Context) error {
	t := p.task
	ticketLifetime := time.Duration(t.Genesis.Parameters.TicketLifetime) * time.Millisecond
	hourlyRate := t.HourlyChurn + t.ProviderFraction/(ticketLifetime/2).Hours() // per peer
	meanInterval := float64(time.Hour) / hourlyRate / float64(len(p.peers))
	for scheduledAt := t.Start; scheduledAt.Before(t.End); scheduledAt = scheduledAt.Add(time.Duration(rand.ExpFloat64() * meanInterval)) {
		if err := request.Sleep(ctx, time.Until(scheduledAt)); err != nil {
			return err
		}
		index := rand.N(len(p.peers))
		if selected := p.peers[index]; rand.Float64() < t.HourlyChurn/hourlyRate {
			selected.depart(errDeparted)
			p.startPeer(ctx, index, "join", scheduledAt)
		} else {
			p.goroutines.Go(func() { selected.runOperation("ticket", scheduledAt, (*peer).addTopic) })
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
	for index, selected := range p.peers {
		scheduledAt := t.End.Add(t.ReconnectEnd.Sub(t.End) / time.Duration(len(p.peers)) * time.Duration(index))
		if err := request.Sleep(ctx, time.Until(scheduledAt)); err != nil {
			return err
		}
		p.goroutines.Go(func() { selected.runOperation("reconnect", scheduledAt, (*peer).reconnect) })
	}
	return nil
}

// startPeer stores a new peer at index, and records its join as operationName.
func (p *population) startPeer(ctx context.Context, index int, operationName string, scheduledAt time.Time) {
	started := p.newPeer(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peers = slices.Replace(p.peers, index, min(index+1, len(p.peers)), started)
	p.goroutines.Go(func() { started.runOperation(operationName, scheduledAt, (*peer).joinNetwork) })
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
