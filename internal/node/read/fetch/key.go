package fetch

import (
	"context"
	"net/netip"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
)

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
	if pin.Shards[shard].Root == (merkle.Hash{}) {
		return KeyResult{}, nil
	}
	r := c.planShardRoute(pin, shard)
	holderErr := c.newKeyExchange(pin, shard, position, &result).askHoldersFirst(ctx, r)
	if holderErr == nil {
		return result, nil
	}
	if pin, err = c.AttachHashes(ctx, pin, SourceMembers); err == nil {
		err = c.newKeyExchange(pin, shard, position, &result).withHolderError(holderErr).askMembers(ctx, shard, len(r.holders) > 0)
	}
	return result, err
}

func (c *Client) newKeyExchange(pin *Pin, shard int, position merkle.Key, result *KeyResult) exchange[*message.FetchKeyResponse] {
	query := &message.FetchKeyRequest{Shard: pin.getShardID(shard), Root: pin.Shards[shard].Root, Position: position, TreeRoot: pin.getTreeRoot()}
	return exchange[*message.FetchKeyResponse]{
		client: c, pin: pin, policy: request.Policy{InitialCount: 2},
		call: func(ctx context.Context, server netip.AddrPort) (*message.FetchKeyResponse, error) {
			return callServer(ctx, c, rpc.FetchKey, server, query)
		},
		accept: func(response *message.FetchKeyResponse) error {
			leaves, err := pin.verifyLeaves([]int{shard}, response.Leaves)
			if err != nil {
				return err
			}
			held, nextRank, err := response.Locate(leaves[0].Root, position)
			if err == nil {
				*result = KeyResult{held, response.IsLive, nextRank}
			}
			return err
		},
	}
}
