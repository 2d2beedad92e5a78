package resolver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
)

// maxConflictReportInterval limits the traffic that a liar causes by replaying a header of an abandoned history.
const maxConflictReportInterval = 10 * time.Minute

// Errors for a header with valid signatures. An honest peer that lags behind can send either.
var (
	// ErrSuperseded reports a header of an earlier authority set than the peer knows.
	ErrSuperseded = errors.New("the header's authorities have been superseded")
	// ErrConflict reports a header that belongs to another history than the cached ones.
	ErrConflict = errors.New("the header belongs to another history of the directory")
)

// listCompatible returns the cached headers that remain if added is cached, or the reason to reject added.
// Only a header that is active at activeAt limits what an earlier authority set can claim. It requires c.mutex.
func (c *headerCache) listCompatible(added *epoch.HeaderView, activeAt int64) ([]*epoch.HeaderView, error) {
	chain := c.getChain(nil)
	if len(c.views) > 0 {
		chain = c.views[len(c.views)-1].Replacements
	}
	isCurrent := epoch.ExtendsChain(added.Replacements, chain)
	isLinked := slices.ContainsFunc(c.views, func(cached *epoch.HeaderView) bool { return isLinkedTo(cached, added) })
	// The cohorts of such a header have either ended or are listed by the current authorities too. Only whole headers show the latter.
	// Lookups use the newest view that knows a cohort, so the latest one must be whole as well. The next proof evicts added.
	isPast := isWhole(added) && slices.ContainsFunc(c.views, func(cached *epoch.HeaderView) bool {
		return isWhole(cached) && cached.Generation > added.Generation && len(cached.Replacements) == len(chain) && cached.ActivatesAt <= activeAt
	}) && isWhole(c.views[len(c.views)-1])
	if !isCurrent && !isLinked && !isPast {
		return nil, fmt.Errorf("%w: generation=%d has replacementCount=%d, expected %d", ErrSuperseded, added.Generation, len(added.Replacements), len(chain))
	}
	var compatible []*epoch.HeaderView
	for _, cached := range c.views {
		cachedCount := len(cached.Replacements)
		switch {
		case !isWhole(added) && cachedCount < len(added.Replacements) && !isLinkedTo(added, cached):
			// A superseded set can have given other keys to a cohort whose section added lacks.
		case !isWhole(added) && !isWhole(cached) && len(chain) < len(added.Replacements):
			// The link does not cover the entries that cached has merged from other headers of that set.
		case !cached.ConflictsWith(added):
			compatible = append(compatible, cached)
		case isCurrent && cachedCount < len(added.Replacements), isLinked && cachedCount < len(chain):
			// A superseded set signed the cached header, and later authorities contradict it.
		case isCurrent:
			return nil, fmt.Errorf("%w: generation=%d contradicts generation=%d", ErrConflict, added.Generation, cached.Generation)
		default:
			return nil, fmt.Errorf("%w: generation=%d contradicts generation=%d", ErrSuperseded, added.Generation, cached.Generation)
		}
	}
	return compatible, nil
}

// isLinkedTo reports whether later commits to all of earlier.
func isLinkedTo(later, earlier *epoch.HeaderView) bool {
	return later.Generation == earlier.Generation+1 && later.HasLink() && !later.ConflictsWith(earlier)
}

// getChain returns the replacements of latest, or those of the genesis file if latest is nil.
func (c *headerCache) getChain(latest *epoch.HeaderView) []epoch.Replacement {
	if latest == nil {
		return c.genesis.Replacements
	}
	return latest.Replacements
}

// IsOtherHistory reports whether err rejects a header for its history, which does not prove its sender faulty.
func IsOtherHistory(err error) bool {
	return errors.Is(err, ErrSuperseded) || errors.Is(err, ErrConflict)
}

// queueConflict passes view and a cached header that contradicts it to reportConflicts.
func (r *Resolver) queueConflict(view *epoch.HeaderView) {
	r.hasSeenConflict.Store(true)
	if cached := r.findNewest(view.ConflictsWith); cached != nil {
		select {
		case r.conflicts <- [2]*epoch.HeaderView{view, cached}:
		default:
		}
	}
}

// reportConflicts shows conflicting headers to the authorities until ctx ends. They restart the directory
// with a header that follows both histories.
func (r *Resolver) reportConflicts(ctx context.Context) {
	backoff := request.Backoff{Initial: bootstrapPollInterval, Max: maxConflictReportInterval}
	for {
		select {
		case <-ctx.Done():
			return
		case headers := <-r.conflicts:
			r.config.Logger.Warn("the authorities have signed two histories", "generation", headers[0].Generation, "cached_generation", headers[1].Generation)
			for _, address := range SampleAddresses(r.listAuthorities(), hintQuota) {
				for _, view := range slices.DeleteFunc(slices.Clone(headers[:]), func(v *epoch.HeaderView) bool { return !isWhole(v) }) {
					callContext, cancel := context.WithTimeout(ctx, callTimeout)
					_, _ = rpc.ReportHeader.Call(callContext, r.config.Client, address, view.GetWhole()) // a lasting conflict recurs with each poll
					cancel()
				}
			}
			_ = backoff.Wait(ctx) // fails only when ctx ends
		}
	}
}
