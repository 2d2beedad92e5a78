package authority

import (
	"os"
	"path/filepath"
	"time"

	"example.com/cohortnet/internal/format/epoch"
)

const upgradeTimerFileName = "upgrade-timer.json"

// upgradeTimer measures, across restarts, for how long all authorities have run a protocol version that is not in force.
type upgradeTimer struct {
	fileVersion
	ProtocolVersion int `json:"protocol_version"`
	// StartedAt is the ledger's time in Unix milliseconds, or 0 while the timer is stopped.
	StartedAt int64 `json:"started_at"`

	path    string
	isSaved bool
}

// loadUpgradeTimer returns a stopped timer if the file is missing, damaged or for another protocol version.
func loadUpgradeTimer(directory string) *upgradeTimer {
	timer := &upgradeTimer{path: filepath.Join(directory, upgradeTimerFileName)}
	if loadJSON(timer.path, timer) != nil || timer.ProtocolVersion != epoch.ProtocolVersion {
		timer.StartedAt = 0
	}
	timer.fileVersion, timer.ProtocolVersion = newFileVersion(), epoch.ProtocolVersion
	return timer
}

// measureDuration returns the time for which isRunning has been true at ledgerTime. The result is also valid if saving it fails.
func (t *upgradeTimer) measureDuration(isRunning bool, ledgerTime int64) (duration time.Duration, err error) {
	if isRunning != (t.StartedAt != 0) {
		t.StartedAt, t.isSaved = 0, false
		if isRunning {
			t.StartedAt = ledgerTime
		}
	}
	if isRunning {
		duration = time.Duration(ledgerTime-t.StartedAt) * time.Millisecond
	}
	switch {
	case t.isSaved:
	case isRunning:
		err = saveJSON(t.path, t)
	default:
		err = os.RemoveAll(t.path)
	}
	t.isSaved = err == nil
	return duration, err
}
