package ledger

import (
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
)

// computeExpiry returns the ExpiresAt of the next header, which starts at activatesAt. Successors take the
// expiry of a predecessor as the fence of all its ancestors, so no header may expire before an earlier one.
func (h *headerChain) computeExpiry(activatesAt, headerLifetime int64) int64 {
	expiresAt := activatesAt + headerLifetime
	if h.policy.HasVersion3() {
		for i := range h.state.Headers {
			expiresAt = max(expiresAt, h.state.Headers[i].Header.ExpiresAt)
		}
	}
	return expiresAt
}

// CheckHeaderLifetime returns ErrNotReady if proposal lowers header_lifetime_ms while the ledger follows
// the rules of version 2, under which computeExpiry is not monotonic. It is a condition of an
// authority's own vote, not a replicated rule, because ledgers of version 2 apply such a proposal.
func (p Policy) CheckHeaderLifetime(proposal *Proposal) error {
	current := p.Parameters.HeaderLifetime
	if !p.HasVersion3() && p.assignValue(proposal.Name, proposal.Value) == nil && p.Parameters.HeaderLifetime < current {
		return fmt.Errorf("%w: lowering header_lifetime_ms from %d requires %s=%d", ErrNotReady, current, ProtocolVersionName, epoch.Version3)
	}
	return nil
}
