package transport

import (
	"sync"
	"time"

	"example.com/cohortnet/internal/network/stack"
)

const (
	// defaultHandlerCount is the default and the minimum of Config.HandlerCount.
	defaultHandlerCount = 2
	// The reading goroutine serves a short request of at most maxInlineSize bytes itself, unless it has
	// waited over maxInlineWait. The socket can then hold a backlog, whose higher classes must overtake it.
	maxInlineSize = 8 << 10
	maxInlineWait = 5 * time.Millisecond
)

// handlerQueue holds the admitted exchanges of one class.
type handlerQueue struct {
	waiting []*exchange
	// activeCount is the number of handlers that run and have not started to wait for their context.
	activeCount int
}

// dispatcher runs admitted exchanges in order of class, a few of each class at a time. A backlog
// therefore stays here, where it is measured and rounds overtake it, and not in the runtime's queue
// or at a lock. A worker serves further exchanges until none is left. Starting one wakes a thread,
// which costs more than most handlers, so without a backlog the reading goroutine serves the request.
type dispatcher struct {
	endpoint *Endpoint
	// inline is the exchange that the reading goroutine serves next. Only that goroutine uses it.
	inline *exchange

	mutex  sync.Mutex
	queues [classCount]handlerQueue
	// isStarting is set while a new worker has not taken its first exchange.
	isStarting bool
	// readerRequest is the request whose handler keeps the socket from being read, if any.
	readerRequest *requestContext
}

// addExchange may only be called by the reading goroutine, which must call serveInline before it reads again.
func (d *dispatcher) addExchange(x *exchange, isShort bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	x.context.dispatcher = d
	queue := &d.queues[x.context.class.getIndex()]
	isIdle := d.inline == nil && !d.isStarting && queue.activeCount == 0 && time.Since(x.context.arrivedAt) <= maxInlineWait
	if isIdle && isShort && len(x.request) <= maxInlineSize {
		d.inline, d.readerRequest = x, &x.context
		x.context.enterQueue(queue)
		return
	}
	queue.waiting = append(queue.waiting, x)
	d.startWorker()
}

// serveInline serves d.inline, if any. It reports false if another goroutine has taken over the socket meanwhile.
func (d *dispatcher) serveInline() (isReader bool) {
	x := d.inline
	if x == nil {
		return true
	}
	d.inline = nil
	d.endpoint.server.serveExchange(x)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	x.context.leaveQueue()
	d.startWorker()
	if isReader = d.readerRequest == &x.context; isReader {
		d.readerRequest = nil
	}
	return isReader
}

// releaseReader starts a new reading goroutine if the handler of request occupies the current one.
func (d *dispatcher) releaseReader(request *requestContext) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.readerRequest == request {
		d.readerRequest = nil
		d.endpoint.goroutines.Go(d.endpoint.runReadLoop)
	}
}

// findReadyQueue returns the queue from which the next handler starts, or nil. It requires d.mutex.
func (d *dispatcher) findReadyQueue() *handlerQueue {
	for index := classCount - 1; index >= 0; index-- {
		if queue := &d.queues[index]; len(queue.waiting) > 0 && queue.activeCount < d.endpoint.config.HandlerCount {
			return queue
		}
	}
	return nil
}

// startWorker requires d.mutex.
func (d *dispatcher) startWorker() {
	if !d.isStarting && d.findReadyQueue() != nil {
		d.isStarting = true
		d.endpoint.goroutines.Go(d.runWorker)
	}
}

func (d *dispatcher) runWorker() {
	stack.Reserve()
	for x := d.takeExchange(nil); x != nil; x = d.takeExchange(x) {
		d.endpoint.server.serveExchange(x)
	}
}

// takeExchange returns the exchange for a worker that has served previous, or is new. It returns nil if there is none.
func (d *dispatcher) takeExchange(previous *exchange) *exchange {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if previous == nil {
		d.isStarting = false
	} else {
		previous.context.leaveQueue()
	}
	queue := d.findReadyQueue()
	if queue == nil {
		return nil
	}
	x := popFirst(&queue.waiting)
	x.context.enterQueue(queue)
	d.startWorker()
	return x
}

// suspendHandler lets another handler start while that of request waits.
func (d *dispatcher) suspendHandler(request *requestContext) {
	d.releaseReader(request)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if request.activeQueue != nil {
		request.leaveQueue()
		d.startWorker()
	}
}

// enterQueue requires the dispatcher's mutex.
func (c *requestContext) enterQueue(queue *handlerQueue) {
	c.activeQueue = queue
	queue.activeCount++
}

// leaveQueue requires the dispatcher's mutex.
func (c *requestContext) leaveQueue() {
	if c.activeQueue != nil {
		c.activeQueue.activeCount--
		c.activeQueue = nil
	}
}

// popFirst requires a queue that is not empty.
func popFirst[Item any](queue *[]*Item) *Item {
	first := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return first
}
