package consensus

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	cometkey "github.com/cometbft/cometbft/crypto/ed25519"
	cometjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/hedge"
)

// minDialDelay is the least time between connection attempts. CometBFT's own dialer waits up to
// 3 s at first and backs off to hours.
const minDialDelay = 200 * time.Millisecond

// runningNode is a CometBFT node with the goroutines that maintain its connections and databases.
type runningNode struct {
	*node.Node
	databases *databases
	cancel    context.CancelFunc
	tasks     sync.WaitGroup
}

func getNodeID(authority epoch.Authority) p2p.ID {
	return p2p.PubKeyToID(cometkey.PubKey(authority.ConsensusKey[:]))
}

func (e *Engine) startNode() error {
	stores, err := openDatabases(e.getChainDirectory())
	if err != nil {
		return err
	}
	cometNode, err := e.newNode(stores)
	if err == nil {
		err = cometNode.Start()
	}
	if err != nil {
		return errors.Join(err, stores.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	running := &runningNode{Node: cometNode, databases: stores, cancel: cancel}
	for index := range e.config.Genesis.Authorities {
		running.tasks.Go(func() { e.maintainConnection(ctx, cometNode.Switch(), index) })
	}
	running.tasks.Go(func() { e.compactAfterPruning(ctx, running) })
	e.node.Store(running)
	return nil
}

// newNode loads the latest snapshot and replays the stored blocks on it.
func (e *Engine) newNode(stores *databases) (*node.Node, error) {
	genesis := e.config.Genesis
	if err := stores.prepareStart(getChainID(genesis)); err != nil {
		return nil, err
	}
	validator, err := e.loadValidator()
	if err != nil {
		return nil, err
	}
	restored, err := e.snapshots.loadLedger(genesis)
	if err != nil {
		return nil, err
	}
	e.mutex.Lock()
	e.ledger = restored
	e.mutex.Unlock()

	settings := newCometConfig(e.getChainDirectory(), e.config.ListenAddress)
	return node.NewNode(settings, validator, &p2p.NodeKey{PrivKey: validator.Key.PrivKey},
		proxy.NewLocalClientCreator(&application{engine: e}),
		func() (*types.GenesisDoc, error) { return newGenesisDocument(genesis) },
		stores.getDatabase, node.DefaultMetricsProvider(settings.Instrumentation), logAdapter{e.config.Logger, slog.LevelWarn})
}

func (e *Engine) stopNode() error {
	running := e.node.Swap(nil)
	if running == nil {
		return nil
	}
	running.cancel()
	running.tasks.Wait()
	return errors.Join(running.Stop(), running.ProxyApp().Stop(), running.databases.Close())
}

// loadValidator avoids privval.LoadFilePV, which needs the key in a second file and exits the process on errors.
func (e *Engine) loadValidator() (*privval.FilePV, error) {
	path := filepath.Join(e.config.Directory, "last-vote.json")
	validator := privval.NewFilePV(cometkey.PrivKey(e.config.ConsensusKey), "", path)
	data, err := os.ReadFile(path)
	if err == nil {
		err = cometjson.Unmarshal(data, &validator.LastSignState)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load last vote: path=%q: %w", path, err)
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

// maintainConnection keeps peers connected to whichever authority has index, until ctx ends.
func (e *Engine) maintainConnection(ctx context.Context, peers *p2p.Switch, index int) {
	var previousID p2p.ID
	// The jitter separates the attempts of two authorities, which otherwise reject each other as duplicates.
	for delay := rand.N(minDialDelay); hedge.Sleep(ctx, delay) == nil; delay = minDialDelay + rand.N(2*minDialDelay) {
		authority := e.getAuthorities()[index]
		id := getNodeID(authority)
		if predecessor := peers.Peers().Get(previousID); predecessor != nil && id != previousID {
			peers.StopPeerGracefully(predecessor)
		}
		previousID = id
		if id == peers.NodeInfo().ID() || peers.Peers().Has(id) {
			continue
		}
		if err := peers.DialPeerWithAddress(p2p.NewNetAddress(id, net.TCPAddrFromAddrPort(authority.ConsensusAddress))); err != nil {
			e.config.Logger.Debug("authority not connected", "address", authority.ConsensusAddress, "error", err)
		}
	}
}
