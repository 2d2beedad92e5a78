package authority

import (
	"hash/maphash"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/record"
)

// runTable finds the keys that two running peers share. After a restart, the previous run of a
// peer never checks in again, so its return shows that both are alive.
type runTable struct {
	// lifetime is the time within which a running peer checks in again.
	lifetime time.Duration
	seed     maphash.Seed

	mutex sync.Mutex
	// The maps are indexed by the hash of a key. Once per lifetime, recent replaces older.
	recent, older map[uint64]runHistory
	rotatedAt     time.Time
}

type runHistory struct {
	latestID, previousID uint32
	// sharedAt is the last time, in Unix milliseconds, at which previousID returned.
	sharedAt int64
}

func newRunTable(lifetime time.Duration) *runTable {
	return &runTable{lifetime: lifetime, seed: maphash.MakeSeed()}
}

// recordRun notes a check-in of an admitted key, and reports whether two runs have alternated within lifetime.
func (t *runTable) recordRun(key record.PublicKey, runID uint32, now time.Time) (isShared bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.rotatedAt) > t.lifetime {
		t.older = t.recent
		t.recent = make(map[uint64]runHistory, len(t.older))
		t.rotatedAt = now
	}
	keyHash := maphash.Comparable(t.seed, key)
	history, isRecent := t.recent[keyHash]
	if !isRecent {
		history = t.older[keyHash]
	}
	if runID != history.latestID {
		if runID == history.previousID {
			history.sharedAt = now.UnixMilli()
		}
		history.previousID = history.latestID
		history.latestID = runID
	}
	t.recent[keyHash] = history
	return now.Sub(time.UnixMilli(history.sharedAt)) < t.lifetime
}
