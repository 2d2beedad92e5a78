package clock

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// batchInterval is the least time between two batches. It bounds the traffic among the authorities.
	batchInterval = 40 * time.Millisecond
	// cosigningTimeout exceeds the round trip between two authorities.
	cosigningTimeout = 400 * time.Millisecond
	// maxCosignerOffset is the disagreement above which a batch waits for further authorities.
	maxCosignerOffset = 250 * time.Millisecond
	// nodeHashLength exceeds the 16 bytes of the root that the authorities sign. A forged path for a fresh nonce needs a preimage.
	nodeHashLength = 20
)

// Batcher lets one authority prove the time of f+1. As in Roughtime (draft-ietf-ntp-roughtime), a signature
// covers the root of a Merkle tree of nonces, so the work of the other authorities does not grow with the
// clients. It is safe for concurrent use once the exported fields are set.
type Batcher struct {
	Network record.NetworkID
	Key     ed25519.PrivateKey
	Client  *rpc.Client
	// GetAuthorities returns the latest known authorities without blocking.
	GetAuthorities func() epoch.AuthoritySet

	mutex    sync.Mutex
	open     *batch
	closedAt time.Time
}

type batch struct {
	// levels holds the hashes of the tree, from the leaves to the root.
	levels     [][][]byte
	timestamps []message.SignedTimestamp
	done       chan struct{}
}

// ServeProofs answers requests for time proofs on mux.
func (b *Batcher) ServeProofs(mux *rpc.Mux) {
	rpc.ProveTime.Handle(mux, func(ctx context.Context, _ netip.AddrPort, request *message.TimeProofRequest) (*message.TimeProof, error) {
		proof, err := b.proveTime(ctx, request.Nonce)
		return &proof, err
	})
}

// proveTime returns the proof for nonce. It has fewer than f+1 timestamps if too few authorities answer.
func (b *Batcher) proveTime(ctx context.Context, nonce [16]byte) (message.TimeProof, error) {
	b.mutex.Lock()
	if b.open == nil {
		b.open = &batch{levels: make([][][]byte, 1), done: make(chan struct{})}
	}
	current, index, closesAt := b.open, len(b.open.levels[0]), b.closedAt.Add(batchInterval)
	current.levels[0] = append(current.levels[0], hashPair(nonce[:], nil))
	b.mutex.Unlock()

	if index == 0 {
		_ = request.Sleep(ctx, time.Until(closesAt)) // A canceled batch must still be closed.
		b.mutex.Lock()
		b.open, b.closedAt = nil, time.Now()
		b.mutex.Unlock()
		current.timestamps = b.collectTimestamps(ctx, newRootRequest(current.buildTree()))
		close(current.done)
	}
	select {
	case <-current.done:
		return message.TimeProof{Path: current.buildPath(index), Timestamps: current.timestamps}, nil
	case <-ctx.Done():
		return message.TimeProof{}, ctx.Err()
	}
}

// hashPair orders its arguments, so that a path needs no directions.
func hashPair(first, second []byte) []byte {
	if bytes.Compare(first, second) > 0 {
		first, second = second, first
	}
	hash := sha256.Sum256(slices.Concat(first, second))
	return hash[:nodeHashLength]
}

func newRootRequest(root []byte) *message.TimestampRequest {
	return &message.TimestampRequest{Nonce: [16]byte(root)}
}

func (b *batch) buildTree() (root []byte) {
	level := b.levels[0]
	for len(level) > 1 {
		var parents [][]byte
		for pair := range slices.Chunk(level, 2) {
			parents = append(parents, pair[0])
			if len(pair) == 2 {
				parents[len(parents)-1] = hashPair(pair[0], pair[1])
			}
		}
		level, b.levels = parents, append(b.levels, parents)
	}
	return level[0]
}

func (b *batch) buildPath(index int) (path []byte) {
	for height, level := range b.levels {
		if sibling := index>>height ^ 1; sibling < len(level) {
			path = append(path, level[sibling]...)
		}
	}
	return path
}

// collectTimestamps returns this authority's answer to query, and those of the f others whose clocks agree best.
func (b *Batcher) collectTimestamps(ctx context.Context, query *message.TimestampRequest) []message.SignedTimestamp {
	type answer struct {
		message.SignedTimestamp
		offset time.Duration
	}
	authorities, ownKey := b.GetAuthorities(), record.GetPublicKey(b.Key)
	neededCount := authorities.WeakQuorumSize() - 1
	others := slices.DeleteFunc(slices.Clone(authorities), func(a epoch.Authority) bool { return a.Key == ownKey || neededCount == 0 })
	addresses := make([]netip.AddrPort, len(others))
	for index := range others {
		addresses[index] = others[index].Address
	}
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: true}), cosigningTimeout)
	defer cancel()
	var answers []answer
	sentAt := time.Now()
	getMidpoint := func() time.Time { return sentAt.Add(time.Since(sentAt) / 2) }
	rpc.GetTimestamp.CallEach(ctx, b.Client, addresses, query, func(index int, response *message.TimestampResponse, err error) {
		key := others[index].Key
		if err != nil || ctx.Err() != nil || !key.VerifySignature(query.ComputeDigest(b.Network, response.Timestamp), response.Signature) {
			return
		}
		answers = append(answers, answer{newSignedTimestamp(key, response), time.UnixMilli(response.Timestamp).Sub(getMidpoint()).Abs()})
		slices.SortFunc(answers, func(a, b answer) int { return cmp.Compare(a.offset, b.offset) })
		if len(answers) >= neededCount && answers[neededCount-1].offset <= maxCosignerOffset {
			cancel()
		}
	})
	timestamps := []message.SignedTimestamp{newSignedTimestamp(ownKey, signTimestamp(b.Network, b.Key, query, getMidpoint()))}
	for _, a := range answers[:min(len(answers), neededCount)] {
		timestamps = append(timestamps, a.SignedTimestamp)
	}
	return timestamps
}

// newSignedTimestamp requires a response with a valid signature.
func newSignedTimestamp(signer record.PublicKey, response *message.TimestampResponse) message.SignedTimestamp {
	return message.SignedTimestamp{KeyPrefix: signer[0], Timestamp: response.Timestamp, Signature: [ed25519.SignatureSize]byte(response.Signature)}
}
