package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
)

var errMixedPages = errors.New("the pages of two servers do not lead to the root")

// shardTransfer downloads one delta, possibly from several servers at once.
type shardTransfer struct {
	client    *Client
	base      snapshot.Shard
	request   message.FetchShardDeltaRequest
	pageLimit int
	// latest is the most recent progress of any server. The next server continues from there.
	latest atomic.Pointer[download]
	// isBaseUnusable is set if base is empty, or older than any version that servers retain.
	isBaseUnusable bool
	// baseFailureCount counts the servers that lacked base, and the continued deltas that missed the root.
	baseFailureCount atomic.Int32
}

func (c *Client) newShardTransfer(pin *Pin, shard int, base Base) *shardTransfer {
	entry := &pin.Shards[shard]
	return &shardTransfer{
		client: c, base: base.Shard, pageLimit: basePageLimit + int(entry.Count)/minRecordsPerPage, isBaseUnusable: !base.IsUsableFor(entry),
		request: message.FetchShardDeltaRequest{Shard: pin.getShardID(shard), Root: entry.Root, BaseRoot: base.Root(), BaseTimestamp: base.Timestamp},
	}
}

// hasExactBase reports whether some server can probably send the exact delta. Without one, false changes can
// cost a download of the whole shard, so a single failure does not end that assumption.
func (t *shardTransfer) hasExactBase() bool {
	return !t.isBaseUnusable && t.baseFailureCount.Load() <= 1
}

// findProgress returns the download to continue, or nil. A busy server sends one client only about two
// pages, so a longer delta that restarted at each server would never finish.
func (t *shardTransfer) findProgress() *download {
	if latest := t.latest.Load(); latest != nil && (!latest.isInexact || !t.hasExactBase()) {
		return latest
	}
	return nil
}

// download holds unverified changes to base, and the query for the rest of them.
type download struct {
	base  snapshot.Shard
	pages []*snapshot.DeltaPage
	query message.FetchShardDeltaRequest
	// isInexact is set once a server has lacked the base. Even honest pages can then miss the root.
	isInexact bool
}

// downloadShard returns the base with the changes that server sends. The result is unverified.
func (t *shardTransfer) downloadShard(ctx context.Context, server netip.AddrPort) (snapshot.Shard, error) {
	first, continued := download{base: t.base, query: t.request}, t.findProgress()
	if continued != nil {
		first = *continued
	}
	shard, err := t.finishDownload(ctx, server, &first)
	if err != nil || shard.Root() == t.request.Root || continued == nil && !first.isInexact {
		return shard, err
	}
	if !first.isInexact {
		t.baseFailureCount.Add(1)
		if t.hasExactBase() {
			return snapshot.Shard{}, errMixedPages
		}
	}
	repair := download{base: shard, query: t.request, isInexact: true}
	repair.query.Fingerprints = shard.ComputeFingerprints(t.request.Root)
	t.latest.Store(new(repair))
	shard, err = t.finishDownload(ctx, server, &repair)
	if err == nil && continued != nil && shard.Root() != t.request.Root {
		err = errMixedPages
	}
	return shard, err
}

// downloadRemainder returns the base with the records from t.request.Start that server sends. The result is unverified.
func (t *shardTransfer) downloadRemainder(ctx context.Context, server netip.AddrPort) (snapshot.Shard, error) {
	return t.finishDownload(ctx, server, new(*cmp.Or(t.findProgress(), &download{base: t.base, query: t.request})))
}

// applyProgress returns base with the pages of a failed transfer of the shard that was certified at timestamp.
// It keeps a base from which servers can still send an exact delta.
func (t *shardTransfer) applyProgress(base Base, timestamp int64) Base {
	d := t.latest.Load()
	if d == nil || t.hasExactBase() || base.IsWhole() && d.query.Fingerprints == nil {
		return base
	}
	delta := d.base.JoinPages(d.pages)
	delta.Deletes = slices.DeleteFunc(delta.Deletes, func(position merkle.Key) bool { return position.Compare(d.query.Start) >= 0 })
	shard, err := d.base.ApplyDelta(&t.client.config.Genesis.Parameters, delta)
	if err != nil || shard.Len() > t.pageLimit*recordsPerPage { // A liar could otherwise add to it in every attempt.
		return Base{}
	}
	next := Base{Shard: shard, Timestamp: timestamp}
	if base.ResumeAt != nil {
		next.Timestamp = base.Timestamp
	}
	// Each bucket spans all positions, so a repair of most of them would start again with the first page.
	if d.query.Fingerprints == nil || len(d.pages) > 0 && len(d.pages[0].ReplacedBuckets) > len(d.query.Fingerprints)/2 {
		next.ResumeAt = new(d.query.Start)
	}
	return next
}

// finishDownload fetches the remaining pages of d, and applies all of them.
func (t *shardTransfer) finishDownload(ctx context.Context, server netip.AddrPort, d *download) (snapshot.Shard, error) {
	for {
		response, err := callServer(ctx, t.client, rpc.FetchShardDelta, server, &d.query)
		if err != nil {
			return snapshot.Shard{}, err
		}
		t.latest.Store(nil)
		if response.Page == nil || response.Page.IsOversized() {
			return snapshot.Shard{}, fmt.Errorf("%w: delta page is missing or oversized", request.ErrInvalid)
		}
		if err := response.Page.ExpandRecords(); err != nil {
			return snapshot.Shard{}, request.MarkInvalid(err)
		}
		if len(d.pages) == t.pageLimit { // An earlier server may have sent them.
			return snapshot.Shard{}, fmt.Errorf("delta exceeds pageLimit=%d", t.pageLimit)
		}
		if response.LacksBase && len(d.pages) == 0 {
			t.baseFailureCount.Add(1)
		}
		d.pages = append(slices.Clip(d.pages), response.Page)
		d.isInexact = d.isInexact || response.LacksBase
		if response.Page.Next == nil {
			shard, err := d.base.ApplyDelta(&t.client.config.Genesis.Parameters, d.base.JoinPages(d.pages))
			return shard, request.MarkInvalid(err)
		}
		d.query.Start = *response.Page.Next
		t.latest.Store(new(*d))
	}
}
