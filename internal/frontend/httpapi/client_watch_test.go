package httpapi

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/seeker"
)

// The node's clock is an hour ahead. It pauses for 20 s, and then sends events that it created before the pause.
func TestWatchEndsLeasesWhileTheNodeIsPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, events := time.Now(), make(chan api.Event)
		sendEvent := func(kind seeker.EventKind, id string, lease time.Duration) {
			nodeTime := startedAt.Add(time.Hour)
			events <- api.Event{Kind: kind, Time: nodeTime, Provider: &api.Provider{ProviderID: id, ExpiresAt: nodeTime.Add(lease)}}
		}
		go func() {
			defer close(events)
			sendEvent(seeker.EventAdded, "renewed", 5*time.Second)
			sendEvent(seeker.EventAdded, "expired", 8*time.Second)
			time.Sleep(20 * time.Second)
			sendEvent(seeker.EventAdded, "late", 10*time.Second)
			sendEvent(seeker.EventRemoved, "expired", 8*time.Second)
			sendEvent(seeker.EventUpdated, "renewed", time.Minute)
		}()
		var actual []string
		view := watchView{providers: map[string]*api.Provider{}, yield: func(event api.Event, _ error) bool {
			actual = append(actual, fmt.Sprint(time.Since(startedAt).Truncate(time.Second), " ", event.Kind, " ", event.Provider.ProviderID, " ", event.Population))
			return true
		}}
		view.relayEvents(events)
		expected := []string{"0s added renewed 1", "0s added expired 2", "4s removed renewed 1", "7s removed expired 0", "20s added renewed 1"}
		if !slices.Equal(actual, expected) {
			t.Errorf("events=%q, expected %q", actual, expected)
		}
	})
}
