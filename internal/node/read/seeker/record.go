package seeker

import (
	"context"
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// FindRecord returns the record of provider that a snapshot of minTimestamp or later holds, or nil.
// Unlike FindProvider, it returns a withdrawal or an expired record too, and accepts an incomplete snapshot.
func (s *Seeker) FindRecord(ctx context.Context, topic record.TopicID, provider record.PublicKey, minTimestamp int64) (*record.Record, error) {
	ctx, cancel := s.applyTimeout(ctx)
	defer cancel()
	result, err := s.pinSnapshot(ctx, topic, true)
	if err != nil {
		return nil, err
	}
	position := epoch.ComputePosition(topic, provider)
	shard := result.findShard(position)
	if timestamp := result.Shards[shard].Timestamp; timestamp < minTimestamp {
		return nil, fmt.Errorf("%w: snapshot has timestamp=%d, minTimestamp=%d", ErrRefused, timestamp, minTimestamp)
	}
	located, err := s.fetcher.FetchKey(ctx, result.Pin, shard, position)
	if err != nil || located.Record.Bytes() == nil {
		return nil, err
	}
	if located.Record.Provider() != provider {
		return nil, fmt.Errorf("%w: provider=%s", record.ErrWrongScope, located.Record.Provider())
	}
	if _, err := record.VerifyAll(result.Pin.Header.Network, topic, []record.Record{located.Record}); err != nil {
		return nil, err
	}
	return &located.Record, nil
}
