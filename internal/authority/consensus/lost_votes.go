package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	cometconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/record"
)

// lostVoteTimeout is how long an authority waits for the blocks before its stored vote, once it has seen a quorum without them.
const lostVoteTimeout = 10 * time.Second

// lostVoteDetector notices that the vote in last-vote.json belongs to blocks that a quorum has lost, as after a
// restore of their chain directories. That vote forbids all votes at lower heights, so the chain would never reach it.
type lostVoteDetector struct {
	*Engine
	height int64
	// noticedAt is the first time since the ledger last fetched an old block at which a quorum was below the stored vote, or zero.
	noticedAt time.Time
}

// discardLostVotes stops the node and removes the stored votes, if they are lost.
func (d *lostVoteDetector) discardLostVotes() error {
	var isLost bool
	d.ViewLedger(func(l *ledger.Ledger) {
		if l.Height() != d.height && d.Now().Sub(time.UnixMilli(l.Time())) > maxNewBlockAge {
			d.noticedAt = time.Time{}
		}
		isLost, d.height = d.isQuorumBelowStoredVote(l), l.Height()
	})
	if isLost && d.noticedAt.IsZero() {
		d.noticedAt = time.Now()
	}
	if !isLost || time.Since(d.noticedAt) < lostVoteTimeout {
		return nil
	}
	d.config.Logger.Warn("more than two thirds of the authorities lack the blocks before the last vote; discarding it",
		"height", d.height, "vote_height", d.storedVoteHeight.Load())
	return errors.Join(d.stopNode(), d.votes.removeVotes(), os.Remove(filepath.Join(d.config.Directory, lastVoteFileName)))
}

// isQuorumBelowStoredVote reports whether this authority and enough others to decide blocks are at lower heights than its stored vote.
// If that vote is for a block that the authority lacks, its own height counts too.
func (e *Engine) isQuorumBelowStoredVote(l *ledger.Ledger) bool {
	running, voteHeight := e.node.Load(), e.storedVoteHeight.Load()
	if voteHeight > 0 && voteHeight == e.lostBlockHeight {
		voteHeight++
	}
	if running == nil || l.Height()+1 >= voteHeight || !e.CanContinue(l) {
		return false
	}
	lowerCount := 0
	for _, authority := range l.Authorities() {
		if authority.Key == record.GetPublicKey(e.config.SigningKey) {
			lowerCount++
		} else if peer := running.Switch().Peers().Get(getNodeID(authority)); peer != nil {
			// The height is 0 while the peer synchronizes blocks.
			if state, _ := peer.Get(types.PeerStateKey).(*cometconsensus.PeerState); state != nil && state.GetHeight() > 0 && state.GetHeight() < voteHeight {
				lowerCount++
			}
		}
	}
	return lowerCount >= l.Authorities().QuorumSize()
}
