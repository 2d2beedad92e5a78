package epoch

import (
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// FindSharedStripe returns the shared stripe that contains topic, whether or not that is split. It reports false if the header has none.
func (v *HeaderView) FindSharedStripe(topic record.TopicID) (StripeID, bool) {
	if v.sharedStripes == nil {
		return StripeID{}, false
	}
	return StripeID{IsShared: true, Depth: v.sharedStripes.Depth, Index: v.sharedStripes.FindStripe(merkle.Key(topic))}, true
}
