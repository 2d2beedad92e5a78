package attack

import "slices"

// retention exceeds the greatest Tactic.Age.
const retention = 15_000

// recentValues holds the values of the last retention period, oldest first. The zero value is empty.
type recentValues[Value any] struct {
	times  []int64
	values []Value
}

func (r *recentValues[Value]) add(now int64, value Value) {
	expiredCount := len(r.listUntil(now - retention))
	r.times = append(r.times[expiredCount:], now)
	r.values = append(r.values[expiredCount:], value)
}

// listUntil returns the values that were added at or before until.
func (r *recentValues[Value]) listUntil(until int64) []Value {
	count, _ := slices.BinarySearch(r.times, until+1)
	return r.values[:count]
}
