package runner

import (
	"context"
	"iter"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// headerPollInterval is short against the 3 s by which a header's publication precedes its activation.
	headerPollInterval = 400 * time.Millisecond
	// observerTimeout bounds one request of the observer.
	observerTimeout = 3 * time.Second
)

// observer reads headers and descriptors as any seeker can, to aim faults at handovers and cohorts.
type observer struct {
	timeline
	resolver *resolver.Resolver
}

// startObserver returns an observer that works until ctx ends.
func startObserver(ctx context.Context, e *environment) (_ *observer, err error) {
	config := e.testbed.ConfigureSeeker()
	if config.Conn, err = e.network.openPlainSocket(0); err != nil {
		return nil, err
	}
	client, err := node.New(config)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = client.Close() })
	return &observer{timeline: e.timeline, resolver: client.Resolver()}, nil
}

// followHeaders yields the latest header whenever it changes, until ctx ends.
func (o *observer) followHeaders(ctx context.Context) iter.Seq[*epoch.Header] {
	return func(yield func(*epoch.Header) bool) {
		var generation uint64
		for ok := true; ok; ok = o.sleepUntil(ctx, o.getOffset()+headerPollInterval) {
			requestContext, cancel := context.WithTimeout(ctx, observerTimeout)
			_ = o.resolver.Refresh(requestContext) // Failures are expected before the first header and during faults.
			header, _ := o.resolver.GetHeader(requestContext, o.resolver.GetLatestGeneration())
			cancel()
			if header != nil && header.Generation > generation {
				if generation = header.Generation; !yield(header) {
					return
				}
			}
		}
	}
}

// waitForHandover returns the offset of the first activation at or after earliest, as soon as it is known.
func (o *observer) waitForHandover(ctx context.Context, earliest time.Duration) (time.Duration, error) {
	for header := range o.followHeaders(ctx) {
		if activation := o.convertTimestamp(header.ActivatesAt); activation >= earliest {
			return activation, nil
		}
	}
	return 0, ctx.Err()
}

// listMembers returns the seats of the active root cohort of topic. It retries until ctx ends.
func (o *observer) listMembers(ctx context.Context, topic string) ([]epoch.Member, error) {
	topicID, err := record.NewTopicID(topic)
	if err != nil {
		return nil, err
	}
	for ok := true; ok; ok = o.sleepUntil(ctx, o.getOffset()+headerPollInterval) {
		requestContext, cancel := context.WithTimeout(ctx, observerTimeout)
		_ = o.resolver.Refresh(requestContext) // The cached header is used if no peer answers.
		_, cohort, err := o.resolver.ResolveCohort(requestContext, topicID)
		cancel()
		if err == nil {
			return cohort.Members, nil
		}
	}
	return nil, ctx.Err()
}
