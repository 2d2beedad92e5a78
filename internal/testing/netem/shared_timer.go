package netem

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// sharedResolution lets the batches of all sockets share a wakeup. They leave up to this much late.
	sharedResolution = time.Millisecond
	// A reader flushes what is maxFlushDelay overdue, because a saturated runtime polls the kernel's timer late.
	maxFlushDelay = 2 * time.Millisecond
	noDeadline    = math.MaxInt64
)

// sharedTimer flushes the delay queues of all real sockets on one goroutine, which exists while batches are in flight.
// A runtime timer starts a goroutine and so wakes a second thread, for each batch. See journal/datagram-path.md.
type sharedTimer struct {
	origin time.Time
	kernel *kernelTimer
	// deadline is ticks[0].dueAt, or noDeadline.
	deadline atomic.Int64

	mutex     sync.Mutex
	ticks     []tick // Ordered by dueAt.
	isRunning bool
}

// tick holds the queues that are due at one multiple of sharedResolution after the origin.
type tick struct {
	dueAt  time.Duration
	queues []*delayQueue
}

func newSharedTimer() *sharedTimer {
	kernel := newKernelTimer()
	if kernel == nil {
		return nil
	}
	t := &sharedTimer{origin: time.Now(), kernel: kernel}
	t.deadline.Store(noDeadline)
	return t
}

// scheduleFlush calls queue.flushDueBatches no earlier than dueAt. It cancels no earlier call.
func (t *sharedTimer) scheduleFlush(queue *delayQueue, dueAt time.Time) {
	offset := dueAt.Sub(t.origin).Truncate(sharedResolution) + sharedResolution
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, found := slices.BinarySearchFunc(t.ticks, offset, func(entry tick, target time.Duration) int { return cmp.Compare(entry.dueAt, target) })
	if !found {
		t.ticks = slices.Insert(t.ticks, index, tick{dueAt: offset})
	}
	if !slices.Contains(t.ticks[index].queues, queue) {
		t.ticks[index].queues = append(t.ticks[index].queues, queue)
	}
	t.updateDeadline()
	if !t.isRunning {
		t.isRunning = true
		go t.run()
	}
}

// updateDeadline sets the kernel's timer, to the present if run must end. It requires t.mutex.
func (t *sharedTimer) updateDeadline() {
	deadline, delay := time.Duration(noDeadline), time.Duration(0)
	if len(t.ticks) > 0 {
		deadline = t.ticks[0].dueAt
		delay = deadline - time.Since(t.origin)
	}
	if t.deadline.Swap(int64(deadline)) != int64(deadline) {
		t.kernel.reset(delay)
	}
}

func (t *sharedTimer) run() {
	isReady := func(uintptr) bool { return t.deadline.Load() == noDeadline || t.isOverdue(0) }
	for isRunning := true; isRunning; {
		t.kernel.waitUntil(isReady)
		t.flushDueQueues()
		t.mutex.Lock()
		t.isRunning = len(t.ticks) > 0
		isRunning = t.isRunning
		t.mutex.Unlock()
	}
}

func (t *sharedTimer) isOverdue(margin time.Duration) bool {
	return int64(time.Since(t.origin)-margin) >= t.deadline.Load()
}

func (t *sharedTimer) flushOverdueQueues() {
	if t.isOverdue(maxFlushDelay) {
		t.flushDueQueues()
	}
}

// flushDueQueues takes one queue at a time, so that a preempted caller delays no other.
func (t *sharedTimer) flushDueQueues() {
	for queue := t.takeDueQueue(); queue != nil; queue = t.takeDueQueue() {
		queue.flushDueBatches()
	}
}

// takeDueQueue returns nil if none is due.
func (t *sharedTimer) takeDueQueue() *delayQueue {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isOverdue(0) {
		return nil
	}
	first := &t.ticks[0]
	queue := first.queues[0]
	if first.queues = first.queues[1:]; len(first.queues) == 0 {
		t.ticks = slices.Delete(t.ticks, 0, 1)
		t.updateDeadline()
	}
	return queue
}
