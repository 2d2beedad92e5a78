package seeker

import (
	"context"
	"errors"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/follower"
	"example.com/cohortnet/internal/protocol/sampling"
)

// Snapshot is a whole topic at one pinned snapshot, with every live record's signature checked.
type Snapshot follower.Version

// Download returns a complete snapshot of topic with all of its records.
func (s *Seeker) Download(ctx context.Context, topic record.TopicID) (*Snapshot, error) {
	pinCtx, cancelPin := s.applyTimeout(ctx)
	defer cancelPin()
	result, err := s.pinSnapshot(pinCtx, topic, false)
	if err == nil {
		err = s.attachDescriptor(pinCtx, result)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, fetch.MaxTimeout)
	defer cancel()
	version, err := follower.LoadVersion(ctx, s.fetcher, result.Pin, nil)
	if err == nil {
		err = version.VerifyRecords(nil)
	}
	if shardErr, ok := errors.AsType[*follower.ShardError](err); ok {
		result.addFault(newFault(shardErr.Prefix, shardErr.Cause))
	}
	if _, err := s.finishLookup(result, false); err != nil {
		return nil, err
	}
	return (*Snapshot)(version), err
}

// Draw returns the sample that query selects, with leases judged at timestamp.
func (s *Snapshot) Draw(query sampling.Query, timestamp int64) []Provider {
	selections, _ := sampling.Draw(query, s.Pin.ListShardCounts(), timestamp, s.getRecord)
	return s.listProviders(selections)
}

func (s *Snapshot) getRecord(position sampling.Position) (record.Record, bool) {
	return s.Records[position.Shard][position.Rank].Record(), true
}

func (s *Snapshot) listProviders(selections []sampling.Selection) []Provider {
	providers := make([]Provider, len(selections))
	for i, selection := range selections {
		shard := selection.Position.Shard
		providers[i] = Provider{s.Records[shard][selection.Position.Rank], s.Pin.Shards[shard].Prefix}
	}
	return providers
}
