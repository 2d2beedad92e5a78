package fetch

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// A lookup is refused because verified servers have no complete snapshot, and an offer only names the affected shards. Its
// signatures would take more CPU time than those of a complete one, while the network lacks it. See journal/read-path-overload.md.

const (
	// One in clockRecheckInterval searches that skip signatures counts as evidence of a wrong clock.
	clockRecheckInterval = 8
	// maxUnverifiedAge, in milliseconds, bounds how far a forged timestamp can advance the expected recovery of a refusal.
	maxUnverifiedAge = 30_000
)

// IncompleteError reports a topic without a complete snapshot. It matches ErrNoSnapshot.
type IncompleteError struct {
	// Claimed is the best offer. Its signatures are unchecked, so it must only explain a refusal.
	Claimed *Pin
}

func (e *IncompleteError) Error() string { return errNotComplete.Error() }

func (e *IncompleteError) Unwrap() error { return ErrNoSnapshot }

// PinCompleteSnapshot is PinForLookup for a caller that refuses any snapshot which was not complete at the call.
// It can return an *IncompleteError in place of such a snapshot.
func (c *Client) PinCompleteSnapshot(ctx context.Context, topic record.TopicID) (*Pin, error) {
	if c.config.Options.DisablePinCache {
		return c.PinSnapshot(ctx, topic)
	}
	calledAt := time.Now()
	pin, err := c.pinOrSettle(ctx, topic, false)
	if err != nil || !pin.isUnverified {
		return pin, err
	}
	if pin.IsComplete(c.Now() - time.Since(calledAt).Milliseconds()) {
		if verified := c.verifyClaimedPin(ctx, pin); verified != nil {
			return verified, nil
		}
	}
	return nil, &IncompleteError{pin}
}

// needsSignatures reports whether the timestamps of proof would indicate a wrong clock, or an earlier start of the stall of topic.
func (c *Client) needsSignatures(topic record.TopicID, proof *snapshot.IndexProof) bool {
	now := c.Now()
	return proof.IsFromFuture(now) || proof.Certificate.Checkpoint.Timestamp < min(c.GetStallStart(topic), now-maxUnverifiedAge)
}

// parseOffer is VerifyCached without the signatures. It needs no keys.
func (v verifier) parseOffer(topic record.TopicID, proof *snapshot.IndexProof) (*Pin, error) {
	s, found := v.findSigners(proof.Certificate.Checkpoint.Cohort)
	if !found {
		return nil, errUnverifiable
	}
	if err := cmp.Or(v.checkLifetimes(proof), proof.VerifyTopicPath(s.header, topic)); err != nil {
		return nil, err
	}
	pin := s.newPin(topic, proof)
	pin.isUnverified = true
	return pin, nil
}

// verifyClaimedPin returns a verified copy of claimed, a settled result of parseOffer, or nil.
func (c *Client) verifyClaimedPin(ctx context.Context, claimed *Pin) *Pin {
	ctx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, waveTimeout))
	defer cancel()
	verified := c.verifyOffer(ctx, claimed.Topic, claimed.Proof, claimed.responders[0])
	if verified != nil {
		verified.responders, verified.followsOutage = claimed.responders, claimed.followsOutage
	}
	return verified
}

// verifyStalledPin verifies the snapshot of the stall of topic, or else discards that stall. It requires that c.usesOffers is set.
func (c *Client) verifyStalledPin(ctx context.Context, topic record.TopicID) {
	c.stalls.mutex.Lock()
	s := c.stalls.stalls[topic]
	if s == nil || !s.pin.isUnverified {
		c.stalls.mutex.Unlock()
		return
	}
	claimed := s.pin
	c.stalls.mutex.Unlock()
	verified := c.verifyClaimedPin(ctx, claimed)
	c.stalls.mutex.Lock()
	defer c.stalls.mutex.Unlock()
	switch {
	case !s.pin.isUnverified:
	case verified != nil:
		s.pin = verified
	case c.stalls.stalls[topic] == s:
		s.isDiscarded = true
		delete(c.stalls.stalls, topic)
	}
}

// mayRetain reports whether a stall may hold pin. It requires c.stalls.mutex, so no unverified pin follows verifyStalledPin.
func (c *Client) mayRetain(pin *Pin) bool { return !pin.isUnverified || !c.usesOffers.Load() }

// selectClockEvidence returns the argument of recheckClockIfStale for the result pin, which can be nil.
// A forged recent offer would otherwise hide that the client's clock is fast.
func (s *pinSearch) selectClockEvidence(pin *Pin) *Pin {
	if pin == nil || !pin.isUnverified {
		return pin
	}
	staleBefore := s.client.Now() - epoch.MaxSnapshotAge
	if rand.N(clockRecheckInterval) == 0 || slices.ContainsFunc(s.offers, func(o offer) bool { return o.proof.Certificate.Checkpoint.Timestamp < staleBefore }) {
		return nil
	}
	return pin
}
