package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
)

// expiryMargin is how long before the end of its lease a client removes a provider.
// A node that is on time has removed it by then.
const expiryMargin = epoch.ClockAllowance / 4 * time.Millisecond

// Watch implements api.Service. It ends leases itself, because a busy or paused node sends its events late.
func (c *Client) Watch(ctx context.Context, topic string, filter sampling.Filter) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		body, err := c.sendRequest(ctx, http.MethodGet, buildTopicPath(topic)+"/events?"+parameters{}.addFilter(&filter).encode(), nil)
		if err != nil {
			yield(api.Event{}, err)
			return
		}
		events := make(chan api.Event, eventQueueLength)
		go func() {
			defer close(events)
			defer closeBody(body)
			cancel(decodeEvents(ctx, body, events))
		}()
		view := watchView{providers: map[string]*api.Provider{}, yield: yield}
		if view.relayEvents(events) {
			yield(api.Event{}, fmt.Errorf("event stream of %s ended: %w", c.baseURL, context.Cause(ctx)))
		}
	}
}

func decodeEvents(ctx context.Context, body io.Reader, events chan<- api.Event) error {
	for decoder := json.NewDecoder(body); ; {
		var event api.Event
		if err := decoder.Decode(&event); err != nil {
			return err
		}
		select {
		case events <- event:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// watchView holds the providers that the receiver of a watch knows. Its methods report false once yield has.
type watchView struct {
	providers map[string]*api.Provider
	yield     func(api.Event, error) bool
	// nodeTime is the Time of the least delayed event, which arrived at receivedAt.
	nodeTime, receivedAt time.Time
	nextScanAt           time.Time
	// warnings are attached to the next event, in case theirs is dropped.
	warnings []string
}

// relayEvents returns when events is closed.
func (v *watchView) relayEvents(events <-chan api.Event) bool {
	for ticks := time.Tick(expiryMargin / 2); ; {
		select {
		case event, isOpen := <-events:
			if !isOpen {
				return true
			}
			if !v.removeExpired() || !v.applyEvent(event) {
				return false
			}
		case <-ticks:
			if !v.removeExpired() {
				return false
			}
		}
	}
}

// getNodeTime falls back on the local clock for a node whose events have no Time.
func (v *watchView) getNodeTime() time.Time {
	if v.nodeTime.IsZero() {
		return time.Now()
	}
	return v.nodeTime.Add(time.Since(v.receivedAt))
}

func (v *watchView) removeExpired() bool {
	if time.Now().Before(v.nextScanAt) {
		return true
	}
	v.nextScanAt = time.Now().Add(expiryMargin / 4)
	horizon := v.getNodeTime().Add(expiryMargin)
	for _, provider := range v.providers {
		if !provider.ExpiresAt.After(horizon) && !v.applyEvent(api.Event{Kind: seeker.EventRemoved, Provider: provider}) {
			return false
		}
	}
	return true
}

// applyEvent yields event with the kind and the population that follow from v.providers.
func (v *watchView) applyEvent(event api.Event) bool {
	if v.nodeTime.IsZero() || event.Time.After(v.getNodeTime()) {
		v.nodeTime, v.receivedAt = event.Time, time.Now()
	}
	v.warnings = append(v.warnings, event.Warnings...)
	if provider := event.Provider; provider != nil {
		_, isKnown := v.providers[provider.ProviderID]
		isLive := event.Kind != seeker.EventRemoved && provider.ExpiresAt.After(v.getNodeTime().Add(expiryMargin))
		switch {
		case isLive && isKnown:
			v.providers[provider.ProviderID] = provider
		case isLive:
			event.Kind, v.providers[provider.ProviderID] = seeker.EventAdded, provider
		case isKnown:
			event.Kind = seeker.EventRemoved
			delete(v.providers, provider.ProviderID)
		default:
			return true
		}
	}
	event.Population, event.Warnings, v.warnings = len(v.providers), v.warnings, nil
	return v.yield(event, nil)
}
