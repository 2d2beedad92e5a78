package resolver

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// Polls are a fallback: members and replicas learn of headers from announcements and requests.
	seatedPollInterval = 20 * time.Second
	idlePollInterval   = time.Minute
	// bootstrapPollInterval applies while first-time seekers ask this peer.
	bootstrapPollInterval = 2 * time.Second
	pollTimeout           = 5 * time.Second
)

// SetSeated tells the resolver whether the peer is a member or a replica. Such a
// peer polls for headers more often and stores its descriptors on disk.
func (r *Resolver) SetSeated(seated bool) {
	if r.seated.Swap(seated) != seated {
		r.isDirty.Store(true)
		r.wakeRun()
	}
}

func (r *Resolver) wakeRun() {
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

// Maintain does the background work that every peer needs, also one that does not call Run, until ctx ends.
func (r *Resolver) Maintain(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	if r.config.Directory != "" {
		tasks.Go(func() { r.keepStored(ctx) })
	}
	r.reportConflicts(ctx)
}

// Run keeps the cache current and stored until ctx ends.
func (r *Resolver) Run(ctx context.Context) {
	var polledAt time.Time
	backoff := request.Backoff{Initial: bootstrapPollInterval, Max: idlePollInterval}
	for retryInterval := bootstrapPollInterval / 2; ctx.Err() == nil; {
		interval := request.AddJitter(idlePollInterval)
		if len(r.ListContacts()) == 0 {
			interval = retryInterval // without contacts, the peer depends on the authorities
		} else if r.seated.Load() {
			interval = request.AddJitter(seatedPollInterval)
		}
		interval = min(interval, r.getSamplePollInterval(polledAt))
		select {
		case <-ctx.Done():
		case <-r.wakeup:
			backoff.Reset()
			polledAt, retryInterval = time.Now(), backoff.NextDelay()
		case topic := <-r.requestedTopics:
			if time.Since(polledAt) > bootstrapPollInterval {
				r.PollHeaders(ctx)
				polledAt = time.Now()
			}
			r.prefetchRootCohort(ctx, topic)
		case <-time.After(time.Until(polledAt.Add(interval))):
			r.PollHeaders(ctx)
			polledAt, retryInterval = time.Now(), backoff.NextDelay()
		}
	}
}

// PollHeaders asks one peer for newer headers. It also saves the cache: polls are spread over
// time, whereas all peers would write at once if a new header triggered it.
func (r *Resolver) PollHeaders(ctx context.Context) {
	defer r.saveCacheIfDue()
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if err := r.refreshHeaders(ctx, request.Policy{HedgeDelay: backgroundHedgeDelay}); err != nil {
		r.config.Logger.Debug("header poll failed", "error", err)
	}
}

// PollPeer asks only the peer at address for newer headers.
func (r *Resolver) PollPeer(ctx context.Context, address netip.AddrPort) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	response, err := rpc.Resolve.Call(ctx, r.config.Client, address, &message.ResolveRequest{KnownGeneration: r.GetLatestGeneration(), Padding: r.PrependHeaderQuery(nil)})
	if err == nil {
		err = r.applyResponse(address, nil, response)
	}
	if err != nil {
		r.config.Logger.Debug("header poll failed", "peer", address, "error", err)
	}
}

func (r *Resolver) prefetchRootCohort(ctx context.Context, topic record.TopicID) {
	if !r.lacksRootCohort(topic) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if _, _, err := r.ResolveCohort(ctx, topic); err != nil {
		r.config.Logger.Debug("descriptor prefetch failed", "error", err)
	}
}
