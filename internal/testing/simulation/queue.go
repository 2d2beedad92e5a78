package simulation

// bucketCount exceeds nearly every delay, in milliseconds.
const bucketCount = 1 << 12

// eventQueue is the only source of time and of concurrency in a run. It is a timing wheel with one
// bucket per millisecond.
type eventQueue struct {
	now       int64
	isStopped bool
	buckets   [bucketCount][]func()
}

// schedule makes the queue call run after delay, which must not be negative.
func (q *eventQueue) schedule(delay int64, run func()) {
	if delay >= bucketCount {
		q.schedule(bucketCount-1, func() { q.schedule(delay-(bucketCount-1), run) })
		return
	}
	bucket := &q.buckets[(q.now+delay)%bucketCount]
	*bucket = append(*bucket, run)
}

// runEvents returns once an event has set isStopped.
func (q *eventQueue) runEvents() {
	for ; ; q.now++ {
		bucket := &q.buckets[q.now%bucketCount]
		for index := 0; index < len(*bucket); index++ { //nolint:intrange // an event can append to its own bucket
			(*bucket)[index]()
			if q.isStopped {
				return
			}
		}
		clear(*bucket)
		*bucket = (*bucket)[:0]
	}
}

// alarm calls a state machine at its earliest deadline.
type alarm struct {
	// firesAt is the time of the earliest scheduled call, or 0 if there is none.
	firesAt int64
}

// set makes queue call run after delay, unless an earlier call is scheduled.
func (a *alarm) set(queue *eventQueue, delay int64, run func()) {
	firesAt := queue.now + min(max(delay, 1), bucketCount-1)
	if a.firesAt != 0 && a.firesAt <= firesAt {
		return
	}
	a.firesAt = firesAt
	queue.schedule(firesAt-queue.now, func() {
		if a.firesAt == firesAt {
			a.firesAt = 0
			run()
		}
	})
}
