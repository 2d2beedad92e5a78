package ledger

import (
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
)

// hasMonotonicExpiry stays true after a return to version 2, whose nodes rely on it too. A restart needs it in any version.
func (l *Ledger) hasMonotonicExpiry() bool {
	return l.Policy().HasVersion3() || l.state.Governance.RevertedVersion >= epoch.Version3 || l.state.Restart != nil
}

// computeExpiry returns the ExpiresAt of the next header, which starts at activatesAt. Successors take the
// expiry of a predecessor as the fence of all its ancestors, so no header may expire before an earlier one.
func (l *Ledger) computeExpiry(activatesAt, headerLifetime int64) int64 {
	expiresAt := activatesAt + headerLifetime
	if l.hasMonotonicExpiry() {
		for i := range l.state.Headers {
			expiresAt = max(expiresAt, l.state.Headers[i].Header.ExpiresAt)
		}
	}
	return expiresAt
}

// checkHeaderLifetime returns ErrNotReady if changed would let a header expire before an earlier one.
func (l *Ledger) checkHeaderLifetime(changed *Policy) error {
	if current := l.Parameters().HeaderLifetime; !l.hasMonotonicExpiry() && changed.Parameters.HeaderLifetime < current {
		return fmt.Errorf("%w: lowering header_lifetime_ms from %d requires %s=%d", ErrNotReady, current, ProtocolVersionName, epoch.Version3)
	}
	return nil
}
