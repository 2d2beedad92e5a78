package fetch

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/hedge"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// recordsPerPage is the typical number of records in a delta page.
	recordsPerPage = 200
	// A delta may have basePageLimit pages, for withdrawn and expired records, plus one page per
	// minRecordsPerPage live records. The limit stops a liar from sending pages forever.
	basePageLimit     = 256
	minRecordsPerPage = 16
	// maxPauseCount bounds the waits of one download for its server's bandwidth budget.
	maxPauseCount = 5
	// maxHedgeWaitCount retry delays bound how long a liar's slow pages can hold back a hedge.
	maxHedgeWaitCount = 10
)

// errInterrupted marks a download that was refused after it had used bandwidth.
var errInterrupted = errors.New("download was interrupted")

// KeyResult describes one position of a pinned shard.
type KeyResult struct {
	// Record is the zero value if the position is empty. IsLive means that the snapshot counts it.
	Record record.Record
	IsLive bool
	// NextRank is the rank of the first live record after the position.
	NextRank uint32
}

// FetchKey returns what pin.Shards[shard] holds at position.
func (c *Client) FetchKey(ctx context.Context, pin *Pin, shard int, position merkle.Key) (result KeyResult, err error) {
	entry := &pin.Shards[shard]
	if entry.Root == (merkle.Hash{}) {
		return KeyResult{}, nil
	}
	request := &message.FetchKeyRequest{Shard: pin.getShardID(shard), Root: entry.Root, Position: position}
	err = exchange[*snapshot.KeyProof]{
		client: c, initialCount: 2, roundTripCount: 1,
		call: func(ctx context.Context, server netip.AddrPort) (*snapshot.KeyProof, error) {
			return callServer(ctx, c, rpc.FetchKey, server, request)
		},
		accept: func(proof *snapshot.KeyProof) error {
			held, nextRank, err := proof.Locate(entry.Root, position)
			if err == nil {
				result = KeyResult{held, proof.IsLive, nextRank}
			}
			return err
		},
	}.askAnyHolder(ctx, pin, shard)
	return result, err
}

// askAnyHolder tries the servers of pin and then the members that certified the shard.
func (e exchange[Response]) askAnyHolder(ctx context.Context, pin *Pin, shard int) error {
	if isAccepted, _ := e.askTopicServers(ctx, pin, shard); isAccepted {
		return nil
	}
	return e.askMembers(ctx, pin, shard)
}

// Base is what a client holds of a shard before a download. The zero value is empty.
type Base struct {
	// Shard may hold any earlier records under the shard's prefix.
	snapshot.Shard
	// Timestamp is when they were certified.
	Timestamp int64
}

// FetchShard returns all records of pin.Shards[shard]. It transfers only their difference from base.
func (c *Client) FetchShard(ctx context.Context, pin *Pin, shard int, base Base) (snapshot.Shard, error) {
	return c.fetchDelta(ctx, pin, shard, base, 0)
}

// fetchDelta is FetchShard with timeouts for at least minRecordCount records.
func (c *Client) fetchDelta(ctx context.Context, pin *Pin, shard int, base Base, minRecordCount int) (result snapshot.Shard, err error) {
	entry := &pin.Shards[shard]
	switch entry.Root {
	case base.Root():
		return base.Shard, nil
	case merkle.Hash{}:
		return snapshot.Shard{}, nil
	}
	transfer := &shardTransfer{client: c, base: base.Shard, pageLimit: basePageLimit + int(entry.Count)/minRecordsPerPage}
	transfer.request = message.FetchShardDeltaRequest{Shard: pin.getShardID(shard), Root: entry.Root, BaseRoot: base.Root(), BaseTimestamp: base.Timestamp}
	missingCount := max(int(entry.Count)-base.Len(), minRecordCount)
	err = exchange[snapshot.Shard]{
		client: c, initialCount: 1, roundTripCount: 2 + missingCount/recordsPerPage, responseLength: estimateDeltaLength(missingCount),
		call: transfer.downloadShard,
		accept: func(downloaded snapshot.Shard) error {
			if downloaded.Root() != entry.Root {
				return fmt.Errorf("delta does not lead to root=%x", entry.Root[:8])
			}
			result = downloaded
			return nil
		},
	}.askAnyHolder(ctx, pin, shard)
	return result, err
}

