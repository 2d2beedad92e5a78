package consensus

import (
	"context"
	"sync"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"

	"example.com/cohortnet/internal/network/request"
)

const (
	// syncTimeout is the time without a block after which the heights that peers report no longer count.
	syncTimeout       = 5 * time.Second
	syncCheckInterval = 500 * time.Millisecond
)

// boundedBlockSync limits how long a reported height keeps the node out of consensus. CometBFT waits until
// it has the greatest height that any one peer claims. Consensus also supplies missing blocks, only more slowly.
type boundedBlockSync struct {
	*blocksync.Reactor

	mutex sync.Mutex
	// reportedAt is the time of the first report, or zero.
	reportedAt time.Time
	// finalStatus replaces every report once it is set.
	finalStatus *blocksyncproto.StatusResponse
}

// Receive implements p2p.Reactor.
func (b *boundedBlockSync) Receive(envelope p2p.Envelope) {
	if _, isStatus := envelope.Message.(*blocksyncproto.StatusResponse); isStatus {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.reportedAt.IsZero() {
			b.reportedAt = time.Now()
		}
		if b.finalStatus != nil {
			envelope.Message = b.finalStatus
		}
	}
	b.Reactor.Receive(envelope)
}

func (b *boundedBlockSync) hasWaitedSince(since time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !b.reportedAt.IsZero() && min(time.Since(b.reportedAt), time.Since(since)) > syncTimeout
}

// discardReports makes every peer appear to have no block after height.
func (b *boundedBlockSync) discardReports(height int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.finalStatus = &blocksyncproto.StatusResponse{Height: height}
	for _, peer := range b.Switch.Peers().List() {
		b.RemovePeer(peer, nil) // the reactor bans a peer whose height falls
		b.Reactor.Receive(p2p.Envelope{Src: peer, ChannelID: blocksync.BlocksyncChannel, Message: b.finalStatus})
	}
}

// limitBlockSync ends the block synchronization of running once it brings no more old blocks, or returns when ctx ends.
func (e *Engine) limitBlockSync(ctx context.Context, running *runningNode) {
	height, progressAt := running.BlockStore().Height(), time.Now()
	for request.Sleep(ctx, syncCheckInterval) == nil && running.ConsensusReactor().WaitSync() {
		// Following the latest blocks is no progress, because the others may need this node's votes at any time.
		isOld := e.Now().Sub(time.UnixMilli(e.ledgerTime.Load())) > syncTimeout
		if stored := running.BlockStore().Height(); stored > height && isOld {
			height, progressAt = stored, time.Now()
		}
		if running.blockSync.hasWaitedSince(progressAt) {
			running.blockSync.discardReports(running.BlockStore().Height())
			return
		}
	}
}
