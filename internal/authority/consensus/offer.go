package consensus

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	cometstate "github.com/cometbft/cometbft/state"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	chunkLength        = 1 << 20
	maxChunksPerSecond = 16
	maxOffersPerSecond = 200
)

func (e *Engine) handleGetOffer(context.Context, netip.AddrPort, *rpc.Empty) (*message.LedgerOfferResponse, error) {
	running := e.node.Load()
	if running == nil || !e.offerLimiter.Allow() {
		return nil, rpc.ErrOverloaded
	}
	response := &message.LedgerOfferResponse{}
	e.ViewLedger(func(l *ledger.Ledger) { response.Replacements = e.ListAppliedReplacements(l) })
	if offer := e.buildOffer(running); offer != nil {
		digest := offer.ComputeDigest(e.config.Genesis.NetworkID())
		response.Offer, response.Signature = offer, ed25519.Sign(e.config.SigningKey, digest[:])
	}
	return response, nil
}

// buildOffer returns the latest snapshot from which another node can continue, or nil. The chain may
// be waiting for that node, so the offer must not depend on a further block or snapshot.
func (e *Engine) buildOffer(running *runningNode) *message.LedgerOffer {
	heights, _ := e.snapshots.listHeights() // an unreadable directory holds nothing to offer
	for _, height := range slices.Backward(heights) {
		if offer, err := e.snapshots.describeSnapshot(height); err == nil && running.completeOffer(offer) == nil {
			return offer
		}
		if installed := running.databases.loadInstalledOffer(); installed != nil && installed.Height == height {
			return installed
		}
	}
	return nil
}

// completeOffer adds what CometBFT needs to continue from offer.Height.
func (n *runningNode) completeOffer(offer *message.LedgerOffer) error {
	state, err := n.reconstructState(offer.Height)
	if err != nil {
		return err
	}
	commit := n.BlockStore().LoadBlockCommit(offer.Height)
	if commit == nil {
		return fmt.Errorf("no commit is stored for height=%d", offer.Height)
	}
	offer.ConsensusState = state.Bytes()
	offer.Commit, err = commit.ToProto().Marshal()
	return err
}

// reconstructState returns CometBFT's state after the block at height. Its store keeps only the
// latest state, but the header of the next block repeats the fields that change.
func (n *runningNode) reconstructState(height int64) (*cometstate.State, error) {
	states, next := n.databases.newStateStore(), n.BlockStore().LoadBlockMeta(height+1)
	if next == nil {
		return nil, fmt.Errorf("no block is stored after height=%d", height)
	}
	var state cometstate.State
	var errs [5]error
	state, errs[0] = states.Load()
	state.LastValidators, errs[1] = states.LoadValidators(height)
	state.Validators, errs[2] = states.LoadValidators(height + 1)
	state.NextValidators, errs[3] = states.LoadValidators(height + 2)
	state.ConsensusParams, errs[4] = states.LoadConsensusParams(height + 1)
	last := n.BlockStore().LoadBlockMeta(height)
	if last == nil {
		return nil, fmt.Errorf("no block is stored at height=%d", height)
	}
	state.LastBlockHeight, state.LastBlockID, state.LastBlockTime = height, last.BlockID, last.Header.Time
	state.AppHash, state.LastResultsHash = next.Header.AppHash, next.Header.LastResultsHash
	// The receiver has no earlier validator set or parameters to refer to.
	state.LastHeightValidatorsChanged, state.LastHeightConsensusParamsChanged = height+2, height+1
	return &state, errors.Join(errs[:]...)
}

func (e *Engine) handleGetChunk(ctx context.Context, _ netip.AddrPort, request *message.LedgerChunkRequest) (*[]byte, error) {
	if e.getAuthorities().FindIndex(request.Key) < 0 ||
		!request.Key.VerifySignature(request.ComputeDigest(e.config.Genesis.NetworkID()), request.Signature) {
		return nil, fmt.Errorf("%w: request with key=%s is not signed by an authority", rpc.ErrRejected, request.Key)
	}
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	if e.chunkLimiter.Wait(ctx) != nil {
		return nil, rpc.ErrOverloaded
	}
	chunk, err := e.snapshots.readChunk(request.Height, request.Offset)
	if err != nil {
		return nil, fmt.Errorf("%w: no snapshot has height=%d and offset=%d", rpc.ErrUnavailable, request.Height, request.Offset)
	}
	return &chunk, nil
}
