// Package consensus replicates the directory's ledger with an embedded CometBFT node.
//
// The ledger lives in memory. It is saved every SnapshotInterval blocks, and after a restart
// CometBFT replays the blocks since then. Blocks before the previous snapshot are pruned; an
// authority that needs them installs a snapshot on which f+1 authorities agree.
//
// The data directory holds:
//
//	last-vote.json   the latest consensus vote, which prevents double signing
//	recent-votes     the latest votes, which a stalled node repeats
//	migration-v1     only after an upgrade from version 1: the authorities, headers and admitted keys of that time
//	chain/           blocks, consensus state, write-ahead log and snapshots; all can be fetched again
//	chain.abandoned/ only after a quorum has started another chain: the former chain directory, which is not read
package consensus

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/rpc"
)

// DefaultSnapshotInterval is about 6 minutes under load and 20 minutes on an idle network.
const DefaultSnapshotInterval = 1024

var (
	// ErrNotRunning reports that the node is closed or is installing a snapshot.
	ErrNotRunning = errors.New("consensus node is not running")
	// ErrCorruptChain reports damaged files in the chain directory.
	ErrCorruptChain = errors.New("the chain data is corrupt")
)

// Config configures an Engine. All fields but BootstrapAddresses are required.
type Config struct {
	Genesis      *epoch.Genesis
	SigningKey   ed25519.PrivateKey
	ConsensusKey ed25519.PrivateKey
	Directory    string
	// ListenAddress is the local TCP address for connections from other authorities.
	ListenAddress netip.AddrPort
	// BootstrapAddresses are UDP addresses of authorities that the genesis does not list.
	BootstrapAddresses []netip.AddrPort
	// SnapshotInterval is in blocks. It must be the same on all authorities.
	SnapshotInterval int64
	// Client and Mux carry snapshots.
	Client *rpc.Client
	Mux    *rpc.Mux
	// Hostnames is the table through which Client calls. The engine keeps it current.
	Hostnames *hostname.Table
	Logger    *slog.Logger
}

// Engine is one replica of the ledger. It is safe for concurrent use.
type Engine struct {
	config            Config
	migration         ledger.Migration // zero unless the authority was upgraded from version 1
	snapshots         snapshotStore
	saver             snapshotSaver
	node              atomic.Pointer[runningNode] // nil while stopped
	offerLimiter      *rate.Limiter
	chunkLimiter      *rate.Limiter
	connectionLimiter *limit.Keyed[netip.Addr]
	votes             *voteLog
	cancel            context.CancelFunc
	goroutines        sync.WaitGroup

	startedAt  time.Time
	clock      steadyClock
	ledgerTime atomic.Int64 // readable without mutex
	// signingMutex serializes the validator, which CometBFT and voteForNil both use.
	signingMutex sync.Mutex
	// votedHeight is that of the latest vote since the start.
	votedHeight atomic.Int64
	isJoining   atomic.Bool
	// storedVoteHeight is that of last-vote.json at the start of the node.
	storedVoteHeight   atomic.Int64
	isBlockLossClaimed atomic.Bool
	// lostBlockHeight is the height at which repeatVotes last withheld a precommit, or 0. Only monitorProgress uses it.
	lostBlockHeight int64

	mutex     sync.RWMutex
	ledger    *ledger.Ledger
	committed chan struct{}
	// continuousSince is the ledger's time after the latest pause between blocks, or that of the loaded snapshot.
	continuousSince int64
	// genesisReplacements are those of the genesis file.
	genesisReplacements []epoch.Replacement
	// reportedReplacements is the longest verified chain from the genesis file, an authority or a header, and
	// reportedAuthorities its result. They are ahead of the ledger while it catches up.
	reportedReplacements []epoch.Replacement
	reportedAuthorities  epoch.AuthoritySet
	// appliedCount of reportedReplacements are known to be in force on some ledger.
	appliedCount int
}

// Start restores the ledger from config.Directory and joins the other authorities.
func Start(config Config) (*Engine, error) {
	now := time.Now()
	e := &Engine{
		startedAt:         now,
		clock:             steadyClock{origin: now.Round(0)},
		config:            config,
		offerLimiter:      rate.NewLimiter(maxOffersPerSecond, maxOffersPerSecond),
		chunkLimiter:      rate.NewLimiter(maxChunksPerSecond, maxChunksPerSecond),
		connectionLimiter: limit.NewKeyed[netip.Addr](connectionsPerSecond, connectionBurst, maxSocketCount),
		committed:         make(chan struct{}),

		genesisReplacements:  config.Genesis.Replacements,
		reportedReplacements: config.Genesis.Replacements,
		reportedAuthorities:  config.Genesis.ListAuthorities(nil),
		appliedCount:         len(config.Genesis.Replacements),
	}
	e.snapshots = newSnapshotStore(e.getChainDirectory())
	e.isJoining.Store(true)
	votes, err := openVoteLog(config.Directory)
	e.votes = votes
	if err := errors.Join(err, e.loadMigration()); err != nil {
		return nil, fmt.Errorf("open ledger: directory=%q: %w", config.Directory, err)
	}
	if err := e.startNode(); err != nil {
		return nil, fmt.Errorf("start consensus: directory=%q: %w", config.Directory, err)
	}
	rpc.GetLedgerOffer.Handle(config.Mux, e.handleGetOffer)
	rpc.GetLedgerChunk.Handle(config.Mux, e.handleGetChunk)
	ctx, cancel := context.WithCancel(context.Background())
	e.cancel = cancel
	e.goroutines.Go(func() { e.monitorProgress(ctx) })
	return e, nil
}

func (e *Engine) getChainDirectory() string { return filepath.Join(e.config.Directory, "chain") }

// Close stops the node. ViewLedger still works afterwards.
func (e *Engine) Close() error {
	e.cancel()
	e.goroutines.Wait()
	return e.stopNode()
}

// ViewLedger calls view with the ledger of the latest decided block. view must not call ViewLedger.
func (e *Engine) ViewLedger(view func(*ledger.Ledger)) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	view(e.ledger)
}

// IsJoining reports whether the engine has not yet voted on a new block that was then decided.
func (e *Engine) IsJoining() bool { return e.isJoining.Load() }

// Committed returns a channel that is closed by the next block.
func (e *Engine) Committed() <-chan struct{} {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.committed
}

// SubmitTransaction offers transaction for a later block. It can be lost.
func (e *Engine) SubmitTransaction(transaction []byte) error {
	running := e.node.Load()
	if running == nil {
		return ErrNotRunning
	}
	if err := running.Mempool().CheckTx(transaction, nil, mempool.TxInfo{}); err != nil && !errors.Is(err, mempool.ErrTxInCache) {
		return fmt.Errorf("submit transaction of %d bytes: %w", len(transaction), err)
	}
	return nil
}
