package transport

import (
	"bytes"
	"context"
)

// maxQueuedReplyCount replies take a few milliseconds to write.
const maxQueuedReplyCount = 256

type queuedReply struct {
	datagrams    []byte
	datagramSize int
	to           Route
}

// replyWriter makes the system calls for a server's replies in a goroutine of its own. Otherwise they are made under the
// mutexes of the server and the scheduler, at which the reader and all handlers then block. See Config.HasReplyWriter.
type replyWriter struct {
	conn     BatchConn
	lifetime context.Context
	queue    chan queuedReply
}

func newReplyWriter(lifetime context.Context, conn BatchConn) *replyWriter {
	return &replyWriter{conn: conn, lifetime: lifetime, queue: make(chan queuedReply, maxQueuedReplyCount)}
}

// enqueueReply copies datagrams. It blocks while the queue is full, as a write to a full socket does.
func (w *replyWriter) enqueueReply(datagrams []byte, datagramSize int, to Route) error {
	select {
	case w.queue <- queuedReply{bytes.Clone(datagrams), datagramSize, to}:
		return nil
	case <-w.lifetime.Done():
		return ErrClosed
	}
}

// writeReplies runs until w.lifetime ends.
func (w *replyWriter) writeReplies() {
	for {
		select {
		case reply := <-w.queue:
			_ = w.conn.WriteBatch(reply.datagrams, reply.datagramSize, reply.to) // A failed write is a loss.
		case <-w.lifetime.Done():
			return
		}
	}
}
