package seeker

import (
	"context"
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// FindRecord returns the record of provider, or nil, and the shard that proves it. Unlike FindProvider,
// it returns a withdrawal or an expired record too, and leaves the shard's age and completeness to the caller.
func (s *Seeker) FindRecord(ctx context.Context, topic record.TopicID, provider record.PublicKey) (*record.Record, *snapshot.ManifestEntry, error) {
	ctx, cancel := s.applyTimeout(ctx)
	defer cancel()
	pin, err := s.fetcher.PinSnapshot(ctx, topic) // A provider needs the best snapshot more than a fast one.
	if err != nil {
		return nil, nil, s.refuseTopic(topic, newFault(epoch.RootPrefix, err))
	}
	result := newResult(pin, s.fetcher.Now())
	position := epoch.ComputePosition(topic, provider)
	shardIndex := result.findShard(position)
	shard := &result.Pin.Shards[shardIndex]
	located, err := s.fetcher.FetchKey(ctx, result.Pin, shardIndex, position)
	if err != nil || located.Record.Bytes() == nil {
		return nil, shard, err
	}
	if located.Record.Provider() != provider {
		return nil, nil, fmt.Errorf("%w: provider=%s", record.ErrWrongScope, located.Record.Provider())
	}
	if _, err := record.VerifyAll(result.Pin.Header.Network, topic, []record.Record{located.Record}); err != nil {
		return nil, nil, err
	}
	return &located.Record, shard, nil
}
