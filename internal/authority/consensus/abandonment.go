package consensus

import (
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/cohortnet/internal/storage"
)

// abandonmentTimeout is how long an authority keeps a chain that a quorum has left. Meanwhile it shows them its latest header.
const abandonmentTimeout = 10 * time.Second

// forkDetector notices that the other authorities continue another chain, which they start after losing this one.
type forkDetector struct {
	*Engine
	// noticedAt is the time since which a quorum has been on another chain, or zero.
	noticedAt time.Time
}

// abandonForkedChain stops the node and moves the chain directory away, once a quorum contradicts it. That chain can
// decide no further block. Fewer do not suffice, because retired keys can supply forged blocks to an honest authority.
// The stored votes remain for lostVoteDetector: after a restore of the chain directory, they can belong to the quorum's chain.
func (d *forkDetector) abandonForkedChain() error {
	authorities := d.getAuthorities()
	if d.countPeers(authorities, func(reported *position) bool { return reported.HasConflict }) < authorities.QuorumSize() {
		d.noticedAt = time.Time{}
		return nil
	}
	if d.noticedAt.IsZero() {
		d.noticedAt = time.Now()
	}
	if time.Since(d.noticedAt) < abandonmentTimeout {
		return nil
	}
	d.noticedAt = time.Time{}
	abandoned := d.getChainDirectory() + ".abandoned"
	d.config.Logger.Warn("more than two thirds of the authorities continue another chain; moving this one away and fetching theirs", "directory", abandoned)
	if err := errors.Join(d.stopNode(), os.RemoveAll(abandoned)); err != nil {
		return fmt.Errorf("abandon chain: %w", err)
	}
	d.retainReplacements()
	d.isJoining.Store(true)
	return errors.Join(os.Rename(d.getChainDirectory(), abandoned), storage.OS{}.SyncDirectory(d.config.Directory))
}
