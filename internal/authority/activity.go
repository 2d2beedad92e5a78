package authority

import (
	"sync"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/record"
)

// inactivitySweepCount sweeps span the inactivity timeout. Silence is counted in sweeps and not in time, so
// a pause of the authority or of its chain makes no key inactive.
const inactivitySweepCount = 8

// activityTable decides the authority's activity votes.
type activityTable struct {
	sweepInterval time.Duration

	mutex sync.Mutex
	// silentSweepCounts holds the number of sweeps since the last check-in of each active provider.
	silentSweepCounts map[record.PublicKey]int
	// pendingVotes holds ActivityVote.IsInactive by key.
	pendingVotes map[record.PublicKey]bool
	nextSweepAt  time.Time
}

func newActivityTable(inactivityTimeout time.Duration) *activityTable {
	return &activityTable{sweepInterval: inactivityTimeout / inactivitySweepCount, pendingVotes: make(map[record.PublicKey]bool)}
}

// recordCheckIn notes that key is active. hasInactivityVote is the authority's vote in the ledger.
func (t *activityTable) recordCheckIn(key record.PublicKey, hasInactivityVote bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.silentSweepCounts, key)
	delete(t.pendingVotes, key)
	if hasInactivityVote {
		t.pendingVotes[key] = false
	}
}

// takeVotes removes one batch of votes of the authority at index. If the batch is lost, the next
// check-in or sweep repeats them.
func (t *activityTable) takeVotes(l *ledger.Ledger, index int, now time.Time) (votes []ledger.ActivityVote) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !now.Before(t.nextSweepAt) {
		t.nextSweepAt = now.Add(t.sweepInterval)
		t.sweepProviders(l, index)
	}
	for key, isInactive := range t.pendingVotes {
		if len(votes) == ledger.MaxActivityVoteCount {
			break
		}
		votes = append(votes, ledger.ActivityVote{Key: key, IsInactive: isInactive})
		delete(t.pendingVotes, key)
	}
	return votes
}

// sweepProviders requires t.mutex.
func (t *activityTable) sweepProviders(l *ledger.Ledger, index int) {
	counts := make(map[record.PublicKey]int, len(t.silentSweepCounts))
	for key := range l.IterateActiveProviders(index) {
		counts[key] = t.silentSweepCounts[key] + 1
		if counts[key] > inactivitySweepCount {
			t.pendingVotes[key] = true
		}
	}
	t.silentSweepCounts = counts
}
