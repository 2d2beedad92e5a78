package cohortnet

import (
	"context"

	"example.com/cohortnet/internal/node/read/seeker"
)

// EventKind classifies an Event.
type EventKind = seeker.EventKind

const (
	// EventAdded reports a provider that has arrived or has started to match.
	EventAdded = seeker.EventAdded
	// EventUpdated reports a renewed or changed record.
	EventUpdated = seeker.EventUpdated
	// EventRemoved reports a provider that has withdrawn, expired or stopped matching.
	EventRemoved = seeker.EventRemoved
	// EventSynchronized reports that the events so far add up to the providers and content of a fresh,
	// complete snapshot. Renewals can follow it.
	EventSynchronized = seeker.EventSynchronized
	// EventStale reports that changes may be missing until the next EventSynchronized, because the node
	// has no fresh snapshot or no verified clock, or because the receiver is too slow. Leases still expire.
	EventStale = seeker.EventStale
)

// Event is one change of a watched topic.
type Event struct {
	Kind EventKind
	// Provider is set for EventAdded, EventUpdated and EventRemoved.
	Provider Provider
	// Population is the number of matching providers after the event.
	Population int
	// Reason is set for EventStale.
	Reason string
}

// Watch reports the providers of topic that match filter, and then their changes. The channel is
// closed when ctx ends or the node is closed. A slow receiver skips intermediate states: each event
// is checked against the latest snapshot when it is sent. No added or updated record is expired, or
// older than an earlier one of its provider. EventStale precedes any removal that a missed renewal can explain.
func (n *Node) Watch(ctx context.Context, topic string, filter Filter) (<-chan Event, error) {
	parsed, err := parseScope(topic, filter)
	if err != nil {
		return nil, err
	}
	return seeker.WatchAs(ctx, n.peer.Seeker(), parsed.topic, parsed.filter, func(event seeker.Event) Event {
		return Event{event.Kind, Provider{event.Provider}, event.Population, event.Reason}
	}), nil
}

// WaitForProviders blocks until at least count providers of topic match filter, or ctx ends.
func (n *Node) WaitForProviders(ctx context.Context, topic string, count int, filter Filter) error {
	parsed, err := parseScope(topic, filter)
	if err != nil {
		return err
	}
	return convertClosedError(n.peer.Seeker().WaitForProviders(ctx, parsed.topic, count, parsed.filter))
}

// Replica is a verified local copy of one topic.
type Replica struct{ follower *seeker.Follower }

// Replicate downloads topic and keeps the copy current until Replica.Close; ctx bounds only the
// download. While the copy is fresh, Sample answers from memory, with the same guarantees.
func (n *Node) Replicate(ctx context.Context, topic string) (*Replica, error) {
	parsed, err := parseScope(topic, Filter{})
	if err != nil {
		return nil, err
	}
	follower := n.peer.Seeker().Follow(parsed.topic)
	if err := follower.WaitReady(ctx); err != nil {
		follower.Close()
		return nil, convertClosedError(err)
	}
	return &Replica{follower}, nil
}

// Close releases the copy. Sample then uses the network again.
func (r *Replica) Close() { r.follower.Close() }
