package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/frontend/api"
)

const (
	mediaTypeJSON   = "application/json"
	mediaTypeNDJSON = "application/x-ndjson"
)

// jsonHandler is a handler whose result or error is encoded as JSON.
type jsonHandler func(*http.Request) (any, error)

func (h jsonHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if result, err := h(request); err != nil {
		writeError(writer, err)
	} else {
		writeJSON(writer, http.StatusOK, result)
	}
}

// adaptGetter returns the handler of an operation without parameters.
func adaptGetter[Result any](get func(context.Context) (Result, error)) jsonHandler {
	return refuseQuery(func(request *http.Request) (any, error) { return get(request.Context()) })
}

// refuseQuery returns the handler of a route that has no query parameters.
func refuseQuery(next jsonHandler) jsonHandler {
	return func(request *http.Request) (any, error) {
		if request.URL.RawQuery != "" {
			return nil, api.NewError(api.StatusInvalid, "query=%.64q, but this route has no query parameters", request.URL.RawQuery)
		}
		return next(request)
	}
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	writer.Header().Set("Content-Type", mediaTypeJSON)
	writer.WriteHeader(statusCode)
	_ = writeLine(writer, value) // fails only if the client has disconnected
}

// writeLine writes value as one line of JSON. It fails if the client stalls for writeTimeout.
func writeLine(writer http.ResponseWriter, value any) error {
	if err := extendWriteDeadline(writer); err != nil {
		return err
	}
	return json.NewEncoder(writer).Encode(value)
}

func extendWriteDeadline(writer http.ResponseWriter) error {
	return http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))
}

func writeError(writer http.ResponseWriter, err error) {
	failure := api.ClassifyError(err)
	writeJSON(writer, getStatusCode(failure.Status), failure)
}

func getStatusCode(status api.Status) int {
	switch status {
	case api.StatusInvalid:
		return http.StatusBadRequest
	case api.StatusDenied:
		return http.StatusForbidden
	case api.StatusNotFound:
		return http.StatusNotFound
	case api.StatusConflict:
		return http.StatusConflict
	case api.StatusRefused, api.StatusNotSaved:
		return http.StatusServiceUnavailable
	default:
		return http.StatusInternalServerError
	}
}

func readBody(request *http.Request, maxLength int64) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, maxLength))
	if err != nil {
		return nil, api.NewError(api.StatusInvalid, "read request body of at most %d bytes: %v", maxLength, err)
	}
	return body, nil
}

// decodeBody parses an optional JSON body into target. Unknown fields and query parameters are errors.
func decodeBody(request *http.Request, target any) error {
	if request.URL.RawQuery != "" {
		return api.NewError(api.StatusInvalid, "query=%.64q, expected all values in a JSON body", request.URL.RawQuery)
	}
	body, err := readBody(request, maxBodyLength)
	if err != nil {
		return err
	}
	if len(bytes.TrimSpace(body)) == 0 {
		return nil
	}
	return codec.DecodeJSON("request body", body, target)
}
