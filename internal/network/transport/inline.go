package transport

import (
	"context"
	"time"

	"example.com/cohortnet/internal/network/stack"
)

// Starting a goroutine wakes a second thread, which costs more CPU time than most handlers. The reading goroutine
// therefore runs a short handler itself while there is no backlog. See journal/datagram-path.md.
const (
	// maxInlineSize bounds the request, whose size determines the work of many handlers.
	maxInlineSize = 8 << 10
	// After a wait above maxInlineWait the socket can hold a backlog, whose higher classes must be dispatched first.
	maxInlineWait = 5 * time.Millisecond
	// After inlineTimeout in a handler of ClassRound, another goroutine reads the socket: any input of a seat can replay
	// a log, sync a file or hash a whole state. Other classes have no timer, which would cost them the saved wakeup.
	inlineTimeout = 20 * time.Millisecond
)

// canServeInline requires d.mutex.
func (d *dispatcher) canServeInline(x *exchange, queue *handlerQueue) bool {
	isIdle := d.nextInline == nil && !d.isStarting && queue.activeCount == 0 && queue.isEmpty()
	return isIdle && len(x.request) <= maxInlineSize && time.Since(x.context.arrivedAt) <= maxInlineWait
}

// serveInline serves d.nextInline, if any. It returns false if another goroutine has become the reader meanwhile.
func (d *dispatcher) serveInline() (isReader bool) {
	x := d.nextInline
	if x == nil {
		return true
	}
	d.nextInline = nil
	d.mutex.Lock()
	d.inlineRequest = &x.context
	if x.hasInlineTimeout {
		defer time.AfterFunc(inlineTimeout, func() { d.releaseReaderFrom(&x.context) }).Stop()
	}
	d.mutex.Unlock()

	stack.Reserve()
	d.serveExchange(x)

	d.mutex.Lock()
	defer d.mutex.Unlock()
	x.context.leaveQueue()
	d.startWorker()
	if isReader = d.inlineRequest == &x.context; isReader {
		d.inlineRequest = nil
	}
	return isReader
}

// releaseReader starts another reading goroutine if a handler occupies the current one.
func (d *dispatcher) releaseReader() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.inlineRequest != nil {
		d.replaceReader()
	}
}

// releaseReaderFrom is releaseReader if that handler is the one of request.
func (d *dispatcher) releaseReaderFrom(request *requestContext) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.inlineRequest == request {
		d.replaceReader()
	}
}

// replaceReader requires d.mutex and an inlineRequest.
func (d *dispatcher) replaceReader() {
	d.inlineRequest = nil
	d.goroutines.Go(d.runReadLoop)
}

// ReleaseReader makes the endpoint read its socket while the handler with ctx continues. See RequestProfile.IsShort.
func ReleaseReader(ctx context.Context) {
	if request, ok := ctx.Value(requestKey{}).(*requestContext); ok && request.dispatcher != nil {
		request.dispatcher.releaseReader()
	}
}

// releaseReader precedes each call, because its reply needs a reader, and a handler can call with any context.
func (e *Endpoint) releaseReader() {
	if e.server != nil {
		e.server.dispatcher.releaseReader()
	}
}

// recordsArrivalTimes reports whether conn reveals the wait of a datagram in the receive buffer. Otherwise a
// reader that runs handlers would hide an overload there.
func recordsArrivalTimes(conn BatchConn) bool {
	switch conn.(type) {
	case *portableConn, *probedConn:
		return false
	default:
		return true
	}
}
