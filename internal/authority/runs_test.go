package authority

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
)

func TestOnlyAlternatingRunsShareAKey(t *testing.T) {
	for name, test := range map[string]struct {
		runIDs   []uint32
		expected bool
	}{
		"restarts":               {[]uint32{1, 1, 2, 3, 3}, false},
		"two nodes":              {[]uint32{1, 1, 1, 2, 1}, true},
		"the later node is told": {[]uint32{1, 2, 1, 2, 2}, true},
		"one of two has stopped": {[]uint32{1, 2, 1, 1, 1, 1}, false},
	} {
		table, start := newRunTable(2*time.Minute), time.Now()
		var isShared bool
		for index, runID := range test.runIDs {
			isShared = table.recordRun(record.PublicKey{1}, runID, start.Add(time.Duration(index)*time.Minute))
		}
		if isShared != test.expected {
			t.Errorf("%s: isShared=%t, expected %t", name, isShared, test.expected)
		}
	}
}
