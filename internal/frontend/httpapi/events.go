package httpapi

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/protocol/sampling"
)

const (
	// heartbeatInterval is well below the idle timeouts of common proxies.
	heartbeatInterval = 15 * time.Second
	// eventQueueLength lets a burst of events share a few writes.
	eventQueueLength = 64
)

// streamEvents writes one line of JSON per event until the client disconnects or the server stops.
func (h *handlers) streamEvents(writer http.ResponseWriter, request *http.Request) {
	var filter sampling.Filter
	_, topicErr := record.NewTopicID(request.PathValue("topic"))
	if err := cmp.Or(topicErr, (parameters{}).addFilter(&filter).decode(request.URL.RawQuery)); err != nil {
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
	events := make(chan api.Event, eventQueueLength)
	go h.queueEvents(ctx, request.PathValue("topic"), filter, events)
	_ = writeEvents(writer, events) // fails only if the client has disconnected
}

// queueEvents closes events when ctx or the watch ends.
func (h *handlers) queueEvents(ctx context.Context, topic string, filter sampling.Filter, events chan<- api.Event) {
	defer close(events)
	for event, err := range h.service.Watch(ctx, topic, filter) {
		if err != nil {
			return
		}
		select {
		case events <- event:
		case <-ctx.Done():
			return
		}
	}
}

func writeEvents(writer http.ResponseWriter, events <-chan api.Event) (err error) {
	for heartbeats := time.Tick(heartbeatInterval); err == nil; {
		select {
		case event, isOpen := <-events:
			if !isOpen {
				return nil
			}
			err = writeLine(writer, event)
		case <-heartbeats:
			err = writeHeartbeat(writer)
		}
		if err == nil && len(events) == 0 {
			err = http.NewResponseController(writer).Flush()
		}
	}
	return err
}

// writeHeartbeat writes a space. JSON parsers skip it at the start of the next line, whereas many fail on an empty line.
func writeHeartbeat(writer http.ResponseWriter) error {
	if err := extendWriteDeadline(writer); err != nil {
		return err
	}
	_, err := io.WriteString(writer, " ")
	return err
}
