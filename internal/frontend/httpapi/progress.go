package httpapi

import (
	"net/http"
	"sync"
	"time"

	"example.com/cohortnet/internal/frontend/api"
)

// heartbeatPreference is the Prefer header of a client that accepts a failure in the body of a 200 response.
const heartbeatPreference = "heartbeats"

// reportProgress sends heartbeats while next runs, so that a client can tell a long operation from a silent node.
// The first one fixes the status code at 200. Interim responses would not, but some proxies fail on them.
func reportProgress(next jsonHandler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Prefer") != heartbeatPreference {
			next.ServeHTTP(writer, request)
			return
		}
		hasResponded := false
		result, err := func() (any, error) {
			defer repeatInBackground(heartbeatInterval, func() {
				if !hasResponded {
					hasResponded = true
					writer.Header().Set("Content-Type", mediaTypeJSON)
					writer.Header().Set("X-Accel-Buffering", "no")
				}
				if writeHeartbeat(writer) == nil {
					_ = http.NewResponseController(writer).Flush() // The server cancels the request after a failed write.
				}
			})()
			return next(request)
		}()
		switch {
		case hasResponded && err != nil:
			_ = writeLine(writer, api.ClassifyError(err)) // fails only if the client has disconnected
		case hasResponded:
			_ = writeLine(writer, result)
		case err != nil:
			writeError(writer, err)
		default:
			writeJSON(writer, http.StatusOK, result)
		}
	}
}

// repeatInBackground calls run after each interval until stop is called. stop waits for a call in progress.
func repeatInBackground(interval time.Duration, run func()) (stop func()) {
	var running sync.WaitGroup
	done := make(chan struct{})
	running.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
				run()
			case <-done:
				return
			}
		}
	})
	return func() {
		close(done)
		running.Wait()
	}
}
