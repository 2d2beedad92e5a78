package lane

import (
	"math"

	"example.com/cohortnet/internal/format/snapshot"
)

// timelineHorizon is how far back, in milliseconds, a Timeline is exact. It exceeds the voting window.
const timelineHorizon = 5_000

// Timeline is a vector that only grows, with its recent values. A member's lock is the timeline of the
// vectors that it signed. The zero value is the zero vector at all times.
type Timeline struct {
	floor snapshot.Vector
	steps []step
}

type step struct {
	raisedAt int64
	vector   snapshot.Vector
}

// Raise joins vector into the value for all times after now.
func (t *Timeline) Raise(now int64, vector snapshot.Vector) {
	if !t.GetLatest().Covers(vector) {
		t.Settle(now)
		t.steps = append(t.steps, step{now, vector})
	}
}

// Settle moves into the floor the steps that are beyond the horizon, or in the future of a clock that was set back.
func (t *Timeline) Settle(now int64) {
	recent := t.steps[:0]
	for _, s := range t.steps {
		if s.raisedAt > now || s.raisedAt < now-timelineHorizon {
			t.RaiseFloor(s.vector)
		} else {
			recent = append(recent, s)
		}
	}
	t.steps = recent
}

// RaiseFloor joins vector into the value for all times, past ones included.
func (t *Timeline) RaiseFloor(vector snapshot.Vector) { t.floor = t.floor.Join(vector) }

// GetAt returns the value when the clock reached timestamp.
func (t *Timeline) GetAt(timestamp int64) snapshot.Vector {
	value := t.floor
	for _, s := range t.steps {
		if s.raisedAt < timestamp {
			value = value.Join(s.vector)
		}
	}
	return value
}

// GetLatest returns the current value.
func (t *Timeline) GetLatest() snapshot.Vector { return t.GetAt(math.MaxInt64) }
