//go:build long

package endtoend

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

func TestHandoversAfterAnOutageDoNotProlongTheRecovery(t *testing.T) {
	runVirtualTest(t, newOutageParameters(), outageCohortSize, func(t *testing.T, n *virtualNetwork) {
		const handoverCount, handoverInterval = 10, 8 * time.Second
		n.interruptQuorum(3)
		restartedAt := time.Now()
		var splits []epoch.ShardID
		var recoveryTime time.Duration
		for index := range byte(handoverCount) {
			splits = append(splits, epoch.GetRootShard(record.TopicID{index}))
			n.StartEpoch(headerLead, splits, listIndexes(0, outageCohortSize))
			elapsed := time.Since(restartedAt)
			if failedAfter := n.observeListings(handoverInterval); failedAfter > 0 {
				recoveryTime = elapsed + failedAfter
			}
		}
		t.Logf("listings are complete after %v", recoveryTime)
		if recoveryTime > recoveryTimeout {
			t.Errorf("recovery exceeded timeout=%v", recoveryTimeout)
		}
	})
}
