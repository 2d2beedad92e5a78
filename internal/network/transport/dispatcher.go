package transport

import (
	"sync"

	"example.com/cohortnet/internal/network/stack"
)

// dispatcher runs admitted exchanges in order of class. At most one of its goroutines waits for the
// CPU, so a backlog stays here, where rounds overtake it, and not in the runtime's queue, where it
// would delay the read loop. A goroutine serves further exchanges until none is left.
type dispatcher struct {
	serveExchange func(*exchange)
	goroutines    *sync.WaitGroup

	mutex       sync.Mutex
	queues      [classCount]fifo[*exchange]
	queuedCount int
	// isStarting is set while a new goroutine has not taken its first exchange.
	isStarting bool
}

func (d *dispatcher) addExchange(x *exchange) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queues[x.context.class.getIndex()].pushItem(x)
	d.queuedCount++
	d.startWorker()
}

// startWorker requires d.mutex.
func (d *dispatcher) startWorker() {
	if !d.isStarting && d.queuedCount > 0 {
		d.isStarting = true
		d.goroutines.Go(d.runWorker)
	}
}

func (d *dispatcher) runWorker() {
	for x := d.takeExchange(true); x != nil; x = d.takeExchange(false) {
		stack.Reserve()
		d.serveExchange(x)
	}
}

// takeExchange returns the next exchange, or nil. Its handler may block, so another worker starts for the rest.
func (d *dispatcher) takeExchange(isNewWorker bool) *exchange {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isNewWorker {
		d.isStarting = false
	}
	for index := classCount - 1; index >= 0; index-- {
		if queue := &d.queues[index]; !queue.isEmpty() {
			d.queuedCount--
			d.startWorker()
			return queue.popItem()
		}
	}
	return nil
}
