package httpapi

import (
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/frontend/api"
)

type streamRecorder struct{ *httptest.ResponseRecorder }

func (streamRecorder) SetWriteDeadline(time.Time) error { return nil }

func TestHeartbeatsKeepOneEventPerLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events, response := make(chan api.Event), streamRecorder{httptest.NewRecorder()}
		time.AfterFunc(2*heartbeatInterval+time.Second, func() {
			events <- api.Event{Kind: "synchronized"}
			close(events)
		})
		const expected = `  {"event":"synchronized","population":0}` + "\n"
		if err := writeEvents(response, events); err != nil || response.Body.String() != expected || !response.Flushed {
			t.Errorf("body=%q, err=%v, expected %q", response.Body, err, expected)
		}
	})
}
