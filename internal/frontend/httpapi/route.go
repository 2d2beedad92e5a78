package httpapi

import (
	"net/http"
	"path"
	"strings"

	"example.com/cohortnet/internal/frontend/api"
)

// checkRoute answers with a failure object where mux would answer in plain text, ignore a part of the
// request, or redirect to the path of another topic.
func checkRoute(mux *http.ServeMux) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, resource, _ := strings.Cut(request.URL.EscapedPath(), "/v1")
		switch fallback, pattern := mux.Handler(request); {
		case resource != "" && path.Clean(resource) != strings.TrimSuffix(resource, "/"):
			writeError(writer, api.NewError(api.StatusInvalid, `path=%.256q has a segment that is empty, "." or ".."`, request.URL.EscapedPath()))
		case request.Method == http.MethodGet && request.ContentLength > 0:
			writeError(writer, api.NewError(api.StatusInvalid, "GET has a body of %d bytes, expected all values in the query", request.ContentLength))
		case pattern == "":
			recorder := &statusRecorder{ResponseWriter: writer}
			fallback.ServeHTTP(recorder, request) // selects 404 or 405, and sets Allow
			writeJSON(writer, recorder.statusCode, api.NewError(api.StatusInvalid, "no route for %.16s %.256q", request.Method, request.URL.EscapedPath()))
		default:
			mux.ServeHTTP(writer, request)
		}
	})
}

// statusRecorder keeps the headers and the status code of a response, and discards its body.
type statusRecorder struct {
	http.ResponseWriter
	statusCode int
}

func (r *statusRecorder) WriteHeader(statusCode int)     { r.statusCode = statusCode }
func (r *statusRecorder) Write(body []byte) (int, error) { return len(body), nil }
