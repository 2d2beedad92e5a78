package sharedstripe

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// One in offerSampleInterval offers of an unverified certificate verifies it first. That bounds the expected
	// number of seekers that a forgery reaches, whichever cohort it targets. See journal/shared-stripes.md.
	offerSampleInterval = 16
	// For strictDuration after a forgery, all offers are verified. A lying parent would otherwise get its children avoided again and again.
	strictDuration = 10 * time.Minute
	// maxAuditCount bounds the versions that one offer tries.
	maxAuditCount = 2
	// maxUnverifiedLength bounds the bytes of a cohort's updates since its last verified certificate, and so the memory that a forger can fill.
	maxUnverifiedLength = 128 << 10
	// prefetchCount descriptors are downloaded at once, each for at most prefetchTimeout.
	prefetchCount   = 4
	prefetchTimeout = 15 * time.Second
)

var (
	errUnknownCohort = errors.New("the cohort's header or descriptor is not cached")
	errNotSnapshot   = errors.New("the certificate is no current snapshot")
	errForged        = fmt.Errorf("%w: the source has passed on a forged certificate", transport.ErrTimeout)
)

// acceptUpdate adds the version of update, which came from source. Unless mustVerify is set, it checks the signatures only of
// a certificate that is unusual or causes more than one round's work. omittedCount is that of store.addVersion.
func (r *Replica) acceptUpdate(source netip.AddrPort, update *message.StateUpdate, mustVerify bool) (omittedCount int, err error) {
	checkpoint, now := &update.Certificate.Checkpoint, r.client.Now()
	view, _ := r.cache.FindListingView(checkpoint.Cohort, now)
	signed := view.GetWhole()
	if signed == nil || r.cache.FindCachedCohort(checkpoint.Cohort) == nil {
		return 0, fmt.Errorf("%w: cohort=%s", errUnknownCohort, checkpoint.Cohort)
	}
	if !checkpoint.IsReadable() || checkpoint.Kind == snapshot.KindManifest || checkpoint.Timestamp > now+2*epoch.ClockAllowance || r.cache.HasEnded(checkpoint.Cohort, checkpoint.Timestamp) {
		return 0, fmt.Errorf("%w: cohort=%s, kind=%d, timestamp=%d", errNotSnapshot, checkpoint.Cohort, checkpoint.Kind, checkpoint.Timestamp)
	}
	added := &version{CertifiedState: snapshot.CertifiedState{Certificate: update.Certificate}, header: &signed.Header, view: view, source: source, isVerified: new(atomic.Bool)}
	latest := r.store.getLatest(checkpoint.Cohort.Index)
	isUsual := latest != nil && latest.getCohortID() == checkpoint.Cohort && !update.IsWhole && (update.Certificate.IsComplete() || !latest.Certificate.IsComplete())
	for i := range update.Changes {
		added.unverifiedLength += update.Changes[i].ComputeLength()
	}
	if isUsual && !latest.isVerified.Load() {
		added.unverifiedLength += latest.unverifiedLength
	}
	if mustVerify || !isUsual || added.unverifiedLength > maxUnverifiedLength {
		if err := r.verifyVersion(added); err != nil {
			return 0, err
		}
	}
	return r.store.addVersion(added, update)
}

// verifyVersion checks the signatures of v, unless that has been done.
func (r *Replica) verifyVersion(v *version) error {
	if v.isVerified.Load() {
		return nil
	}
	cohort := r.cache.FindCachedCohort(v.getCohortID())
	if cohort == nil {
		return fmt.Errorf("%w: cohort=%s", errUnknownCohort, v.getCohortID())
	}
	r.verifiedCount.Add(1)
	if err := v.Certificate.Verify(v.header, cohort); err != nil {
		return fmt.Errorf("%w: cohort=%s: %v", errForged, v.getCohortID(), err) //nolint:errorlint // A peer's invalid input is not the caller's.
	}
	v.isVerified.Store(true)
	return nil
}

