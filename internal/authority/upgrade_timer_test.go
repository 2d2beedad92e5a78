package authority

import (
	"testing"
	"time"
)

func TestUpgradeTimerContinuesAfterARestart(t *testing.T) {
	directory := t.TempDir()
	for index, step := range []struct {
		isRunning bool
		expected  time.Duration
	}{{false, 0}, {true, 0}, {true, time.Hour}, {true, 2 * time.Hour}, {false, 0}, {true, 0}, {true, time.Hour}} {
		ledgerTime := int64(index+1) * time.Hour.Milliseconds()
		if duration, err := loadUpgradeTimer(directory).measureDuration(step.isRunning, ledgerTime); err != nil || duration != step.expected {
			t.Errorf("index=%d: duration=%s, err=%v, expected %s", index, duration, err, step.expected)
		}
	}
}
