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
func (c *headerCache) listCompatible(added *epoch.Header, activeAt int64) ([]*epoch.SignedHeader, error) {
	chain := []epoch.Replacement(c.genesis.Replacements)
	if len(c.headers) > 0 {
		chain = c.headers[len(c.headers)-1].Header.Replacements
	}
	isCurrent := epoch.ExtendsChain(added.Replacements, chain)
	isLinked := slices.ContainsFunc(c.headers, func(cached *epoch.SignedHeader) bool {
		return cached.Header.Generation == added.Generation+1 && cached.Header.HasLink() && !cached.Header.ConflictsWith(added)
	})
	// The cohorts of such a header have either ended or are listed by the current authorities too.
	isPast := slices.ContainsFunc(c.headers, func(cached *epoch.SignedHeader) bool {
		return cached.Header.Generation > added.Generation && len(cached.Header.Replacements) == len(chain) && cached.Header.ActivatesAt <= activeAt
	})
	if !isCurrent && !isLinked && !isPast {
		return nil, fmt.Errorf("%w: generation=%d has replacementCount=%d, expected %d", ErrSuperseded, added.Generation, len(added.Replacements), len(chain))
	}
	var compatible []*epoch.SignedHeader
	for _, cached := range c.headers {
		cachedCount := len(cached.Header.Replacements)
		switch {
		case !cached.Header.ConflictsWith(added):
			compatible = append(compatible, cached)
		case isCurrent && cachedCount < len(added.Replacements), isLinked && cachedCount < len(chain):
			// A superseded set signed the cached header, and later authorities contradict it.
		case isCurrent:
			return nil, fmt.Errorf("%w: generation=%d contradicts generation=%d", ErrConflict, added.Generation, cached.Header.Generation)
		default:
			return nil, fmt.Errorf("%w: generation=%d contradicts generation=%d", ErrSuperseded, added.Generation, cached.Header.Generation)
		}
	}
	return compatible, nil
}

// IsOtherHistory reports whether err rejects a header for its history, which does not prove its sender faulty.
func IsOtherHistory(err error) bool {
	return errors.Is(err, ErrSuperseded) || errors.Is(err, ErrConflict)
}

// queueConflict passes signed and a cached header that contradicts it to reportConflicts.
func (r *Resolver) queueConflict(signed *epoch.SignedHeader) {
	if cached := r.findNewest(signed.Header.ConflictsWith); cached != nil {
		select {
		case r.conflicts <- [2]*epoch.SignedHeader{signed, cached}:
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
			r.config.Logger.Warn("the authorities have signed two histories", "generation", headers[0].Header.Generation, "cached_generation", headers[1].Header.Generation)
			for _, address := range SampleAddresses(r.listAuthorities(), hintQuota) {
				for _, signed := range headers {
					callContext, cancel := context.WithTimeout(ctx, callTimeout)
					_, _ = rpc.ReportHeader.Call(callContext, r.config.Client, address, signed) // a lasting conflict recurs with each poll
					cancel()
				}
			}
			_ = backoff.Wait(ctx) // fails only when ctx ends
		}
	}
}
