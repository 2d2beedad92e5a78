package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/protocol/feed"
	"example.com/cohortnet/internal/protocol/sampling"
)

// Watch implements api.Service. It reads the node's events as they arrive, and derives its own from them, so
// that they are as current as those of a local watch even if the receiver is slow or the node is silent.
func (c *Client) Watch(ctx context.Context, topic string, filter sampling.Filter) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		target := locateTopic(topic, "/events?"+api.Parameters{}.AddFilter(&filter).Encode())
		target.header.Set(confirmSnapshotsHeader, "true")
		body, err := c.sendRequest(ctx, http.MethodGet, target.path, target.header, nil)
		if err != nil {
			yield(api.Event{}, err)
			return
		}
		if err := newRemoteWatch(filter).yieldEvents(ctx, body, yield); err != nil {
			yield(api.Event{}, fmt.Errorf("event stream of %s ended: %w", c.baseURL, err))
		}
	}
}

// remoteWatch makes a node's event stream the source of a feed.
type remoteWatch struct {
	filter sampling.Filter
	// changed has room for one signal.
	changed chan struct{}

	mutex sync.Mutex
	feed  *feed.Feed[*api.Provider]
	clock nodeClock
	// source lacks Now.
	source feed.Source
	// isUnconfirmed is set while a node that ignores confirmSnapshotsHeader is synchronized. Only its heartbeats show that it runs.
	isUnconfirmed bool
	receivedAt    time.Time
	warnings      []string
	streamErr     error
}

func newRemoteWatch(filter sampling.Filter) *remoteWatch {
	return &remoteWatch{filter: filter, changed: make(chan struct{}, 1), feed: feed.New[*api.Provider](false)}
}

// yieldEvents closes body, whose reads must end with ctx. It returns nil once yield has returned false.
func (w *remoteWatch) yieldEvents(ctx context.Context, body io.ReadCloser, yield func(api.Event, error) bool) error {
	go func() {
		defer closeBody(body)
		err := w.readEvents(body)
		w.updateState(func() { w.streamErr = err })
	}()
	for ctx.Err() == nil {
		event, err := w.takeEvent()
		switch {
		case err != nil:
			return err
		case event == nil:
			select {
			case <-w.changed:
			case <-time.After(feed.ScanInterval * time.Millisecond):
			}
		case !yield(*event, nil):
			return nil
		}
	}
	return context.Cause(ctx)
}

// takeEvent returns the event to deliver now or, without one, nil and the error that ended the stream.
func (w *remoteWatch) takeEvent() (*api.Event, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	event, found := w.feed.Peek(w.describeSource())
	if !found {
		return nil, w.streamErr
	}
	w.feed.Commit(event)
	taken := &api.Event{Kind: event.Kind, Provider: event.Provider, Population: event.Population, Reason: event.Reason, Warnings: w.warnings}
	w.warnings = nil
	return taken, nil
}

// describeSource requires w.mutex.
func (w *remoteWatch) describeSource() feed.Source {
	source, silence := w.source, time.Since(w.receivedAt)
	source.Now = w.clock.estimateTime()
	if w.isUnconfirmed {
		source.FreshUntil, source.IsPartial = source.Now+(heartbeatInterval-silence).Milliseconds()+2*epoch.ClockAllowance, false
	}
	// The monotonic clock stops while the machine is suspended.
	if wallSilence := time.Since(w.receivedAt.Round(0)); (wallSilence - silence).Milliseconds() > epoch.ClockAllowance {
		source.FreshUntil = 0
	}
	return source
}

func (w *remoteWatch) updateState(update func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update()
	select {
	case w.changed <- struct{}{}:
	default:
	}
}

// Write records that bytes have arrived.
func (w *remoteWatch) Write(received []byte) (int, error) {
	w.updateState(func() { w.receivedAt = time.Now() })
	return len(received), nil
}

func (w *remoteWatch) readEvents(body io.Reader) error {
	for decoder := json.NewDecoder(io.TeeReader(body, w)); ; {
		var event api.Event
		if err := decoder.Decode(&event); err != nil {
			return err
		}
		var listing feed.Listing[*api.Provider]
		switch event.Kind {
		case feed.EventSynchronized, feed.EventStale:
		case feed.EventAdded, feed.EventUpdated, feed.EventRemoved:
			var err error
			if listing, err = w.parseListing(event.Provider); err != nil {
				return fmt.Errorf("event=%s: %w", event.Kind, err)
			}
		default:
			return fmt.Errorf("event=%.64q is unknown", event.Kind)
		}
		w.updateState(func() { w.applyEvent(event, listing) })
	}
}

func (w *remoteWatch) parseListing(provider *api.Provider) (feed.Listing[*api.Provider], error) {
	var encoded []byte
	if provider != nil {
		encoded = slices.Concat(provider.SignedBytes, provider.Signature)
	}
	parsed, err := record.Parse(encoded)
	if err != nil {
		return feed.Listing[*api.Provider]{}, err
	}
	return feed.Listing[*api.Provider]{Provider: provider, Record: parsed, MatchesUntil: w.filter.ComputeMatchExpiry(parsed)}, nil
}

// applyEvent requires w.mutex.
func (w *remoteWatch) applyEvent(event api.Event, listing feed.Listing[*api.Provider]) {
	w.warnings = append(w.warnings, event.Warnings...)
	w.source.IsPartial = true
	if !event.CheckedAt.IsZero() {
		w.clock.addLowerBound(event.CheckedAt.UnixMilli())
	}
	switch event.Kind {
	case feed.EventSynchronized:
		w.source = feed.Source{StaleReason: "the node has not confirmed a fresh snapshot"}
		if w.isUnconfirmed = event.FreshUntil.IsZero(); !w.isUnconfirmed {
			w.source.FreshUntil = event.FreshUntil.UnixMilli()
		}
	case feed.EventStale:
		w.source, w.isUnconfirmed = feed.Source{StaleReason: event.Reason}, false
	case feed.EventRemoved:
		w.feed.SetListing(listing.Record.Provider(), feed.Listing[*api.Provider]{})
	default:
		w.clock.addLowerBound(listing.Record.IssuedAt() - snapshot.MaxIssueLead)
		if w.isUnconfirmed {
			w.feed.Peek(w.describeSource()) // The estimate may have jumped, which is no lag of the receiver.
		}
		w.feed.SetListing(listing.Record.Provider(), listing)
	}
}

// nodeClock estimates a node's corrected time from its least delayed event, because the local wall clock is not verified.
type nodeClock struct {
	// timestamp had passed at receivedAt, in Unix milliseconds.
	timestamp  int64
	receivedAt time.Time
}

func (c *nodeClock) addLowerBound(timestamp int64) {
	// The estimate of a fast oscillator would otherwise gain without limit.
	const driftDivisor = 5_000
	if elapsed := time.Since(c.receivedAt).Milliseconds(); c.timestamp == 0 || timestamp >= c.timestamp+elapsed-elapsed/driftDivisor {
		c.timestamp, c.receivedAt = timestamp, time.Now()
	}
}

// estimateTime returns 0 before the first bound.
func (c *nodeClock) estimateTime() int64 {
	if c.timestamp == 0 {
		return 0
	}
	return c.timestamp + time.Since(c.receivedAt).Milliseconds()
}
