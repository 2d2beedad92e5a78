package fetch

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/trace"
)

// tagPathLength is the typical size of a tag proof without its bitmap, in bytes.
const tagPathLength = 200

// FetchTags returns which ranks of pin have each of tags. It uses at most half of the time of ctx,
// and leaves the shards that it cannot obtain unproven.
func (c *Client) FetchTags(ctx context.Context, pin *Pin, tags []string) []snapshot.TagRanks {
	ctx, span := trace.Start(ctx, trace.FetchWait)
	defer span.End()
	ctx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, MaxTimeout))
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentBatches)
	results, r := make([]snapshot.TagRanks, len(tags)), c.planRouteUnder(pin.Header, pin.Topic)
	for i, tag := range tags {
		results[i] = snapshot.TagRanks{Tag: tag, Shards: make([]snapshot.TagProof, len(pin.Shards))}
		var taggedShards []int
		for shard := range pin.Shards {
			if results[i].Shards[shard] = proveUntagged(&pin.Shards[shard], tag); results[i].Shards[shard].Path == nil {
				taggedShards = append(taggedShards, shard)
			}
		}
		var batches [][]int
		for _, run := range splitByStripe(r, pin, taggedShards, func(shard int) int { return shard }) {
			batches = slices.AppendSeq(batches, slices.Chunk(run, message.MaxTagShardCount))
		}
		for _, shards := range batches {
			group.Go(func() error {
				err := c.newTagExchange(pin, shards, &results[i]).askHolders(ctx, c.planShardRoute(pin, shards[0]))
				c.sweepShards(ctx, pin, err, len(shards), func(pin *Pin, index int) error {
					if results[i].Shards[shards[index]] = proveUntagged(&pin.Shards[shards[index]], tag); results[i].Shards[shards[index]].Path != nil {
						return nil
					}
					return c.newTagExchange(pin, shards[index:index+1], &results[i]).withHolderError(err).askMembers(ctx, shards[index], false)
				})
				return nil
			})
		}
	}
	_ = group.Wait() // A failure leaves its proofs empty.
	return results
}

// proveUntagged returns the proof for tag if entry is known to have no tag index, and otherwise the zero value.
func proveUntagged(entry *snapshot.ManifestEntry, tag string) snapshot.TagProof {
	if entry.TagRoot != (merkle.Hash{}) {
		return snapshot.TagProof{}
	}
	return snapshot.TagIndex{}.ProveTag(tag)
}

func (c *Client) newTagExchange(pin *Pin, shards []int, result *snapshot.TagRanks) exchange[*message.FetchTagResponse] {
	query, responseLength := &message.FetchTagRequest{Topic: pin.Topic, Tag: []byte(result.Tag), TreeRoot: pin.getTreeRoot()}, 0
	if !pin.HasHashes() {
		responseLength = 2 * len(merkle.Hash{}) * len(shards)
	}
	for _, shard := range shards {
		entry := &pin.Shards[shard]
		query.Shards = append(query.Shards, message.TaggedShard{Prefix: entry.Prefix, Root: entry.Root, TagRoot: entry.TagRoot})
		responseLength += tagPathLength + int(entry.Count)/8
	}
	return exchange[*message.FetchTagResponse]{
		client: c, pin: pin, policy: request.Policy{ResponseLength: responseLength},
		call: func(ctx context.Context, server netip.AddrPort) (*message.FetchTagResponse, error) {
			return callServer(ctx, c, rpc.FetchTag, server, query)
		},
		accept: func(response *message.FetchTagResponse) error {
			if len(response.Proofs) != len(shards) {
				return fmt.Errorf("proofCount=%d, shardCount=%d", len(response.Proofs), len(shards))
			}
			leaves, err := pin.verifyLeaves(shards, response.Leaves)
			if err != nil {
				return err
			}
			for i, shard := range shards {
				entry := snapshot.ManifestEntry{Count: pin.Shards[shard].Count, TagRoot: leaves[i].TagRoot}
				if err := response.Proofs[i].Verify(&entry, result.Tag); err != nil {
					return err
				}
				result.Shards[shard] = response.Proofs[i]
			}
			return nil
		},
	}
}
