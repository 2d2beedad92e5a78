package httpapi

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/protocol/feed"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/knownissue"
)

// The client cannot tell the events of a node whose clock was set back from events that a proxy has delayed.
func TestKnownIssueRemoteWatchStaysStaleAfterTheNodeWasSetBack(t *testing.T) {
	var failure error
	synctest.Test(t, func(*testing.T) {
		w := newRemoteWatch(sampling.Filter{})
		for _, clockError := range []time.Duration{2 * time.Minute, 0} {
			time.Sleep(10 * time.Second)
			now := time.Now().Add(clockError)
			w.applyEvent(api.Event{Kind: feed.EventSynchronized, CheckedAt: now, FreshUntil: now.Add(8 * time.Second)}, feed.Listing[*api.Provider]{})
		}
		if source := w.describeSource(); source.Now > source.FreshUntil {
			failure = fmt.Errorf("the node's current snapshot counts as stale by %d ms", source.Now-source.FreshUntil)
		}
	})
	knownissue.Report(t, "remote-watch-after-a-correction", failure)
}
