package fetch

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/trace"
)

// maxHashDownloadCount covers the snapshots of one topic that concurrent lookups have pinned.
const maxHashDownloadCount = 4

// hashDownload lets all lookups share the hashes of one shard tree. Each success would otherwise refill the retry budget.
type hashDownload struct {
	treeRoot merkle.Hash
	// lock guards hashes. Unlike a mutex, it lets a lookup stop waiting.
	lock   *semaphore.Weighted
	hashes []byte
}

// hashCache holds a client's latest downloads. The zero value is empty.
type hashCache struct {
	mutex     sync.Mutex
	downloads []*hashDownload // oldest first
}

func (c *hashCache) openDownload(treeRoot merkle.Hash) *hashDownload {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, download := range c.downloads {
		if download.treeRoot == treeRoot {
			return download
		}
	}
	download := &hashDownload{treeRoot: treeRoot, lock: semaphore.NewWeighted(1)}
	c.downloads = append(slices.Delete(c.downloads, 0, len(c.downloads)/maxHashDownloadCount), download)
	return download
}

// HasHashes reports whether each of Shards has its Root and TagRoot. Otherwise they come with the shard's records.
func (p *Pin) HasHashes() bool { return p.Proof.Summary.HasHashes() }

// isTreeExpired reports whether proof omits its hashes, although its signers need not hold them until a sample that starts
// at now can no longer be resumed. Honest servers include them from the certificate age epoch.MaxSnapshotAge.
func isTreeExpired(proof *snapshot.IndexProof, now int64) bool {
	return !proof.Summary.HasHashes() && now-proof.Certificate.Checkpoint.Timestamp > epoch.MaxSnapshotAge+2*epoch.ClockAllowance
}

// compareOffers is CompareProofs, except that a proof with an expired tree loses against any other: only liars may have its hashes.
func (c *Client) compareOffers(proof, other *snapshot.IndexProof, now int64) int {
	switch isExpired := isTreeExpired(proof, now); {
	case isExpired == isTreeExpired(other, now):
		return c.CompareProofs(proof, other, now)
	case isExpired:
		return -1
	}
	return 1
}

// compareHashPresence prefers a proof with its hashes, whose tree cannot expire while a stall holds it.
func compareHashPresence(proof, other *snapshot.IndexProof) int {
	switch hasHashes := proof.Summary.HasHashes(); {
	case hasHashes == other.Summary.HasHashes():
		return 0
	case hasHashes:
		return 1
	}
	return -1
}

// getTreeRoot returns message.FetchRanksRequest.TreeRoot.
func (p *Pin) getTreeRoot() merkle.Hash {
	if p.HasHashes() {
		return merkle.Hash{}
	}
	return p.Proof.Summary.Tree.Root()
}

// verifyLeaves returns the hashes of p.Shards at the ascending indexes shards. It reads proof only if p lacks them.
func (p *Pin) verifyLeaves(shards []int, proof []byte) ([]snapshot.ShardHashes, error) {
	if !p.HasHashes() {
		return p.Proof.Summary.Tree.VerifyLeaves(shards, nil, proof)
	}
	leaves := make([]snapshot.ShardHashes, len(shards))
	for i, shard := range shards {
		leaves[i] = snapshot.ShardHashes{Root: p.Shards[shard].Root, TagRoot: p.Shards[shard].TagRoot}
	}
	return leaves, nil
}

// verifyRoots checks that p.Shards at the ascending indexes shards have roots. It reads proof only if p lacks their hashes.
func (p *Pin) verifyRoots(shards []int, roots []merkle.Hash, proof []byte) error {
	if !p.HasHashes() {
		_, err := p.Proof.Summary.Tree.VerifyLeaves(shards, roots, proof)
		return err
	}
	for i, shard := range shards {
		if entry := &p.Shards[shard]; roots[i] != entry.Root {
			return fmt.Errorf("%w: prefix=%q, root=%x", merkle.ErrInvalidProof, entry.Prefix, entry.Root[:8])
		}
	}
	return nil
}

// AttachHashes returns pin with the hashes of all shards, which downloads, offline proofs and the shards' own members need.
// The root cohort's members hold them for every manifest that they have signed, so liars cannot withhold them.
func (c *Client) AttachHashes(ctx context.Context, pin *Pin, source Source) (attached *Pin, err error) {
	if pin.HasHashes() {
		return pin, nil
	}
	ctx, span := trace.Start(ctx, trace.FetchWait)
	defer span.End()
	download := c.hashes.openDownload(pin.getTreeRoot())
	if err := download.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer download.lock.Release(1)
	if download.hashes != nil {
		return pin.WithHashes(download.hashes)
	}
	query := &message.FetchShardTreeRequest{Topic: pin.Topic, TreeRoot: download.treeRoot}
	e := exchange[*message.FetchShardTreeResponse]{
		client: c, pin: pin, policy: request.Policy{IsAuxiliary: true, ResponseLength: 2 * len(merkle.Hash{}) * len(pin.Shards)},
		call: func(ctx context.Context, server netip.AddrPort) (*message.FetchShardTreeResponse, error) {
			return callServer(ctx, c, rpc.FetchShardTree, server, query)
		},
		accept: func(response *message.FetchShardTreeResponse) (err error) {
			if attached, err = pin.WithHashes(response.Hashes); err == nil {
				download.hashes = response.Hashes
			}
			return err
		},
	}
	if source != SourceAny || e.askHoldersFirst(ctx, c.planRouteUnder(pin.Header, pin.Topic)) != nil {
		err = e.askCohort(ctx, pin.GetCohortID(), false)
	}
	return attached, err
}

// WithHashes is AttachHashes for a holder of the result of snapshot.ShardTree.EncodeHashes. p must have a shard tree.
func (p *Pin) WithHashes(hashes []byte) (*Pin, error) {
	proof, err := p.Proof.AttachHashes(hashes)
	if err != nil {
		return nil, err
	}
	attached := *p
	attached.Proof, attached.Shards = proof, proof.ListEntries()
	return &attached, nil
}

// prepareSweep returns pin with the hashes by which the members of its shards find their versions, and locates those members.
func (c *Client) prepareSweep(ctx context.Context, pin *Pin) (*Pin, error) {
	var location sync.WaitGroup
	defer location.Wait()
	location.Go(func() { c.LocateShards(ctx, pin) })
	return c.AttachHashes(ctx, pin, SourceMembers)
}
