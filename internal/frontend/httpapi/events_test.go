package httpapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet"
)

type streamRecorder struct{ *httptest.ResponseRecorder }

func (streamRecorder) SetWriteDeadline(time.Time) error { return nil }

func TestHeartbeatsKeepOneEventPerLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response := streamRecorder{httptest.NewRecorder()}
		events := func(yield func(api.Event, error) bool) {
			time.Sleep(2*heartbeatInterval + time.Second)
			yield(api.Event{Kind: "synchronized"}, nil)
		}
		const expected = `  {"event":"synchronized","population":0}` + "\n"
		if err := writeEvents(response, events); err != nil || response.Body.String() != expected || !response.Flushed {
			t.Errorf("body=%q, err=%v, expected %q", response.Body, err, expected)
		}
	})
}

func TestStreamConfirmsEachSnapshotOnRequest(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	network.AddProviders("a", 1)
	server := startServer(t, Config{Peer: network.Peers[0]})
	server.waitForPopulation(t, "a", 1)
	body := must(server.sendRequest(testnet.NewContext(t), http.MethodGet, "/v1/topics/a/events", http.Header{confirmSnapshotsHeader: {"true"}}, nil))
	defer closeBody(body)
	decoder := json.NewDecoder(body)
	for previous := (api.Event{}); ; {
		var event api.Event
		if err := decoder.Decode(&event); err != nil {
			t.Fatal(err)
		}
		if event.Kind == seeker.EventAdded && event.CheckedAt.IsZero() ||
			event.Kind == seeker.EventSynchronized && (event.CheckedAt.IsZero() || event.FreshUntil.Before(event.CheckedAt)) {
			t.Fatalf("checkedAt=%s, freshUntil=%s", event.CheckedAt, event.FreshUntil)
		}
		if event.Kind == seeker.EventSynchronized && previous.Kind == event.Kind && event.FreshUntil.After(previous.FreshUntil) {
			return
		}
		previous = event
	}
}
