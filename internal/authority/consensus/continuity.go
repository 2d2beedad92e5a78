package consensus

import (
	"time"

	"example.com/cohortnet/internal/authority/ledger"
)

// maxBlockGap is the longest time between two blocks of a chain that runs, even if a proposer is down.
const maxBlockGap = 5 * time.Second

// GetContinuousDuration returns how long a quorum has been deciding the blocks of l without a pause, as far as the
// engine has executed them. A restore from backups leaves a pause. It must be called within ViewLedger.
func (e *Engine) GetContinuousDuration(l *ledger.Ledger) time.Duration {
	if time.Since(time.UnixMilli(l.Time())).Abs() > maxBlockGap {
		return 0
	}
	return time.Duration(l.Time()-e.continuousSince) * time.Millisecond
}
