package runner

import (
	"fmt"
	"sync"

	"example.com/cohortnet/internal/testing/process"
)

// workerProcess is a supervisor's view of one worker, across kills and restarts.
type workerProcess struct {
	*supervisor
	id WorkerID

	mutex sync.Mutex
	// killCount and pauseCount are the numbers of active faults of each kind.
	killCount, pauseCount int
	// child is nil while killCount is positive.
	child *process.Child
}

// applyFaultCounts adds to the numbers of active faults, then starts, kills, pauses or resumes the process accordingly.
func (w *workerProcess) applyFaultCounts(killDelta, pauseDelta int) (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.killCount += killDelta
	w.pauseCount += pauseDelta
	if killDelta > 0 || pauseDelta != 0 { // A restarted worker records the presence of its peers itself.
		w.recordPeerPresence(w.killCount+w.pauseCount == 0)
	}
	if w.killCount > 0 {
		if w.child != nil {
			w.child.Kill()
		}
		w.child = nil
		return nil
	}
	if w.child == nil {
		if w.child, err = w.startChild(w.id); err != nil {
			return err
		}
		go w.watchChild(w.child)
	}
	switch {
	case w.pauseCount > 0:
		return w.child.Pause()
	case pauseDelta < 0:
		return w.child.Resume()
	default:
		return nil
	}
}

// watchChild aborts the run if child fails without having been killed by a fault.
func (w *workerProcess) watchChild(child *process.Child) {
	err := child.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil && w.child == child {
		w.abort(fmt.Errorf("worker=%s: %w", w.id, err))
	}
}

func (w *workerProcess) recordPeerPresence(online bool) {
	offset := w.getOffset()
	for _, plan := range w.selectPeers(w.testbed.Peers, w.id) {
		if plan.Join <= offset && offset < plan.Leave {
			w.recordPresence(&plan, online)
		}
	}
}
