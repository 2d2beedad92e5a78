package transport

import (
	"fmt"
	"math"
	"net/netip"
	"sync"
	"time"
)

// flowPeriod is how long, at least, a destination counts towards Config.MaxFlowCount.
const flowPeriod = time.Minute

// flowTable is the set of recent destinations. Times are endpoint uptimes.
type flowTable struct {
	maxCount int

	mutex        sync.Mutex
	destinations rotatingCache[netip.AddrPort, struct{}]
	rotatedAt    time.Duration
}

func newFlowTable(maxCount int) *flowTable {
	table := &flowTable{maxCount: maxCount}
	table.destinations.costLimit = math.MaxInt
	return table
}

// addDestination fails if to is new and the table is full.
func (t *flowTable) addDestination(to netip.AddrPort, now time.Duration) error {
	if t.maxCount == 0 {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for range min(2, int((now-t.rotatedAt)/flowPeriod)) {
		t.destinations.rotateGenerations()
		t.rotatedAt = now
	}
	if _, found := t.destinations.getValue(to); !found && t.destinations.countEntries() >= t.maxCount {
		return fmt.Errorf("%w: too many recent destinations: maxFlowCount=%d", ErrOverloaded, t.maxCount)
	}
	t.destinations.setValue(to, struct{}{}, 1)
	return nil
}
