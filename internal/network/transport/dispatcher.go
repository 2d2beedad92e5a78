package transport

import (
	"sync"

	"example.com/cohortnet/internal/network/stack"
)

// defaultHandlerCount is the default and the minimum of Config.HandlerCount.
const defaultHandlerCount = 2

// handlerQueue holds the admitted exchanges of one class.
type handlerQueue struct {
	// excess is served while waiting is empty.
	waiting, excess fifo[*exchange]
	// activeCount is the number of handlers that run and have not started to wait for their context.
	activeCount int
}

func (q *handlerQueue) isEmpty() bool { return q.waiting.isEmpty() && q.excess.isEmpty() }

func (q *handlerQueue) pushExchange(x *exchange) {
	if x.context.isExcess {
		q.excess.pushItem(x)
	} else {
		q.waiting.pushItem(x)
	}
}

func (q *handlerQueue) popExchange() *exchange {
	if q.waiting.isEmpty() {
		return q.excess.popItem()
	}
	return q.waiting.popItem()
}

// dispatcher runs admitted exchanges in order of class, a few of each class at a time. A backlog
// therefore stays here, where it is measured and rounds overtake it, and not in the runtime's queue
// or at a lock. A goroutine serves further exchanges until none is left. See inline.go for the case without a backlog.
type dispatcher struct {
	serveExchange  func(*exchange)
	runReadLoop    func()
	goroutines     *sync.WaitGroup
	maxActiveCount int

	mutex  sync.Mutex
	queues [classCount]handlerQueue
	// isStarting is set while a new goroutine has not taken its first exchange.
	isStarting bool
	// inlineRequest is the request whose handler occupies the reading goroutine, if any.
	inlineRequest *requestContext

	// nextInline is the exchange that serveInline serves next. Only the reading goroutine uses it.
	nextInline *exchange
}

// addExchange is for the reading goroutine, which must call serveInline before it reads again.
func (d *dispatcher) addExchange(x *exchange, isShort bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	x.context.dispatcher = d
	queue := &d.queues[x.context.class.getIndex()]
	if isShort && d.canServeInline(x, queue) {
		d.nextInline = x
		x.context.enterQueue(queue)
		return
	}
	queue.pushExchange(x)
	d.startWorker()
}

// findReadyQueue returns the queue from which the next handler starts, or nil. It requires d.mutex.
func (d *dispatcher) findReadyQueue() *handlerQueue {
	for index := classCount - 1; index >= 0; index-- {
		if queue := &d.queues[index]; !queue.isEmpty() && queue.activeCount < d.maxActiveCount {
			return queue
		}
	}
	return nil
}

// startWorker requires d.mutex.
func (d *dispatcher) startWorker() {
	if !d.isStarting && d.findReadyQueue() != nil {
		d.isStarting = true
		d.goroutines.Go(d.runWorker)
	}
}

func (d *dispatcher) runWorker() {
	for x := d.takeExchange(nil); x != nil; x = d.takeExchange(x) {
		stack.Reserve()
		d.serveExchange(x)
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
	x := queue.popExchange()
	x.context.enterQueue(queue)
	d.startWorker()
	return x
}

// suspendHandler lets another handler start while that of request waits.
func (d *dispatcher) suspendHandler(request *requestContext) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.inlineRequest == request {
		d.replaceReader()
	}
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
