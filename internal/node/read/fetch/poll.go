package fetch

import (
	"context"
	"fmt"
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// PollSnapshot asks one random member of topic's root cohort for a snapshot that is better than
// current, which can be nil. It returns nil and no error if that member has none.
func (c *Client) PollSnapshot(ctx context.Context, topic record.TopicID, current *Pin) (*Pin, error) {
	c.recheckClockIfStale(current)
	id, cohort, err := c.resolvePolledCohort(ctx, topic, current)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoHeader, err)
	}
	if err := c.CheckClock(ctx); err != nil {
		return nil, err
	}
	if err := c.confirmGeneration(ctx, topic); err != nil {
		return nil, err
	}
	v := c.retainSigners()
	poll := c.buildPoll(v, topic, id, current)
	var pin *Pin
	call := func(ctx context.Context, server netip.AddrPort) (*message.PinResponse, error) {
		return callServer(ctx, c, rpc.Poll, server, poll)
	}
	verify := func(server netip.AddrPort, response *message.PinResponse) (err error) {
		pin, err = c.verifyPolled(ctx, v, server, response, topic, current)
		return err
	}
	members := request.NewTier(resolver.SampleMembers(cohort, hintedCallCount))
	err = request.Execute(ctx, c.engine, request.Policy{CallTimeout: pinTimeout}, []request.Tier{members}, call, verify)
	return pin, err
}

// resolvePolledCohort returns the root cohort that certifies the next snapshot or, for a client
// without one, the cohort that currently serves reads. They differ during a handover.
func (c *Client) resolvePolledCohort(ctx context.Context, topic record.TopicID, current *Pin) (epoch.CohortID, *epoch.Cohort, error) {
	if c.config.Resolver.GetLatestView() == nil { // Only a proof for topic has the entry of its root cohort.
		if err := c.locateTopic(ctx, topic, 0); err != nil {
			return epoch.CohortID{}, nil, err
		}
	}
	header, err := c.config.Resolver.ResolveActiveView(ctx)
	if err != nil {
		return epoch.CohortID{}, nil, err
	}
	if current == nil {
		header = c.config.Resolver.FindReadView(topic, c.Now())
	}
	id := header.FindRootCohort(topic)
	cohort, err := c.config.Resolver.GetCohortByID(ctx, id)
	return id, cohort, err
}

// buildPoll returns the request for a snapshot of the cohort with id that is better than current, which can be nil.
func (c *Client) buildPoll(v verifier, topic record.TopicID, id epoch.CohortID, current *Pin) *message.PinRequest {
	latest := c.config.Resolver.GetLatestView()
	poll := &message.PinRequest{Topic: topic, KnownGeneration: latest.Generation, KnownCohorts: v.describeCohorts(id, latest.FindRootCohort(topic))}
	poll.Padding = c.config.Resolver.PrependHeaderQuery(nil)
	if current != nil {
		checkpoint := &current.Proof.Certificate.Checkpoint
		poll.KnownRoot, poll.KnownTimestamp = checkpoint.Root, checkpoint.Timestamp
	}
	return poll
}

// isWorthVerifying reports whether proof claims to be better than current, which can be nil, and names a
// cohort whose descriptor is available without delay: one that has started and did not end long ago.
func (c *Client) isWorthVerifying(proof *snapshot.IndexProof, current *Pin) bool {
	checkpoint, now := &proof.Certificate.Checkpoint, c.Now()
	if proof.IsFromFuture(now) || c.config.Resolver.HasEnded(checkpoint.Cohort, now-baseRetention) {
		return false
	}
	return current == nil || c.CompareProofs(proof, current.Proof, now) > 0
}

// verifyPolled returns the snapshot of response, or nil unless it is better than current, which can be nil.
func (c *Client) verifyPolled(ctx context.Context, v verifier, server netip.AddrPort, response *message.PinResponse, topic record.TopicID, current *Pin) (pin *Pin, _ error) {
	err := v.cacheResponse(server, response)
	if err == nil && response.Proof != nil && !response.Proof.Summary.HasHashes() {
		err = fmt.Errorf("%w: the snapshot for a follower lacks its shards' hashes", snapshot.ErrInvalid)
	}
	if err == nil && response.Proof != nil {
		c.reportFutureProof(topic, response.Proof)
		if c.isWorthVerifying(response.Proof, current) {
			pin, err = v.verifyWithDescriptor(ctx, topic, response.Proof, server)
		}
	}
	return pin, markInvalidProof(err)
}
