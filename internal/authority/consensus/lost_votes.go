package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	cometconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/storage"
)

// lostVoteTimeout is how long an authority waits for the blocks before its stored vote, once it has seen a quorum without them.
const lostVoteTimeout = 10 * time.Second

// blockLoss is what the authorities' heights show of the blocks before the stored vote.
type blockLoss int

const (
	lossNone blockLoss = iota
	// lossClaimed means that a quorum reports lower heights. One liar can cause that while an honest authority holds the blocks.
	lossClaimed
	// lossCertain means that every authority is below the last of those blocks. A quorum has precommitted that block, so
	// whoever lies, honest authorities have lost it, and none has it or is locked on it. No authority is ahead of this one
	// either, so none holds an earlier block that this one could decide again.
	lossCertain
)

// lostVoteDetector notices that the vote in last-vote.json belongs to lost blocks, as after a restore of all
// chain directories. That vote forbids all votes at lower heights, so the chain would never reach it.
type lostVoteDetector struct {
	*Engine
	height int64
	// noticedAt is the first time since the ledger last fetched an old block at which a quorum was below the stored vote, or zero.
	noticedAt time.Time
}

// discardLostVotes stops the node and removes the stored votes, if their blocks are certainly lost.
func (d *lostVoteDetector) discardLostVotes() error {
	loss, current := lossNone, d.getAuthorities()
	d.ViewLedger(func(l *ledger.Ledger) {
		if l.Height() != d.height && d.Now().Sub(time.UnixMilli(l.Time())) > maxNewBlockAge {
			d.noticedAt = time.Time{}
		}
		loss, d.height = d.judgeBlockLoss(l, current), l.Height()
	})
	if loss != lossNone && d.noticedAt.IsZero() {
		d.noticedAt = time.Now()
	}
	if time.Since(d.noticedAt) < lostVoteTimeout {
		loss = lossNone
	}
	d.isBlockLossClaimed.Store(loss == lossClaimed)
	if loss != lossCertain {
		return nil
	}
	d.config.Logger.Warn("all authorities lack the blocks before the last vote; discarding it", "height", d.height, "vote_height", d.storedVoteHeight.Load())
	stopErr := d.stopNode()
	d.votes.clearVotes()
	return errors.Join(stopErr, DiscardVotes(d.config.Directory))
}

// judgeBlockLoss compares the stored vote with the heights of l's authorities and of the current ones.
func (e *Engine) judgeBlockLoss(l *ledger.Ledger, current epoch.AuthoritySet) blockLoss {
	voteHeight := e.storedVoteHeight.Load()
	blockedHeight := voteHeight // the height below which the stored votes keep the authority from deciding blocks
	if voteHeight > 0 && voteHeight == e.lostBlockHeight {
		blockedHeight++
	}
	switch {
	case l.Height()+1 >= blockedHeight || !e.CanContinue(l) || e.countAuthoritiesBelow(l, l.Authorities(), blockedHeight) < l.Authorities().QuorumSize():
		return lossNone
	case len(current) == 1 && len(l.Authorities()) == 1 && current[0] == l.Authorities()[0], // a sole authority has nobody to contradict
		e.countAuthoritiesBelow(l, current, min(voteHeight-1, l.Height()+2)) == len(current):
		return lossCertain
	default:
		return lossClaimed
	}
}

// countAuthoritiesBelow returns how many of authorities are connected and are deciding a block below height. This one has ledger l.
func (e *Engine) countAuthoritiesBelow(l *ledger.Ledger, authorities epoch.AuthoritySet, height int64) (count int) {
	running := e.node.Load()
	if running == nil {
		return 0
	}
	for _, authority := range authorities {
		var reportedHeight int64 // It is 0 while a peer synchronizes blocks.
		if authority.Key == record.GetPublicKey(e.config.SigningKey) {
			reportedHeight = l.Height() + 1
		} else if peer := running.Switch().Peers().Get(getNodeID(authority)); peer != nil {
			if state, _ := peer.Get(types.PeerStateKey).(*cometconsensus.PeerState); state != nil {
				reportedHeight = state.GetHeight()
			}
		}
		if reportedHeight > 0 && reportedHeight < height {
			count++
		}
	}
	return count
}

// IsBlockLossClaimed reports whether the stored votes keep the authority from voting with a quorum that claims to lack
// their blocks. Only its operator can establish that, and call DiscardVotes.
func (e *Engine) IsBlockLossClaimed() bool { return e.isBlockLossClaimed.Load() }

// DiscardVotes removes the guard against double signing from directory, in which no node may run.
func DiscardVotes(directory string) error {
	return errors.Join(os.RemoveAll(filepath.Join(directory, recentVotesFileName)), os.RemoveAll(filepath.Join(directory, lastVoteFileName)),
		storage.OS{}.SyncDirectory(directory))
}
