package consensus

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	stateproto "github.com/cometbft/cometbft/proto/tendermint/state"
	typesproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cometstate "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/storage"
)

const (
	// stallTimeout is the time without a block after which the engine asks for a snapshot.
	stallTimeout = 3 * time.Second
	// restartTimeout is the time without a block after which the engine restarts the node. CometBFT
	// stops its consensus goroutine for good after a failed write.
	restartTimeout = 2 * time.Minute
	offerTimeout   = 2 * time.Second
	chunkTimeout   = 30 * time.Second
)

// monitorProgress recovers the node whenever no block arrives, until ctx ends.
func (e *Engine) monitorProgress(ctx context.Context) {
	detector, forks := lostVoteDetector{Engine: e}, forkDetector{Engine: e}
	for progressAt := time.Now(); ; {
		var err error
		select {
		case <-ctx.Done():
			return
		case <-e.Committed():
			progressAt = time.Now()
		case <-time.After(stallTimeout):
			err = errors.Join(e.repeatVotes(), e.installNewerSnapshot(ctx))
		}
		err = errors.Join(err, forks.abandonForkedChain(), detector.discardLostVotes())
		if time.Since(progressAt) > restartTimeout {
			e.config.Logger.Warn("no block was decided; restarting the consensus node", "timeout", restartTimeout)
			err, progressAt = errors.Join(err, e.stopNode()), time.Now()
		}
		if e.node.Load() == nil {
			err = errors.Join(err, e.startNode())
		}
		if err != nil && ctx.Err() == nil {
			e.config.Logger.Warn("consensus recovery failed", "error", err)
		}
	}
}

// installNewerSnapshot replaces the chain directory if f+1 authorities offer the same later ledger.
// In that case it leaves the node stopped.
func (e *Engine) installNewerSnapshot(ctx context.Context) error {
	offer, sources := e.findAgreedOffer(ctx)
	if offer == nil || !e.isBehind(offer) {
		return nil
	}
	encoded, err := e.downloadSnapshot(ctx, sources[rand.N(len(sources))], offer)
	if err != nil || !e.isBehind(offer) {
		return err
	}
	chainDirectory := e.getChainDirectory()
	staged, obsolete := chainDirectory+".new", chainDirectory+".old"
	for _, step := range []func() error{
		func() error { return errors.Join(os.RemoveAll(staged), os.RemoveAll(obsolete)) },
		func() error { return createChainDirectory(staged, offer, encoded) },
		e.stopNode,
		func() error { return os.Rename(chainDirectory, obsolete) },
		func() error { return os.Rename(staged, chainDirectory) },
		func() error { return storage.OS{}.SyncDirectory(e.config.Directory) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("install snapshot: height=%d: %w", offer.Height, err)
		}
	}
	e.config.Logger.Info("ledger snapshot installed", "height", offer.Height, "bytes", offer.Length)
	return os.RemoveAll(obsolete)
}

func (e *Engine) isBehind(offer *message.LedgerOffer) (isBehind bool) {
	e.ViewLedger(func(l *ledger.Ledger) { isBehind = l.Height() < offer.Height })
	return isBehind
}

// findAgreedOffer returns an offer that f+1 authorities signed and their addresses, or nil.
func (e *Engine) findAgreedOffer(ctx context.Context) (agreed *message.LedgerOffer, sources []netip.AddrPort) {
	authorities := e.listLedgerSources()
	responses := e.requestOffers(ctx, authorities)
	if !slices.Equal(authorities, e.listLedgerSources()) {
		return nil, nil // some of the authorities that were asked have been replaced
	}
	signers := make(map[merkle.Hash][]netip.AddrPort)
	for index, authority := range authorities {
		response := responses[index]
		if response == nil || response.Offer == nil {
			continue
		}
		digest := response.Offer.ComputeDigest(e.config.Genesis.NetworkID())
		if authority.Key.VerifySignature(digest[:], response.Signature) {
			signers[digest] = append(signers[digest], authority.Address)
		}
		if len(signers[digest]) >= authorities.WeakQuorumSize() && (agreed == nil || response.Offer.Height >= agreed.Height) {
			agreed, sources = response.Offer, signers[digest]
		}
	}
	return agreed, sources
}

// requestOffers returns the responses by authority index, with nil for a failed call.
func (e *Engine) requestOffers(ctx context.Context, authorities epoch.AuthoritySet) []*message.LedgerOfferResponse {
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	responses := make([]*message.LedgerOfferResponse, len(authorities))
	var calls sync.WaitGroup
	for index, authority := range authorities {
		calls.Go(func() { responses[index] = e.requestOffer(ctx, authority.Address) })
	}
	for _, address := range e.config.BootstrapAddresses {
		calls.Go(func() { e.requestOffer(ctx, address) })
	}
	calls.Wait()
	return responses
}

// requestOffer also adopts the response's chain of replacements if it is valid and the longest so far.
func (e *Engine) requestOffer(ctx context.Context, address netip.AddrPort) *message.LedgerOfferResponse {
	response, err := rpc.GetLedgerOffer.Call(ctx, e.config.Client, address, &rpc.Empty{})
	if err != nil {
		return nil
	}
	// A liar can complete the last replacement from public votes, although no ledger has applied it.
	if e.adoptReplacements(response.Replacements, len(response.Replacements)-1) != nil {
		return nil
	}
	return response
}

func (e *Engine) downloadSnapshot(ctx context.Context, source netip.AddrPort, offer *message.LedgerOffer) ([]byte, error) {
	encoded := make([]byte, offer.Length)
	request := &message.LedgerChunkRequest{Height: offer.Height, Key: record.GetPublicKey(e.config.SigningKey)}
	for ; request.Offset < offer.Length; request.Offset += chunkLength {
		request.Signature = ed25519.Sign(e.config.SigningKey, request.ComputeDigest(e.config.Genesis.NetworkID()))
		callContext, cancel := context.WithTimeout(ctx, chunkTimeout)
		chunk, err := rpc.GetLedgerChunk.CallStream(callContext, e.config.Client, source, request)
		cancel()
		if err != nil {
			return nil, err
		}
		copy(encoded[request.Offset:], *chunk)
	}
	if sha256.Sum256(encoded) != offer.Digest {
		return nil, fmt.Errorf("%w: snapshot from address=%s does not match the offer for height=%d", codec.ErrMalformed, source, offer.Height)
	}
	return encoded, nil
}

// createChainDirectory writes the files from which a node starts at offer.Height.
func createChainDirectory(directory string, offer *message.LedgerOffer, encodedLedger []byte) error {
	var stateMessage stateproto.State
	var commitMessage typesproto.Commit
	if err := errors.Join(stateMessage.Unmarshal(offer.ConsensusState), commitMessage.Unmarshal(offer.Commit)); err != nil {
		return err
	}
	state, err := cometstate.FromProto(&stateMessage)
	if err != nil {
		return err
	}
	commit, err := types.CommitFromProto(&commitMessage)
	if err != nil {
		return err
	}
	stores, err := openDatabases(directory)
	if err != nil {
		return err
	}
	blocks := stores.newBlockStore()
	return errors.Join(
		newSnapshotStore(directory).saveSnapshot(offer.Height, encodedLedger),
		stores.newStateStore().Bootstrap(*state),
		blocks.SaveSeenCommit(offer.Height, commit),
		stores.saveInstalledOffer(offer), // also syncs the commit
		stores.Close())
}
