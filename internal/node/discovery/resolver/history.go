package resolver

import (
	"errors"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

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

// ignoreOtherHistory returns nil if err does not prove that the sender of a header is faulty.
func ignoreOtherHistory(err error) error {
	if errors.Is(err, ErrSuperseded) || errors.Is(err, ErrConflict) {
		return nil
	}
	return err
}
