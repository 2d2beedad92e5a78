package fetch

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"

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
	// missingBaseCount is the number of answers from servers that lacked base.
	missingBaseCount atomic.Int32
}

// findProgress returns the download to continue, or nil. False changes in it can cost a download of the
// whole shard, so one server's claim that it lacks a recent base does not suffice.
func (t *shardTransfer) findProgress() *download {
	if t.isBaseUnusable || t.missingBaseCount.Load() > 1 {
		return t.latest.Load()
	}
	return nil
}

// download holds unverified changes to base, and the query for the rest of them.
type download struct {
	base  snapshot.Shard
	pages []*snapshot.DeltaPage
	query message.FetchShardDeltaRequest
	// isInexact is set if the pages may miss the root without a fault of the current server.
	isInexact bool
}

// downloadShard returns the base with the changes that server sends. The result is unverified.
func (t *shardTransfer) downloadShard(ctx context.Context, server netip.AddrPort) (snapshot.Shard, error) {
	first, continued := download{base: t.base, query: t.request}, t.findProgress()
	if continued != nil {
		first = *continued
		first.isInexact = true
	}
	shard, err := t.finishDownload(ctx, server, &first)
	if err != nil || !first.isInexact || shard.Root() == t.request.Root {
		return shard, err
	}
	repair := download{base: shard, query: t.request}
	repair.query.Fingerprints = shard.ComputeFingerprints(t.request.Root)
	t.latest.Store(new(repair))
	shard, err = t.finishDownload(ctx, server, &repair)
	if err == nil && continued != nil && shard.Root() != t.request.Root {
		err = errMixedPages
	}
	return shard, err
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
		if len(d.pages) == t.pageLimit { // An earlier server may have sent them.
			return snapshot.Shard{}, fmt.Errorf("delta exceeds pageLimit=%d", t.pageLimit)
		}
		if response.LacksBase && len(d.pages) == 0 {
			t.missingBaseCount.Add(1)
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
