package httpapi

import (
	"net/http"
	"sync"
	"time"
)

const (
	// processingPreference is the Prefer header that requests interim responses. Some clients take one for the final response.
	processingPreference = "processing"
	// progressInterval is just below responseTimeout, because some proxies fail on an interim response too.
	progressInterval = responseTimeout - 5*time.Second
)

// reportProgress sends 102 Processing while next runs, so that a client can tell a long operation from a silent node.
func reportProgress(next jsonHandler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Prefer") != processingPreference {
			next.ServeHTTP(writer, request)
			return
		}
		jsonHandler(func(request *http.Request) (any, error) {
			defer repeatInBackground(progressInterval, func() {
				if extendWriteDeadline(writer) == nil {
					writer.WriteHeader(http.StatusProcessing)
				}
			})()
			return next(request)
		}).ServeHTTP(writer, request)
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
