package upgrade

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// Every provider has restarted, and registers again only after it has read a snapshot of the new cohort.
// Listings must stay partial until one that is slow or censored has escalated.
func TestCompleteListingsHoldRunningProvidersAfterAnUpgradeOutlastsTheirLeases(t *testing.T) {
	t.Parallel()
	directory := extractNetwork(t, version1Commit)
	synctest.Test(t, func(t *testing.T) {
		const downtime = 15 * time.Minute
		time.Sleep(time.Until(readSnapshotTime(t, directory)) + downtime)
		n := restartNetwork(t, directory, false)
		var running []record.PublicKey
		for _, peer := range n.Peers {
			if _, _, err := peer.GetRegistration(smallTopic); err == nil {
				running = append(running, peer.ID())
			}
		}
		topic, err := record.NewTopicID(smallTopic)
		requireNoError(t, err)
		observer, completeCount := n.AddPeer(node.ModeSeek), 0
		var firstReadAt time.Time
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(200 * time.Millisecond) {
			result, err := observer.Seeker().List(t.Context(), topic, seeker.ListOptions{AllowPartial: true})
			if err != nil {
				continue
			}
			if firstReadAt.IsZero() {
				firstReadAt = time.Now()
			}
			if len(result.Faults) > 0 {
				continue
			}
			completeCount++
			if delay := time.Since(firstReadAt); delay < mempool.EscalationDelay*time.Millisecond {
				t.Fatalf("a listing is complete %v after the first snapshot", delay)
			}
			for _, id := range running {
				if !slices.ContainsFunc(result.Providers, func(p seeker.Provider) bool { return p.Record.Provider() == id }) {
					t.Fatalf("a complete listing after %v lacks provider=%s", time.Since(start), id)
				}
			}
		}
		if completeCount == 0 || len(running) == 0 {
			t.Errorf("completeCount=%d, runningCount=%d, expected at least 1 each", completeCount, len(running))
		}
	})
}
