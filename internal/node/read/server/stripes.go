package server

import (
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/follower"
)

// Demand, claims and activations count the candidates of all stripes of a region together. Each stripe has its own tree. See spec/stripes.md.

// Before two stripes merge, the replica at index i of its stripe starts to download the other one after i times wideningInterval,
// and at most maxWideningDelay. Parents thus precede their children, and the members supply few replicas at once.
const wideningInterval, maxWideningDelay = 150 * time.Millisecond, epoch.StripeMergeDuration / 2 * time.Millisecond

// assignment is the replica that one header makes the peer run.
type assignment struct {
	scope listScope
	// ownIndex is the peer's index among the candidates of all stripes.
	ownIndex  int
	placement *follower.Placement
}

// getDepth returns the depth of the stripes that l interleaves.
func (l *candidateList) getDepth() uint8 {
	if l.set == nil {
		return 0
	}
	return l.set.Depth
}

// getOwnStripe requires l.ownIndex to be valid.
func (l *candidateList) getOwnStripe() epoch.StripePrefix {
	return epoch.GetCandidateStripe(l.ownIndex, l.getDepth())
}

// getHeldStripe returns the part of topic whose records the peer must hold under header.
func (l *candidateList) getHeldStripe(header *epoch.Header, topic record.TopicID) epoch.StripePrefix {
	if set := header.FindTopicStripes(topic); set != nil {
		return l.getOwnStripe().Truncate(set.GetHeldDepth())
	}
	return epoch.StripePrefix{}
}

// selectStripe returns the stripe that the replica holds now, on its way to that of placement. It requires Service.mutex.
func (t *followedTopic) selectStripe(placement *follower.Placement) epoch.StripePrefix {
	if placement.Stripe.Depth >= t.stripe.Depth {
		t.widensAt = time.Time{}
		return placement.Stripe
	}
	if t.widensAt.IsZero() {
		t.widensAt = time.Now().Add(min(time.Duration(placement.Index)*wideningInterval, maxWideningDelay))
	}
	if time.Now().Before(t.widensAt) {
		return t.stripe
	}
	return placement.Stripe
}

// hasOtherStripes reports whether a client whose latest header has knownGeneration may divide topic differently than view.
func (s *Service) hasOtherStripes(view *epoch.HeaderView, topic record.TopicID, knownGeneration uint64) bool {
	if knownGeneration >= view.Generation || !view.HasStripes(topic) {
		return false
	}
	depth := resolver.GetStripeDepth(view, topic)
	if known := s.config.Resolver.GetView(knownGeneration); known != nil {
		return resolver.GetStripeDepth(known, topic) != depth
	}
	return depth > 0
}
