package epoch

import (
	"fmt"
	"time"
)

// Retirement bounds the headers that an authority set had signed when it was superseded.
//
// It needs no signature: whoever can alter the genesis file can as well omit the replacements.
type Retirement struct {
	LastGeneration  uint64 `json:"last_generation"`
	LastActivatesAt int64  `json:"last_activates_at_ms"`
	// ExpiresAt is the latest expiry of a cohort that those headers list.
	ExpiresAt int64 `json:"expires_at_ms"`
}

// ComputeRetirement returns the Retirement of the set that replacementCount replacements lead to. headers must
// not be empty, and must hold the newest headers, in ascending order, of a ledger that has superseded the set.
func ComputeRetirement(headers []SignedHeader, replacementCount int) Retirement {
	// If the set's own headers are no longer retained, the oldest one bounds them.
	retirement := computeBound(&headers[0].Header)
	for i := range headers {
		header := &headers[i].Header
		if len(header.Replacements) > replacementCount {
			if header.IsBarrier() { // the set can have signed headers of the lost history
				return computeBound(header)
			}
			break
		}
		retirement.LastGeneration, retirement.LastActivatesAt = header.Generation, header.ActivatesAt
		for _, info := range header.Cohorts {
			retirement.ExpiresAt = max(retirement.ExpiresAt, info.ExpiresAt)
		}
	}
	return retirement
}

// computeBound returns the Retirement that covers every header before later.
func computeBound(later *Header) Retirement {
	return Retirement{LastGeneration: later.Generation - 1, LastActivatesAt: later.ActivatesAt, ExpiresAt: later.ExpiresAt}
}

// IsSuperseded reports whether g names later authorities than those that signed header.
func (g *Genesis) IsSuperseded(header *Header) bool {
	return len(header.Replacements) < len(g.Replacements)
}

// CheckSuccession returns an error if g shows that the signers of the verified header could not issue
// it, or that no cohort of theirs could sign at timestamp.
func (g *Genesis) CheckSuccession(header *Header, timestamp int64) error {
	count := len(header.Replacements)
	if !ExtendsChain(header.Replacements, g.Replacements[:min(count, len(g.Replacements))]) {
		return fmt.Errorf("generation=%d has other changes of the authorities than the genesis file", header.Generation)
	}
	if count >= len(g.Retirements) {
		return nil
	}
	if retired := g.Retirements[count]; header.Generation > retired.LastGeneration || header.ActivatesAt > retired.LastActivatesAt || timestamp >= retired.ExpiresAt {
		return fmt.Errorf("the signers of generation=%d were superseded before this document: their last header has generation=%d and activated at %s",
			header.Generation, retired.LastGeneration, time.UnixMilli(retired.LastActivatesAt).UTC().Format(time.RFC3339))
	}
	return nil
}
