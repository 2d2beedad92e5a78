package httpapi

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"

	"example.com/cohortnet/internal/format/record"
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
		case request.Method == http.MethodGet && hasBody(request):
			writeError(writer, api.NewError(api.StatusInvalid, "GET has a body, expected all values in the query"))
		case pattern == "":
			recorder := &statusRecorder{ResponseWriter: writer}
			fallback.ServeHTTP(recorder, request) // selects 404 or 405, and sets Allow
			writeJSON(writer, recorder.statusCode, api.NewError(api.StatusInvalid, "no route for %.16s %.256q", request.Method, request.URL.EscapedPath()))
		default:
			mux.ServeHTTP(writer, request)
		}
	})
}

// hasBody reads one byte of a chunked body, because a proxy can send an empty one.
func hasBody(request *http.Request) bool {
	if request.ContentLength >= 0 {
		return request.ContentLength > 0
	}
	_, err := io.ReadFull(request.Body, make([]byte, 1))
	return !errors.Is(err, io.EOF)
}

// topicHeader holds the percent-encoded name of the topic in the path, where a proxy may decode and merge slashes.
const topicHeader = "Cohortnet-Topic"

// applyTopicHeader replaces the path's topic with its name in topicHeader, and refuses a request in which they differ.
func applyTopicHeader(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		pathID, pathErr := record.NewTopicID(request.PathValue("topic"))
		if encoded := request.Header.Get(topicHeader); encoded != "" && pathErr == nil { // next reports an invalid topic
			name, decodeErr := url.PathUnescape(encoded)
			namedID, nameErr := record.NewTopicID(name)
			if errors.Join(decodeErr, nameErr) != nil || namedID != pathID {
				writeError(writer, api.NewError(api.StatusInvalid, "header %s=%.256q differs from the path's topic=%.256q; a proxy may have changed the path, so write the topic as sha256: and its hash",
					topicHeader, encoded, request.PathValue("topic")))
				return
			}
			request.SetPathValue("topic", name)
		}
		next.ServeHTTP(writer, request)
	})
}

// statusRecorder keeps the headers and the status code of a response, and discards its body.
type statusRecorder struct {
	http.ResponseWriter
	statusCode int
}

func (r *statusRecorder) WriteHeader(statusCode int)     { r.statusCode = statusCode }
func (r *statusRecorder) Write(body []byte) (int, error) { return len(body), nil }
