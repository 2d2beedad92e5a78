//go:build acceptance

package endtoend

import (
	"testing"

	"example.com/cohortnet/internal/node"
)

func TestBatchFetchesOfLyingMembersExcludeNoProvider(t *testing.T) {
	const cohortSize, liarCount = 37, 12
	runFetchFlood(t, cohortSize, liarCount, func(n *virtualNetwork, index int) *node.Peer { return n.Peers[cohortSize-1-index] })
}
