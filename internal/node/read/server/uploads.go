package server

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// New replicas get servingUploadShare of the bandwidth of a server that has answered a seeker within
	// servingWindow milliseconds, and otherwise idleUploadShare.
	servingUploadShare, idleUploadShare = 0.3, 0.9
	servingWindow                       = 2_000
	// leafUploadShare is that of a member for a shard of a split topic, whose records seekers take from the replicas.
	leafUploadShare = 0.5
	// uploadBurstLength covers a topic of a few hundred records, in bytes.
	uploadBurstLength = 96 << 10
	// maxPageDelay bounds the time for which a page waits for the share.
	maxPageDelay = 700 * time.Millisecond
)

var errUploadShareUsed = fmt.Errorf("%w: its share for downloads is in use", rpc.ErrOverloaded)

// uploadPage returns a page of shard to a new replica. A download starts only if the share is unused, and its pages
// then wait for their turn, so few downloads run at once and each of them finishes.
func (s *Service) uploadPage(ctx context.Context, query *message.FetchShardDeltaRequest, shard snapshot.Shard) (*message.FetchShardDeltaResponse, error) {
	egress, share := s.fetcher.Config().Client.GetEgress(), idleUploadShare
	_, isMember := s.config.Member.GetShard(query.Shard, query.Root)
	_, isRunning := s.GetReplicaAge(query.Shard.Topic)
	sharedReplica, _ := s.findSharedReplica(query.Shard.Topic)
	isServing := (isRunning || sharedReplica != nil) && s.fetcher.Now()-s.servedAt.Load() < servingWindow
	switch {
	case isMember && query.Shard.Prefix != epoch.RootPrefix:
		share = leafUploadShare
	case isMember || isServing:
		share = servingUploadShare
	}
	bytesPerSecond := share * float64(egress.BitsPerSecond) / 8
	s.uploads.SetLimit(rate.Limit(bytesPerSecond))
	delay := time.Duration(-s.uploads.Tokens() / bytesPerSecond * float64(time.Second))
	// A busy member still gives its share, because only new replicas can relieve it.
	isBusyReplica := !isMember && isServing && egress.Utilization > busyUtilization
	if delay > maxPageDelay || query.Start == (merkle.Key{}) && (delay > 0 || isBusyReplica) {
		return nil, errUploadShareUsed
	}
	// Rounds, deltas and the catch-up of running replicas come first. Only the members of an unsplit topic also have to outrank its seekers.
	class := transport.ClassRecords
	if isMember && query.Shard.Prefix == epoch.RootPrefix {
		class = transport.ClassReplication
	} else if isMember {
		class = transport.ClassLookup
	}
	if err := transport.LowerClass(ctx, class); err != nil {
		return nil, err
	}
	response := s.computeDelta(ctx, query, shard)
	s.uploads.ReserveN(time.Now(), response.Page.ComputeLength())
	transport.ExemptFromHostShare(ctx)
	return response, request.Sleep(ctx, delay)
}
