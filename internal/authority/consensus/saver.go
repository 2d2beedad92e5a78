package consensus

import (
	"sync"
	"sync/atomic"

	"example.com/cohortnet/internal/authority/ledger"
)

// snapshotSaver encodes and writes one snapshot at a time, while blocks continue. The zero value is idle.
type snapshotSaver struct {
	// mutex is held from startSave until that snapshot is on disk or has failed.
	mutex sync.Mutex
	// retainHeight is the height below which a saved snapshot makes the blocks obsolete, or 0 once it has been reported.
	retainHeight atomic.Int64
}

// startSave saves the state of l after the previous snapshot. Its success makes the blocks below retainHeight obsolete.
func (e *Engine) startSave(l *ledger.Ledger, retainHeight int64) {
	e.saver.mutex.Lock()
	height, copied := l.Height(), l.CopyState()
	go func() {
		defer e.saver.mutex.Unlock()
		encoded, err := copied.Encode()
		if err == nil {
			err = e.snapshots.saveSnapshot(height, encoded)
		}
		if err != nil {
			e.config.Logger.Error("ledger snapshot not saved; blocks are retained", "height", height, "error", err)
			return
		}
		e.saver.retainHeight.Store(retainHeight)
	}()
}

// waitUntilIdle returns once no save is running.
func (s *snapshotSaver) waitUntilIdle() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
}

// reset must follow the last Commit of a node, because the chain directory can then be replaced.
func (s *snapshotSaver) reset() {
	s.waitUntilIdle()
	s.retainHeight.Store(0)
}
