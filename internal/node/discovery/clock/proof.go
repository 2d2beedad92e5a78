package clock

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// maxHopDelay covers a round trip to an authority: that of a client, and that of a batch with its wait.
const maxHopDelay = 300 * time.Millisecond

// RequestProof asks authority for a time proof in the background, unless the clock is synchronized or a
// proof is pending. Synchronize waits for the outcome.
func (c *Clock) RequestProof(authority netip.AddrPort) {
	done := make(chan struct{})
	if c.hasMeasurement(renewalAge) || !c.pendingProof.CompareAndSwap(nil, &done) {
		return
	}
	go func() {
		defer close(done)
		defer c.pendingProof.Store(nil)
		c.fetchProof(authority)
		c.hasFailedProof.Store(!c.IsSynchronized())
	}()
}

func (c *Clock) fetchProof(authority netip.AddrPort) {
	// The padding is a third of the response: its Merkle path, and each of its timestamps.
	const pathPaddingLength, timestampPaddingLength = 64, 26
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(context.Background(), transport.CallOptions{SmallResponse: true, IsRedundant: true}), 2*maxHopDelay)
	defer cancel()
	// By then, the introduction has measured the first hop.
	defer time.AfterFunc(maxHopDelay, func() {
		_ = request.Sleep(ctx, cmp.Or(c.config.Client.Engine().GetPeer(authority).RoundTrip, maxHopDelay)) // fails only once ctx has ended
		cancel()
	}).Stop()
	nonce, finishReading := c.startProofReading()
	padding := make([]byte, pathPaddingLength+timestampPaddingLength*c.config.GetAuthorities().WeakQuorumSize())
	if proof, err := rpc.ProveTime.Call(ctx, c.config.Client, authority, &message.TimeProofRequest{Nonce: nonce, Padding: padding}); err == nil {
		finishReading(proof)
	}
}

// waitForProof returns once no proof is pending or ctx has ended. It reports whether the clock has a recent measurement.
func (c *Clock) waitForProof(ctx context.Context) bool {
	if done := c.pendingProof.Load(); done != nil {
		select {
		case <-*done:
		case <-ctx.Done():
		}
	}
	return c.hasMeasurement(renewalAge)
}

// startProofReading returns the nonce for a request that is about to be sent to a Batcher, and the function
// that takes the proof of the response. That function ignores timestamps without a valid signature.
func (c *Clock) startProofReading() (nonce [16]byte, finishReading func(*message.TimeProof)) {
	_, _ = rand.Read(nonce[:]) // never fails
	sentAt := c.readInstant()
	return nonce, func(proof *message.TimeProof) {
		root := hashPair(nonce[:], nil)
		for sibling := range slices.Chunk(proof.Path, nodeHashLength) {
			root = hashPair(root, sibling)
		}
		authorities := c.config.GetAuthorities()
		for _, signed := range proof.Timestamps[:min(len(proof.Timestamps), len(authorities))] {
			digest := newRootRequest(root).ComputeDigest(c.config.Network, signed.Timestamp)
			for _, authority := range authorities {
				if authority.Key[0] == signed.KeyPrefix && authority.Key.VerifySignature(digest, signed.Signature[:]) {
					c.addAuthorityReading(newReading(authority.Key, sentAt, signed.Timestamp))
				}
			}
		}
	}
}