// RefetchShard is FetchShard for a base that servers no longer hold. After an outage all replicas
// need large deltas at once, so the retry budget pays for each and limits how many are in flight.
func (c *Client) RefetchShard(ctx context.Context, pin *Pin, shard int, base Base) (snapshot.Shard, error) {
	cost := computeCost(estimateDeltaLength(int(pin.Shards[shard].Count)))
	if err := c.retries.waitForTokens(ctx, cost); err != nil {
		return snapshot.Shard{}, err
	}
	result, err := c.fetchDelta(ctx, pin, shard, base, base.Len()/8)
	if err == nil {
		c.retries.recordSuccess(cost)
	}
	return result, err
}

func estimateDeltaLength(recordCount int) int {
	return snapshot.EstimateRankProofLength(recordCount, recordCount)
}

// shardTransfer downloads one delta, possibly from several servers at once.
type shardTransfer struct {
	client    *Client
	base      snapshot.Shard
	request   message.FetchShardDeltaRequest
	pageLimit int
	// progressedAt is when a server was last asked to continue a download, in Unix nanoseconds.
	progressedAt atomic.Int64
}

// downloadShard returns the base with the changes that server sends. The result is unverified.
func (t *shardTransfer) downloadShard(ctx context.Context, server netip.AddrPort) (snapshot.Shard, error) {
	// A hedge waits while another server is delivering pages, because it would repeat all of them.
	for waitCount := 0; waitCount < maxHedgeWaitCount && time.Since(time.Unix(0, t.progressedAt.Load())) < callTimeout/2; waitCount++ {
		if err := hedge.Sleep(ctx, retryDelay); err != nil {
			return snapshot.Shard{}, err
		}
	}
	hasProgress := false
	for shard, request := t.base, t.request; ; request.Fingerprints = shard.ComputeFingerprints(request.Root) {
		pages, lacksBase, err := t.fetchPages(ctx, server, request, hasProgress)
		if rpc.IsOverload(err) && hasProgress {
			err = errors.Join(errInterrupted, err)
		}
		if err != nil {
			return shard, err
		}
		if shard, err = shard.ApplyDelta(&t.client.config.Genesis.Parameters, shard.JoinPages(pages)); err != nil {
			return shard, t.client.banServer(server, err)
		}
		if shard.Root() == request.Root || !lacksBase || request.Fingerprints != nil {
			return shard, nil
		}
		hasProgress = len(pages[0].Renewals) > recordsPerPage
	}
}

// fetchPages returns all pages of the answer to request, and whether server lacked the base for any.
// hasProgress is set if server has already sent too much to ask another one at once.
func (t *shardTransfer) fetchPages(ctx context.Context, server netip.AddrPort, request message.FetchShardDeltaRequest, hasProgress bool) (pages []*snapshot.DeltaPage, lacksBase bool, _ error) {
	for pauseCount := 0; len(pages) < t.pageLimit; {
		if hasProgress {
			t.progressedAt.Store(time.Now().UnixNano())
		}
		response, err := callServer(ctx, t.client, rpc.FetchShardDelta, server, &request)
		switch {
		case rpc.IsOverload(err) && hasProgress && pauseCount < maxPauseCount && hedge.Sleep(ctx, 2*retryDelay) == nil:
			pauseCount++ // Another server would have to repeat the pages.
			continue
		case err != nil:
			return nil, false, err
		case response.Page == nil || response.Page.IsOversized():
			return nil, false, t.client.banServer(server, errors.New("delta page is missing or oversized"))
		}
		pages, lacksBase = append(pages, response.Page), lacksBase || response.LacksBase
		if response.Page.Next == nil {
			return pages, lacksBase, nil
		}
		request.Start, hasProgress = *response.Page.Next, true
	}
	return nil, false, t.client.banServer(server, fmt.Errorf("delta exceeds pageLimit=%d", t.pageLimit))
}
