package provider

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// queriedMemberCount members are asked at once for the provider's own record.
	queriedMemberCount = 3
	// predecessorDelay, from the provider's start, allows one attempt to download the active owner's descriptor.
	predecessorDelay = restartDelay + taskTimeout
)

// findRecordAtMembers is Config.FindRecord without the root cohort and the replicas: it needs only the cohort
// that a renewal needs. While that cohort's descriptor stays missing, it asks the replaced one, which keeps running
// if no server has received the header.
func (p *Provider) findRecordAtMembers(ctx context.Context, topic record.TopicID, key record.PublicKey) (*record.Record, *snapshot.ManifestEntry, error) {
	header, err := p.config.Resolver.ResolveActiveHeader(ctx)
	if err != nil {
		return nil, nil, err
	}
	owner := header.FindOwner(header.Layout.FindShard(topic, epoch.ComputePosition(topic, key)))
	// FindCohort continues the download in the background.
	if time.Since(p.startedAt) < predecessorDelay || owner.Generation == 1 || p.directory.FindCohort(owner) != nil {
		return p.findRecordUnderHeader(ctx, header, topic, key, (*snapshot.Checkpoint).IsReadable)
	}
	previous, err := p.config.Resolver.GetHeader(ctx, owner.Generation-1)
	if err != nil {
		return nil, nil, err
	}
	// Successors save no write until after the cohort's last unsealed checkpoint.
	return p.findRecordUnderHeader(ctx, previous, topic, key, func(c *snapshot.Checkpoint) bool {
		return c.Kind == snapshot.KindState && c.Timestamp < previous.FindCohortInfo(c.Cohort).ExpiresAt
	})
}

// findRecordUnderHeader asks the owner under header, and returns the first verified proof whose checkpoint satisfies isUsable.
func (p *Provider) findRecordUnderHeader(ctx context.Context, header *epoch.Header, topic record.TopicID, key record.PublicKey,
	isUsable func(*snapshot.Checkpoint) bool,
) (held *record.Record, shard *snapshot.ManifestEntry, _ error) {
	position := epoch.ComputePosition(topic, key)
	query := &message.ProveKeyRequest{Shard: header.Layout.FindShard(topic, position), Position: position}
	query.Cohort = header.FindOwner(query.Shard)
	cohort, err := p.config.Resolver.GetCohort(ctx, header, query.Cohort.Index)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var failure error
	rpc.ProveKey.CallEach(ctx, p.config.Client, resolver.SampleMembers(cohort, queriedMemberCount), query, func(_ int, response *message.ProveKeyResponse, err error) {
		if shard != nil {
			return
		}
		if err == nil {
			held, err = verifyKeyProof(response, query, header, cohort)
		}
		if err == nil && !isUsable(&response.Index.Certificate.Checkpoint) {
			err = fmt.Errorf("cohort=%s has ended", query.Cohort)
		}
		if failure = errors.Join(failure, err); err == nil {
			shard = &response.Index.ListEntries()[0]
			cancel()
		}
	})
	if shard == nil {
		return nil, nil, failure
	}
	return held, shard, nil
}

// verifyKeyProof returns the record that response proves, or nil for a proven absence.
func verifyKeyProof(response *message.ProveKeyResponse, query *message.ProveKeyRequest, header *epoch.Header, cohort *epoch.Cohort) (*record.Record, error) {
	if err := response.Index.Verify(header, cohort, query.Shard); err != nil {
		return nil, err
	}
	held, isHeld, err := response.Key.Verify(response.Index.Summary.Root, query.Position)
	if err != nil || !isHeld {
		return nil, err
	}
	if epoch.ComputePosition(held.Topic(), held.Provider()) != query.Position {
		return nil, fmt.Errorf("%w: provider=%s", record.ErrWrongScope, held.Provider())
	}
	if _, err := record.VerifyAll(header.Network, query.Shard.Topic, []record.Record{held}); err != nil {
		return nil, err
	}
	return &held, nil
}
