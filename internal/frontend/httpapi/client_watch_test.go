package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/fixture"
)

// scriptedNode is an event stream whose node's clock is an hour ahead of the local one.
type scriptedNode struct {
	*io.PipeWriter
	body io.ReadCloser
}

func (n scriptedNode) RoundTrip(request *http.Request) (*http.Response, error) {
	context.AfterFunc(request.Context(), func() { _ = n.CloseWithError(context.Cause(request.Context())) })
	return &http.Response{StatusCode: http.StatusOK, Body: n.body}, nil
}

func (scriptedNode) getTime() time.Time { return time.Now().Add(time.Hour) }

func (n scriptedNode) sendEvent(event api.Event) { _ = json.NewEncoder(n).Encode(event) }

func (n scriptedNode) buildEvent(kind seeker.EventKind, name string, age, lease time.Duration) api.Event {
	issuedAt := n.getTime().Add(-age).UnixMilli()
	signed := must(record.Sign(fixture.DeriveKey(name, 0), record.Content{IssuedAt: issuedAt, ExpiresAt: issuedAt + lease.Milliseconds()}))
	return api.Event{Kind: kind, Provider: &api.Provider{ProviderID: name, SignedBytes: signed.SignedBytes(), Signature: signed.Signature()}}
}

func (n scriptedNode) sendRecord(kind seeker.EventKind, name string, lease time.Duration) {
	n.sendEvent(n.buildEvent(kind, name, 0, lease))
}

// confirmSnapshots confirms one snapshot of age 2 s per second, for duration.
func (n scriptedNode) confirmSnapshots(duration time.Duration) {
	for range duration / time.Second {
		n.sendEvent(api.Event{Kind: seeker.EventSynchronized, CheckedAt: n.getTime(), FreshUntil: n.getTime().Add(6 * time.Second)})
		time.Sleep(time.Second)
	}
}

func TestClientWatch(t *testing.T) {
	for name, test := range map[string]struct {
		runNode func(scriptedNode)
		// firstEventDuration is the time for which the receiver blocks after the first event.
		firstEventDuration time.Duration
		expected           []string
	}{
		"paused node": {
			runNode: func(n scriptedNode) {
				n.sendRecord(seeker.EventAdded, "a", 15*time.Second)
				n.confirmSnapshots(time.Second)
			},
			expected: []string{"0s added a 1", "0s synchronized 1", "6s stale 1", "14s removed a 0", "35s error"},
		},
		"confirmation from before a pause": {
			runNode: func(n scriptedNode) {
				n.confirmSnapshots(time.Second)
				n.sendRecord(seeker.EventAdded, "a", time.Minute)
				delayed := api.Event{Kind: seeker.EventSynchronized, CheckedAt: n.getTime(), FreshUntil: n.getTime().Add(6 * time.Second)}
				time.Sleep(19 * time.Second)
				n.sendEvent(delayed)
				time.Sleep(time.Second)
				n.sendRecord(seeker.EventRemoved, "a", time.Minute)
				n.confirmSnapshots(time.Second)
				_ = n.Close()
			},
			expected: []string{"0s synchronized 0", "1s added a 1", "6s stale 1", "21s removed a 0", "21s synchronized 0", "22s error"},
		},
		"blocked receiver": {
			runNode: func(n scriptedNode) {
				n.sendRecord(seeker.EventAdded, "first", time.Minute)
				n.confirmSnapshots(time.Second)
				n.sendRecord(seeker.EventAdded, "withdrawn", time.Minute)
				n.sendRecord(seeker.EventAdded, "expired", 10*time.Second)
				n.sendRecord(seeker.EventAdded, "renewed", 10*time.Second)
				n.confirmSnapshots(5 * time.Second)
				n.sendRecord(seeker.EventRemoved, "withdrawn", time.Minute)
				n.sendRecord(seeker.EventUpdated, "renewed", time.Minute)
				n.confirmSnapshots(16 * time.Second)
				_ = n.Close()
			},
			firstEventDuration: 20 * time.Second,
			expected:           []string{"0s added first 1", "20s added renewed 2", "20s synchronized 2", "22s error"},
		},
		"first confirmation behind a long queue": {
			runNode: func(n scriptedNode) {
				delayed := api.Event{Kind: seeker.EventSynchronized, CheckedAt: n.getTime(), FreshUntil: n.getTime().Add(6 * time.Second)}
				added := n.buildEvent(seeker.EventAdded, "a", time.Minute, 4*time.Minute)
				added.CheckedAt = n.getTime()
				n.sendEvent(added)
				time.Sleep(20 * time.Second)
				n.sendEvent(delayed)
				time.Sleep(time.Second)
				_ = n.Close()
			},
			expected: []string{"20s stale 0", "21s error"},
		},
		"removal by a stale node of an earlier release": {
			runNode: func(n scriptedNode) {
				n.sendEvent(n.buildEvent(seeker.EventAdded, "a", 50*time.Second, time.Minute))
				n.sendEvent(api.Event{Kind: seeker.EventSynchronized})
				time.Sleep(time.Second)
				n.sendEvent(api.Event{Kind: seeker.EventStale, Reason: "outage"})
				time.Sleep(8 * time.Second)
				n.sendRecord(seeker.EventRemoved, "a", time.Minute)
				_ = n.Close()
			},
			expected: []string{"0s added a 1", "0s synchronized 1", "1s stale 1", "9s removed a 0", "9s error"},
		},
		"first provider from a node of an earlier release": {
			runNode: func(n scriptedNode) {
				n.sendEvent(api.Event{Kind: seeker.EventSynchronized})
				time.Sleep(time.Second)
				n.sendRecord(seeker.EventAdded, "a", time.Minute)
				_ = n.Close()
			},
			expected: []string{"0s synchronized 0", "1s added a 1", "1s error"},
		},
		"paused node of an earlier release": {
			runNode: func(n scriptedNode) {
				n.sendRecord(seeker.EventAdded, "a", 40*time.Second)
				n.sendEvent(api.Event{Kind: seeker.EventSynchronized})
				time.Sleep(heartbeatInterval)
				_, _ = io.WriteString(n, " ")
			},
			expected: []string{"0s added a 1", "0s synchronized 1", "32s stale 1", "43s removed a 0", "50s error"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var node scriptedNode
				node.body, node.PipeWriter = io.Pipe()
				client := must(NewClient("http://node.invalid", ""))
				client.httpClient.Transport = node
				go test.runNode(node)
				var actual []string
				startedAt := time.Now()
				for event, err := range client.Watch(t.Context(), "t", sampling.Filter{}) {
					description := fmt.Sprint(event.Kind, " ", event.Population)
					if err != nil {
						description = "error"
					} else if event.Provider != nil {
						description = fmt.Sprint(event.Kind, " ", event.Provider.ProviderID, " ", event.Population)
					}
					if actual = append(actual, fmt.Sprint(time.Since(startedAt).Truncate(time.Second), " ", description)); len(actual) == 1 {
						time.Sleep(test.firstEventDuration)
					}
				}
				if !slices.Equal(actual, test.expected) {
					t.Errorf("events=%q, expected %q", actual, test.expected)
				}
			})
		})
	}
}
