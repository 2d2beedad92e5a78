package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestChunkedBodyOfGETIsRefusedUnlessEmpty(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/status", func(http.ResponseWriter, *http.Request) {})
	for body, expectedCode := range map[string]int{"tag=gpu": http.StatusBadRequest, "": http.StatusOK} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/status", strings.NewReader(body)), httptest.NewRecorder()
		request.ContentLength = -1
		if checkRoute(mux).ServeHTTP(response, request); response.Code != expectedCode {
			t.Errorf("body=%q: code=%d, expected %d", body, response.Code, expectedCode)
		}
	}
}
