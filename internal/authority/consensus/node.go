package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cometbft/cometbft/blocksync"
	cometkey "github.com/cometbft/cometbft/crypto/ed25519"
	cometjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"example.com/cohortnet/internal/authority/ledger"
)

const lastVoteFileName = "last-vote.json"

// The names under which CometBFT registers its reactors.
const (
	blockSyncReactorName = "BLOCKSYNC"
	consensusReactorName = "CONSENSUS"
	evidenceReactorName  = "EVIDENCE"
)

// runningNode is a CometBFT node with the goroutines that maintain its connections and databases.
type runningNode struct {
	*node.Node
	databases *databases
	blockSync *boundedBlockSync
	cancel    context.CancelFunc
	tasks     sync.WaitGroup
}

func (e *Engine) startNode() error {
	stores, err := openDatabases(e.getChainDirectory())
	if err != nil {
		return e.explainLoadFailure(err)
	}
	cometNode, err := e.newNode(stores)
	blockSync := &boundedBlockSync{}
	if err == nil {
		blockSync.Reactor, _ = cometNode.Switch().Reactor(blockSyncReactorName).(*blocksync.Reactor)
		node.CustomReactors(map[string]p2p.Reactor{
			blockSyncReactorName: blockSync,
			consensusReactorName: &comparingReactor{cometNode.ConsensusReactor(), e, cometNode.BlockStore()},
			evidenceReactorName:  newDiscardingReactor(cometNode.Switch().Reactor(evidenceReactorName)),
		})(cometNode)
		err = cometNode.Start()
	}
	if err != nil {
		e.saver.reset() // The replay can have started a snapshot.
		return errors.Join(err, stores.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	running := &runningNode{Node: cometNode, databases: stores, blockSync: blockSync, cancel: cancel}
	running.tasks.Go(func() { e.maintainConnections(ctx, cometNode.Switch()) })
	running.tasks.Go(func() { e.compactAfterPruning(ctx, running) })
	running.tasks.Go(func() { e.limitBlockSync(ctx, running) })
	e.node.Store(running)
	return nil
}

// explainLoadFailure adds the remedy to cause, unless the operating system refused an operation.
func (e *Engine) explainLoadFailure(cause error) error {
	if isRefusedBySystem(cause) || errors.Is(cause, errForeignChain) {
		return cause
	}
	return fmt.Errorf("%w: %w; if the other authorities are running, remove the directory %q and start again to fetch the ledger from them",
		ErrCorruptChain, cause, e.getChainDirectory())
}

// isRefusedBySystem also reads the text of err, because CometBFT formats failed writes into its errors and panics.
func isRefusedBySystem(err error) bool {
	if _, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return slices.ContainsFunc([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EROFS, syscall.EIO, syscall.EMFILE},
		func(refusal syscall.Errno) bool { return strings.Contains(err.Error(), refusal.Error()) })
}

func (e *Engine) newNode(stores *databases) (*node.Node, error) {
	validator, err := e.loadValidator()
	if err != nil {
		return nil, err
	}
	e.storedVoteHeight.Store(validator.LastSignState.Height)
	cometNode, err := e.loadChain(stores, validator)
	if err != nil {
		return nil, e.explainLoadFailure(err)
	}
	return cometNode, nil
}

// recoverDatabaseError turns the panic by which CometBFT reports inconsistent databases into *err. It must be deferred.
func recoverDatabaseError(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("replay blocks: %v", cause)
	}
}

// loadChain loads the latest snapshot and replays the stored blocks on it.
func (e *Engine) loadChain(stores *databases, validator *privval.FilePV) (_ *node.Node, err error) {
	defer recoverDatabaseError(&err)
	genesis := e.config.Genesis
	if err := stores.prepareStart(getChainID(genesis)); err != nil {
		return nil, err
	}
	restored := ledger.NewMigrated(genesis, &e.migration)
	initialAuthorities := restored.Authorities()
	snapshot, err := e.snapshots.readLatest()
	if snapshot != nil {
		restored, err = ledger.Decode(genesis, snapshot)
	}
	if err != nil {
		return nil, err
	}
	e.mutex.Lock()
	e.ledger, e.continuousSince = restored, restored.Time()
	e.mutex.Unlock()

	settings := newCometConfig(e.getChainDirectory(), e.config.ListenAddress)
	return node.NewNode(settings, guardedValidator{clocklessValidator{validator}, e}, &p2p.NodeKey{PrivKey: validator.Key.PrivKey},
		proxy.NewLocalClientCreator(&application{engine: e}),
		func() (*types.GenesisDoc, error) { return newGenesisDocument(genesis, initialAuthorities) },
		stores.getDatabase, node.DefaultMetricsProvider(settings.Instrumentation), logAdapter{e.config.Logger, slog.LevelWarn})
}

func (e *Engine) stopNode() error {
	running := e.node.Swap(nil)
	if running == nil {
		return nil
	}
	running.cancel()
	running.tasks.Wait()
	defer e.saver.reset()
	return errors.Join(running.Stop(), running.ProxyApp().Stop(), running.databases.Close())
}

// loadValidator avoids privval.LoadFilePV, which needs the key in a second file and exits the process on errors.
func (e *Engine) loadValidator() (*privval.FilePV, error) {
	path := filepath.Join(e.config.Directory, lastVoteFileName)
	validator := privval.NewFilePV(cometkey.PrivKey(e.config.ConsensusKey), "", path)
	data, err := os.ReadFile(path)
	if err == nil {
		err = cometjson.Unmarshal(data, &validator.LastSignState)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load last vote: path=%q: %w", path, err)
	}
	// The signed bytes end with the chain ID. The chain of version 1 can have been removed before its migration.
	if bytes.HasSuffix(validator.LastSignState.SignBytes, []byte(getLegacyChainID(e.config.Genesis))) {
		return privval.NewFilePV(validator.Key.PrivKey, "", path), nil
	}
	return validator, nil
}

// compactAfterPruning compacts the databases whenever CometBFT has pruned blocks, until ctx ends.
func (e *Engine) compactAfterPruning(ctx context.Context, running *runningNode) {
	for compactedBase := int64(1); ; {
		select {
		case <-ctx.Done():
			return
		case <-e.Committed():
		}
		if base := running.BlockStore().Base(); base > compactedBase {
			compactedBase = base
			if err := running.databases.compactTables(); err != nil {
				e.config.Logger.Warn("databases not compacted", "error", err)
			}
		}
	}
}
