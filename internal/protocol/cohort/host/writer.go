package host

import "example.com/cohortnet/internal/protocol/cohort/seat"

// commit is a group of log entries that one fsync covers, with the messages that wait for it.
type commit struct {
	entries   [][]byte
	isRewrite bool
	messages  []seat.Message
}

// logWriter enforces "fsync before vote" for one seat. At most one commit runs at a time, and
// everything that the seat logs meanwhile forms the next one.
type logWriter struct {
	log      *seatLog
	running  *commit
	next     *commit
	released []seat.Message
}

// enqueue takes the log entries of output and the messages that depend on them or on earlier entries.
func (w *logWriter) enqueue(output *seat.Output) {
	if w.next == nil && (output.IsRewrite || len(output.Log) > 0) {
		w.next = &commit{}
	}
	if output.IsRewrite {
		w.next.isRewrite = true
		w.next.entries = nil
	}
	switch {
	case w.next != nil:
		w.next.entries = append(w.next.entries, output.Log...)
		w.next.messages = append(w.next.messages, output.AfterSync...)
	case w.running != nil:
		w.running.messages = append(w.running.messages, output.AfterSync...)
	default:
		w.released = append(w.released, output.AfterSync...)
	}
}

// startWrite starts the next commit, if there is one and none is running. complete must call finishWrite.
func (w *logWriter) startWrite(complete func(error)) (write Write, isStarted bool) {
	if w.running != nil || w.next == nil {
		return Write{}, false
	}
	started := w.next
	w.running = started
	w.next = nil
	return Write{Run: func() error { return w.log.write(started.entries, started.isRewrite) }, complete: complete}, true
}

// finishWrite releases the running commit's messages. After an error it drops them, and the next
// commit too, whose entries would follow a hole in the log.
func (w *logWriter) finishWrite(err error) {
	if err == nil {
		w.released = append(w.released, w.running.messages...)
	} else {
		w.next = nil
	}
	w.running = nil
}

func (w *logWriter) takeReleased() []seat.Message {
	released := w.released
	w.released = nil
	return released
}
