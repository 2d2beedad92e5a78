package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// A server has firstPageTimeout to start a paced download, and timeoutPerPage for each page of the shard.
	firstPageTimeout = 1200 * time.Millisecond
	timeoutPerPage   = 600 * time.Millisecond
	// minAttemptInterval bounds the rate at which a download asks servers that lack the shard or the bandwidth.
	minAttemptInterval = 100 * time.Millisecond
)

// DownloadShard returns all records of pin.Shards[shard] for a new replica. It uses one server at a time, and only
// that server's share for downloads. selectPeer returns the server of each attempt, or the zero value for a random member.
// With an error it returns the unverified records so far, from which FetchShard can continue.
func (c *Client) DownloadShard(ctx context.Context, pin *Pin, shard int, selectPeer func() netip.AddrPort) (Base, error) {
	entry, transfer := &pin.Shards[shard], c.newShardTransfer(pin, shard, Base{Timestamp: message.PacedDownload})
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: true}), baseRetention*time.Millisecond)
	defer cancel()
	// Other new replicas hold only the latest version, so a download that has not started moves on to that.
	startDeadline := time.Now().Add(c.getRoundInterval())
	attemptTimeout := firstPageTimeout + time.Duration(1+entry.Count/recordsPerPage)*timeoutPerPage
	for ctx.Err() == nil && (transfer.latest.Load() != nil || time.Now().Before(startDeadline)) {
		server, nextAttemptAt := selectPeer(), time.Now().Add(minAttemptInterval)
		if !server.IsValid() {
			server = c.drawMember(ctx, pin, shard)
		}
		if server.IsValid() && !c.engine.GetPeer(server).IsAvoided() {
			downloaded, err := transfer.runAttempt(ctx, server, attemptTimeout)
			if err == nil && downloaded.Root() == entry.Root {
				return Base{Shard: downloaded, Timestamp: entry.Timestamp}, nil
			}
			if errors.Is(err, context.DeadlineExceeded) {
				attemptTimeout *= 2 // The peer's own link may be the slow one.
			}
			if !rpc.IsOverload(err) && !errors.Is(err, rpc.ErrUnavailable) {
				c.engine.RecordFailure(server, err)
			}
		}
		_ = request.Sleep(ctx, time.Until(nextAttemptAt)) // The loop condition handles cancellation.
	}
	return transfer.applyProgress(Base{}, entry.Timestamp), fmt.Errorf("%w: no server has sent prefix=%q", request.ErrExhausted, entry.Prefix)
}

// drawMember returns a random member of the cohort of pin.Shards[shard], or the zero value if none is known.
func (c *Client) drawMember(ctx context.Context, pin *Pin, shard int) netip.AddrPort {
	c.LocateShards(ctx, pin)
	members := c.config.Resolver.SampleKnownMembers(pin.Shards[shard].Cohort, 1)
	if len(members) == 0 {
		_, _ = c.config.Resolver.GetCohortByID(ctx, pin.Shards[shard].Cohort) // for the next attempt
	}
	return cmp.Or(members...)
}

// runAttempt is downloadShard within timeout. It ends after firstPageTimeout if server has sent nothing by then.
func (t *shardTransfer) runAttempt(ctx context.Context, server netip.AddrPort, timeout time.Duration) (snapshot.Shard, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	silence := time.AfterFunc(firstPageTimeout, cancel)
	defer silence.Stop()
	return t.downloadShard(transport.WithSupervision(ctx, transport.Supervision{OnProgress: func(int, int) { silence.Stop() }}), server)
}
