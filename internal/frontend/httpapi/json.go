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
	request.Body = http.MaxBytesReader(writer, request.Body, maxBodyLength)
	if result, err := h(request); err != nil {
		writeError(writer, err)
	} else {
		writeJSON(writer, http.StatusOK, result)
	}
}

// adaptGetter returns the handler of an operation without parameters.
func adaptGetter[Result any](get func(context.Context) (Result, error)) jsonHandler {
	return func(request *http.Request) (any, error) { return get(request.Context()) }
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	writer.Header().Set("Content-Type", mediaTypeJSON)
	writer.WriteHeader(statusCode)
	_ = writeLine(writer, value) // fails only if the client has disconnected
}

// writeLine writes value as one line of JSON. It fails if the client stalls for writeTimeout.
func writeLine(writer http.ResponseWriter, value any) error {
	if err := http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	return json.NewEncoder(writer).Encode(value)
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
	case api.StatusConflict:
		return http.StatusConflict
	case api.StatusRefused, api.StatusNotSaved:
		return http.StatusServiceUnavailable
	default:
		return http.StatusInternalServerError
	}
}

// decodeBody parses an optional JSON body into target. Unknown fields are errors.
func decodeBody(request *http.Request, target any) error {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return api.NewError(api.StatusInvalid, "read request body of at most %d bytes: %v", maxBodyLength, err)
	}
	if len(bytes.TrimSpace(body)) == 0 {
		return nil
	}
	return codec.DecodeJSON("request body", body, target)
}
