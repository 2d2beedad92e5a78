package fetch

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

// PollSnapshot asks one member of topic's root cohort for a snapshot that is better than current,
// which can be nil. It returns nil and no error if that member has none.
func (c *Client) PollSnapshot(ctx context.Context, topic record.TopicID, current *Pin) (*Pin, error) {
	cohort, err := c.resolvePolledCohort(ctx, topic, current)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoHeader, err)
	}
	if err := c.CheckClock(ctx, cohort); err != nil {
		return nil, err
	}
	request := &message.PinRequest{
		Topic: topic, KnownGeneration: c.config.Resolver.GetLatestGeneration(), ReferralEpoch: cohort.Epoch,
		KnownKeys: cohort.Keys.ListDecompressed(), KeyEpoch: cohort.Epoch, PreferLatest: true,
	}
	if current != nil {
		checkpoint := &current.Proof.Certificate.Checkpoint
		request.KnownRoot, request.KnownTimestamp = checkpoint.Root, checkpoint.Timestamp
	}
	var pin *Pin
	_, err = exchange[*message.PinResponse]{
		client: c, initialCount: 1, roundTripCount: 1,
		call: func(ctx context.Context, server netip.AddrPort) (*message.PinResponse, error) {
			return callServer(ctx, c, rpc.Pin, server, request)
		},
		accept: func(response *message.PinResponse) error {
			response.Referrals = message.Referrals{}
			err := c.absorbResponse(topic, netip.AddrPort{}, response)
			if err != nil || response.Proof == nil || current != nil && response.Proof.CompareQuality(current.Proof, c.Now()) <= 0 {
				return err
			}
			if pin, err = c.VerifyProof(ctx, topic, response.Proof); errors.Is(err, errNoDescriptor) {
				return errors.Join(errInconclusive, err)
			}
			return err
		},
	}.askServers(ctx, c.reputation.orderServers(sampleAddresses(pinCandidateCount, ListReadMembers(cohort), nil)), 1)
	return pin, err
}

// resolvePolledCohort returns the root cohort that certifies the next snapshot or, for a client
// without one, the cohort that currently serves reads. They differ during a handover.
func (c *Client) resolvePolledCohort(ctx context.Context, topic record.TopicID, current *Pin) (*epoch.Cohort, error) {
	_, cohort, err := c.config.Resolver.ResolveCohort(ctx, topic)
	if header := c.config.Resolver.GetReadHeader(c.Now()); err == nil && current == nil && header != nil {
		return c.config.Resolver.GetCohort(ctx, header, FindRootCohort(header, topic))
	}
	return cohort, err
}
