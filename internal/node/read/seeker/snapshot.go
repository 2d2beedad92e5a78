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

// Download returns a complete snapshot of topic with all of its records. Servers retain a snapshot only
// briefly, so a slow download continues on later ones for as long as it makes progress.
func (s *Seeker) Download(ctx context.Context, topic record.TopicID) (*Snapshot, error) {
	var base *follower.Version
	var budget downloadBudget
	for {
		result, err := s.pinForDownload(ctx, topic)
		if err != nil {
			return nil, err
		}
		loadCtx, cancel := context.WithTimeout(ctx, fetch.MaxTimeout)
		base, err = follower.LoadVersion(loadCtx, s.fetcher, result.Pin, base)
		hasTimedOut := loadCtx.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil {
			err = base.VerifyRecords(nil)
		} else if hasTimedOut && budget.allowRetry(base) {
			continue
		}
		if shardErr, ok := errors.AsType[*follower.ShardError](err); ok {
			result.addFault(newFault(shardErr.Prefix, shardErr.Cause))
		}
		if _, err := s.finishLookup(result, false); err != nil {
			return nil, err
		}
		return (*Snapshot)(base), err
	}
}

// retriesPerProgress pays for the next attempt, and for downloading the same records again if they change.
// That takes several attempts, since an interrupted update starts again until servers have dropped its base.
const retriesPerProgress = 4

// downloadBudget limits the attempts of a download, which would never end if records changed faster than they arrive.
type downloadBudget struct {
	previous                 *follower.Version
	maxHeldCount, retryCount int
}

// allowRetry reports whether the attempt that timed out with base can be repeated. Finished shards that grow are no progress.
func (b *downloadBudget) allowRetry(base *follower.Version) bool {
	heldCount := base.CountHeldRecords()
	if heldCount > b.maxHeldCount && base.HasExtendedDownload(b.previous) {
		b.retryCount += retriesPerProgress
	} else if b.previous == nil { // The first attempt can spread a slow link over so many shards that it completes no page.
		b.retryCount = 1
	}
	b.previous, b.maxHeldCount, b.retryCount = base, max(b.maxHeldCount, heldCount), b.retryCount-1
	return b.retryCount >= 0
}

func (s *Seeker) pinForDownload(ctx context.Context, topic record.TopicID) (*Result, error) {
	ctx, cancel := s.applyTimeout(ctx)
	defer cancel()
	result, err := s.pinSnapshot(ctx, topic, false)
	if err != nil {
		return nil, err
	}
	return result, s.prepareProof(ctx, result, false)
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
