package resolver

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/cohortnet/internal/record"
	"example.com/cohortnet/internal/transport"
)

const (
	// seatedPollInterval bounds how long a member that missed an announcement
	// keeps working on a generation that has ended.
	seatedPollInterval = 2 * time.Second
	idlePollInterval   = time.Minute
)

// SetSeated tells the resolver whether the peer is a member or a replica. Such a
// peer polls for headers every few seconds and stores its descriptors on disk.
func (r *Resolver) SetSeated(seated bool) {
	if r.seated.Swap(seated) != seated {
		r.isDirty.Store(true)
		select {
		case r.wakeup <- struct{}{}:
		default:
		}
	}
}

// Run keeps the cache current and stored until ctx ends.
func (r *Resolver) Run(ctx context.Context) {
	var polledAt time.Time
	var idleInterval time.Duration
	for ctx.Err() == nil {
		interval := idleInterval
		if r.seated.Load() {
			interval = seatedPollInterval
		}
		select {
		case <-ctx.Done():
		case <-r.wakeup:
		case topic := <-r.requestedTopics:
			if time.Since(polledAt) > seatedPollInterval {
				r.pollHeaders(ctx)
				polledAt = time.Now()
			}
			r.prefetchRootCohort(ctx, topic)
		case <-time.After(time.Until(polledAt.Add(interval))):
			r.pollHeaders(ctx)
			polledAt = time.Now()
			idleInterval = idlePollInterval - rand.N(idlePollInterval/2)
		}
	}
}

// pollHeaders asks one peer for newer headers. It also saves the cache: polls are spread over
// time, whereas all peers would write at once if a new header triggered it.
func (r *Resolver) pollHeaders(ctx context.Context) {
	r.SaveCache()
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true}), seatedPollInterval)
	defer cancel()
	if err := r.refreshFrom(ctx, 1); err != nil {
		r.config.Logger.Debug("header poll failed", "error", err)
	}
}

func (r *Resolver) prefetchRootCohort(ctx context.Context, topic record.TopicID) {
	if !r.lacksRootCohort(topic) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, seatedPollInterval)
	defer cancel()
	if _, _, err := r.ResolveCohort(ctx, topic); err != nil {
		r.config.Logger.Debug("descriptor prefetch failed", "error", err)
	}
}
