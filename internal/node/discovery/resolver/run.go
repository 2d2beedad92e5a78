package resolver

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
)

const (
	// Polls are a fallback: members and replicas learn of headers from announcements and requests. Each
	// interval starts again with every new header.
	seatedPollInterval = 30 * time.Second
	idlePollInterval   = time.Minute
	// bootstrapPollInterval applies while first-time seekers ask this peer.
	bootstrapPollInterval = 2 * time.Second
	pollTimeout           = 5 * time.Second
	// roleChangeDelay lets the descriptors of new members arrive before their referrals.
	roleChangeDelay = 8 * time.Second
	// saveInterval spaces the writes of the cache that no seat needs.
	saveInterval = 5 * time.Minute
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

// Run keeps the cache current and stored until ctx ends.
func (r *Resolver) Run(ctx context.Context) {
	var polledAt, savedAt time.Time
	backoff := request.Backoff{Initial: bootstrapPollInterval, Max: idlePollInterval}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		delay := request.AddJitter(r.getPollInterval())
		select {
		case <-ctx.Done():
		case <-r.wakeup:
			delay = request.AddJitter(roleChangeDelay)
			backoff.Reset()
		case topic := <-r.requestedTopics:
			if time.Since(polledAt) > bootstrapPollInterval {
				r.PollHeaders(ctx)
				polledAt = time.Now()
			}
			r.prefetchRootCohort(ctx, topic)
			continue
		case <-timer.C:
			if polledAt.IsZero() || len(r.ListContacts()) == 0 || time.Since(r.getAnnouncementTime()) > r.getPollInterval()/2 {
				r.PollHeaders(ctx)
				polledAt = time.Now()
			}
			_ = r.UpdateReferrals(ctx, r.seated.Load()) // The next interval repeats it.
			if time.Since(savedAt) > saveInterval && len(r.ListContacts()) > 0 {
				r.SaveCache()
				savedAt = time.Now()
			}
		}
		if len(r.ListContacts()) == 0 {
			delay = backoff.NextDelay() // without contacts, the peer depends on the authorities
		}
		timer.Reset(delay)
	}
}

func (r *Resolver) getPollInterval() time.Duration {
	if r.seated.Load() {
		return seatedPollInterval
	}
	return idlePollInterval
}

// PollHeaders asks one peer for newer headers.
func (r *Resolver) PollHeaders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if err := r.refreshHeaders(ctx, request.Policy{HedgeDelay: backgroundHedgeDelay}); err != nil {
		r.config.Logger.Debug("header poll failed", "error", err)
	}
}

// UpdateReferrals lets a serving peer name members of all current cohorts if coversAll is set, and otherwise of
// one. Members cover all, so a seeker gets from any peer to any cohort in two steps, also without authorities.
func (r *Resolver) UpdateReferrals(ctx context.Context, coversAll bool) error {
	var ids []epoch.CohortID
	for _, header := range []*epoch.Header{r.GetActiveHeader(r.now()), r.GetLatestHeader()} {
		for index := 0; header != nil && index < len(header.Cohorts); index++ {
			if id := header.GetCohortID(index); !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	if r.config.Mux == nil || len(ids) == 0 || !coversAll && slices.ContainsFunc(ids, r.hasTrustedMembers) {
		return nil
	}
	if !coversAll {
		ids = []epoch.CohortID{ids[rand.N(len(ids))]}
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	return r.FetchReferrals(ctx, ids)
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
