package epoch_test

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

func TestStripePrefixesAgreeWithTheirPositions(t *testing.T) {
	for depth := range uint8(epoch.MaxStripeDepth + 1) {
		for index := range 1 << depth {
			stripe := epoch.GetCandidateStripe(index, depth)
			if stripe.GetFirstCandidate() != index || epoch.GetCandidateStripe(index+5<<depth, depth) != stripe || epoch.GetCandidateStripe(index, depth+1).Truncate(depth) != stripe {
				t.Errorf("depth=%d, index=%d: stripe=%v", depth, index, stripe)
			}
			overlaps := map[epoch.Prefix]bool{}
			for first := range 256 {
				for shardDepth := range epoch.MaxDepth + 1 {
					position := merkle.Key{byte(first)}
					prefix := epoch.GetPrefix(position, shardDepth)
					overlaps[prefix] = overlaps[prefix] || epoch.StripeID{Depth: depth, Index: stripe.Index}.Contains(position)
				}
			}
			for prefix, expected := range overlaps {
				if stripe.OverlapsShard(prefix) != expected || !epoch.GetShardStripe(prefix, depth).OverlapsShard(prefix) {
					t.Errorf("stripe=%v, prefix=%q: expected overlap=%t", stripe, prefix, expected)
				}
			}
		}
	}
}
