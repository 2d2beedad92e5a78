package simulation

import "container/heap"

type event struct {
	at       int64
	sequence uint64
	run      func()
}

// eventHeap implements heap.Interface. Events with equal times keep their scheduling order.
type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].sequence < h[j].sequence
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// eventQueue is the only source of time and of concurrency in a run.
type eventQueue struct {
	now          int64
	isStopped    bool
	events       eventHeap
	nextSequence uint64
}

// schedule makes the queue call run after delay.
func (q *eventQueue) schedule(delay int64, run func()) {
	q.nextSequence++
	heap.Push(&q.events, event{q.now + delay, q.nextSequence, run})
}

func (q *eventQueue) runEvents() {
	for !q.isStopped && len(q.events) > 0 {
		next := heap.Pop(&q.events).(event)
		q.now = next.at
		next.run()
	}
}
