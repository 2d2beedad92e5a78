package sampling

import (
	"cmp"
	"container/heap"
	"math/bits"

	"example.com/cohortnet/internal/format/codec"
)

// weightedOrder sorts the records by arrival / weight, where the arrivals are independent exponential variates.
// That is the order of successive draws in proportion to the weights (Efraimidis and Spirakis, 2006).
//
// The positions of the Sequence get their arrivals in ascending order, by Rényi's representation of order statistics.
// No weight exceeds weightCap, so a record is next once its key is at most the next arrival / weightCap. A draw of k
// thus examines n ≈ k × weightCap / mean weight records, in O(n log n) time. No key depends on another record, or on the time.
type weightedOrder struct {
	weightCap uint64
	random    generator
	// remainingCount positions have no arrival yet.
	remainingCount, lastArrival uint64
	// arrivals is parallel to Sampler.candidates.
	arrivals []uint64

	// The current Draw has examined the first examinedCount candidates, and not yet reached those in pending.
	examinedCount int
	pending       keyHeap
}

// weightedKey is the fraction arrival / weight of the candidate at index.
type weightedKey struct {
	arrival, weight uint64
	index           int
}

// isBefore compares the fractions exactly, and equal ones by index.
func (k weightedKey) isBefore(other weightedKey) bool {
	high, low := bits.Mul64(k.arrival, other.weight)
	otherHigh, otherLow := bits.Mul64(other.arrival, k.weight)
	return cmp.Or(cmp.Compare(high, otherHigh), cmp.Compare(low, otherLow), cmp.Compare(k.index, other.index)) < 0
}

func newWeightedOrder(seed Seed, weightCap, population uint64) *weightedOrder {
	order := &weightedOrder{weightCap: weightCap, remainingCount: population}
	order.random.stream.Seed(codec.ComputeDigest("cohortnet/weighted-order/1", seed[:]))
	return order
}

// addArrival must be called for every position of the sequence, so that the tag ranks change no arrival.
func (w *weightedOrder) addArrival(isCandidate bool) {
	w.lastArrival += w.random.drawExponential() / w.remainingCount
	w.remainingCount--
	if isCandidate {
		w.arrivals = append(w.arrivals, w.lastArrival)
	}
}

func (w *weightedOrder) restart() { w.examinedCount, w.pending = 0, w.pending[:0] }

// findNextByWeight returns the next position of the weighted order, or false at its end.
// A missing record gets the largest weight, so withholding it moves no other record forward.
func (s *Sampler) findNextByWeight(getRecord RecordSource) (Position, bool) {
	w := s.weighted
	for ; w.examinedCount < len(s.candidates) || s.addCandidate(); w.examinedCount++ {
		key := weightedKey{w.arrivals[w.examinedCount], w.weightCap, w.examinedCount}
		if len(w.pending) > 0 && w.pending[0].isBefore(key) {
			break
		}
		if candidate, isHeld := getRecord(s.candidates[key.index]); isHeld {
			key.weight = min(candidate.Capacity(), w.weightCap)
		}
		if key.weight > 0 {
			heap.Push(&w.pending, key)
		}
	}
	if len(w.pending) == 0 {
		return Position{}, false
	}
	next := w.pending[0]
	heap.Pop(&w.pending)
	return s.candidates[next.index], true
}

// keyHeap implements heap.Interface.
type keyHeap []weightedKey

func (h keyHeap) Len() int           { return len(h) }
func (h keyHeap) Less(i, j int) bool { return h[i].isBefore(h[j]) }
func (h keyHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *keyHeap) Push(key any)      { *h = append(*h, key.(weightedKey)) }

// Pop returns nil, which spares an allocation. The caller reads the first key beforehand.
func (h *keyHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
