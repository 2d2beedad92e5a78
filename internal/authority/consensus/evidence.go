package consensus

import (
	"github.com/cometbft/cometbft/p2p"
	typesproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// The ledger uses no evidence of double votes, and a node that has installed a snapshot lacks the
// block headers that verify it. That node would reject a block with evidence, and disconnect a peer that sends some.

// newEvidenceParameters returns the limits of a chain whose blocks hold up to maxBytes of evidence.
func newEvidenceParameters(maxBytes int64) types.EvidenceParams {
	// CometBFT retains block headers until both ages are exceeded.
	return types.EvidenceParams{MaxAgeNumBlocks: 100, MaxAgeDuration: minBlockInterval, MaxBytes: maxBytes}
}

// buildEvidenceBan returns the update after which no valid block has evidence.
func buildEvidenceBan() *typesproto.ConsensusParams {
	return &typesproto.ConsensusParams{Evidence: new(typesproto.EvidenceParams(newEvidenceParameters(0)))}
}

// discardingReactor accepts the messages of channels and ignores them.
type discardingReactor struct {
	p2p.BaseReactor
	channels []*p2p.ChannelDescriptor
}

func newDiscardingReactor(replaced p2p.Reactor) *discardingReactor {
	r := &discardingReactor{channels: replaced.GetChannels()}
	r.BaseReactor = *p2p.NewBaseReactor("discarding", r)
	return r
}

// GetChannels implements p2p.Reactor.
func (r *discardingReactor) GetChannels() []*p2p.ChannelDescriptor { return r.channels }