// auditOffer reports whether offered may be sent to a seeker. It verifies a sample of the offers, or all in a quiet region or after a forgery.
func (r *Replica) auditOffer(offered *version) bool {
	forgedAt := r.forgedAt.Load()
	isStrict := r.isQuiet.Load() || forgedAt != nil && time.Since(*forgedAt) < strictDuration
	return !isStrict && rand.N(offerSampleInterval) > 0 || r.auditVersion(offered)
}

// auditVersion verifies v, and reports whether it is genuine. Otherwise it discards the forgeries of its source.
func (r *Replica) auditVersion(v *version) bool {
	err := r.verifyVersion(v)
	if errors.Is(err, errForged) {
		r.forgedAt.Store(new(time.Now()))
		r.discardForgeries(v.source, v)
	}
	return err == nil
}

// discardForgeries follows a forgery from source, which is held as forged unless that is nil. It removes each cohort's versions
// after its newest genuine one. source may itself have been misled, so it is avoided instead of banned.
func (r *Replica) discardForgeries(source netip.AddrPort, forged *version) {
	r.client.Config().Client.Engine().RecordFailure(source, errForged)
	for index := range r.store.histories {
		var removed []*atomic.Bool
		if forged != nil && forged.getCohortID().Index == index {
			removed = append(removed, forged.isVerified)
		}
		for _, v := range slices.Backward(r.store.getHistory(index)) {
			if v.source == source && !slices.Contains(removed, v.isVerified) {
				if !errors.Is(r.verifyVersion(v), errForged) {
					break
				}
				removed = append(removed, v.isVerified)
			}
		}
		if len(removed) > 0 {
			r.store.removeVersions(index, func(v *version) bool { return slices.Contains(removed, v.isVerified) })
		}
	}
	r.announceVersions()
}

// runPrefetch keeps the descriptors of the stripe's active and announced cohorts until ctx ends. They
// verify the certificates, and supply the seekers with the absent signers' keys and with referrals.
func (r *Replica) runPrefetch(ctx context.Context) {
	backoff := request.Backoff{Initial: r.interval / 4, Max: prefetchTimeout}
	for ctx.Err() == nil {
		headerChanged := r.cache.Changed()
		var retry <-chan time.Time
		if r.fetchDescriptors(ctx) == nil {
			backoff.Reset()
		} else {
			retry = time.After(backoff.NextDelay())
		}
		select {
		case <-ctx.Done():
		case <-headerChanged:
			_ = request.Sleep(ctx, r.drawPrefetchDelay()) // The loop condition handles cancellation.
		case <-retry:
		}
	}
}

// drawPrefetchDelay spreads the downloads for an announced header. All replicas learn of it at the same moment, and only
// the authorities have its descriptors then. A burst would displace their answers to first lookups.
func (r *Replica) drawPrefetchDelay() time.Duration {
	const maxDelay = 5 * time.Second
	latest := r.cache.GetLatestHeader()
	if latest == nil {
		return 0
	}
	leadTime := time.Duration(latest.ActivatesAt-r.client.Now()) * time.Millisecond
	return time.Duration(rand.Float64() * float64(min(max(leadTime/2, 0), maxDelay)))
}

func (r *Replica) fetchDescriptors(ctx context.Context) error {
	const holderCount = 2
	var group errgroup.Group
	group.SetLimit(prefetchCount)
	for _, header := range slices.Compact([]*epoch.Header{r.cache.GetActiveHeader(r.client.Now()), r.cache.GetLatestHeader()}) {
		if header == nil {
			continue
		}
		for _, index := range r.listCohorts(header) {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, prefetchTimeout)
				defer cancel()
				parents := r.listParents(netip.AddrPort{})
				_, err := r.cache.GetCohort(ctx, header, index, parents[:min(len(parents), holderCount)]...)
				return err
			})
		}
	}
	return group.Wait()
}
