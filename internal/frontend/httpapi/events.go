package httpapi

import (
	"cmp"
	"context"
	"io"
	"iter"
	"net/http"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
)

const (
	// heartbeatInterval is well below the idle timeouts of common proxies.
	heartbeatInterval = 15 * time.Second
	// flushDelay saves a system call for each further event of a snapshot.
	flushDelay = 2 * time.Millisecond
	// confirmSnapshotsHeader sets seeker.WatchOptions.ConfirmSnapshots. Earlier releases ignore it, but would reject a parameter.
	confirmSnapshotsHeader = "Cohortnet-Confirm-Snapshots"
)

// streamEvents writes one line of JSON per event until the client disconnects or the server stops.
func (h *handlers) streamEvents(writer http.ResponseWriter, request *http.Request) {
	var filter sampling.Filter
	_, topicErr := record.NewTopicID(request.PathValue("topic"))
	if err := cmp.Or(topicErr, (api.Parameters{}).AddFilter(&filter).Decode(request.URL.RawQuery), filter.Validate()); err != nil {
		writeError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", mediaTypeNDJSON)
	writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold events until its buffer is full
	if request.Method == http.MethodHead {
		return // The server discards the body, so no write would ever fail and end the stream.
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(h.lifetime, cancel)()
	options := seeker.WatchOptions{Filter: filter, ConfirmSnapshots: request.Header.Get(confirmSnapshotsHeader) == "true"}
	_ = writeEvents(writer, h.service.IterateEvents(ctx, request.PathValue("topic"), options)) // fails only if the client has disconnected or ctx has ended
}

// writeEvents takes each event only after it has written the previous one, so that none ages in a queue.
func writeEvents(writer http.ResponseWriter, events iter.Seq2[api.Event, error]) error {
	stream := &eventStream{writer: writer}
	defer stream.flushData()
	defer repeatInBackground(heartbeatInterval, func() {
		_ = stream.sendData(func() error { return writeHeartbeat(writer) }) // The server cancels the request after a failed write.
	})()
	for event, err := range events {
		if err == nil {
			err = stream.sendData(func() error { return writeLine(writer, event) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eventStream flushes the writes of flushDelay together. It is safe for concurrent use.
type eventStream struct {
	mutex  sync.Mutex
	writer http.ResponseWriter
	// flushTimer is nil while nothing is buffered, so writer is not used after the handler's last flushData.
	flushTimer *time.Timer
}

func (s *eventStream) sendData(write func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.flushTimer == nil {
		s.flushTimer = time.AfterFunc(flushDelay, s.flushData)
	}
	return write()
}

func (s *eventStream) flushData() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.flushTimer != nil {
		s.flushTimer.Stop()
		s.flushTimer = nil
		_ = http.NewResponseController(s.writer).Flush() // The server cancels the request after a failed write.
	}
}

// writeHeartbeat writes a space. JSON parsers skip it at the start of the next line, whereas many fail on an empty line.
func writeHeartbeat(writer http.ResponseWriter) error {
	if err := extendWriteDeadline(writer); err != nil {
		return err
	}
	_, err := io.WriteString(writer, " ")
	return err
}
