package consensus

import (
	"errors"
	"fmt"
	"sync"

	dbm "github.com/cometbft/cometbft-db"
	cometconfig "github.com/cometbft/cometbft/config"
	cometstate "github.com/cometbft/cometbft/state"
	cometstore "github.com/cometbft/cometbft/store"
	"github.com/syndtr/goleveldb/leveldb/opt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/storage"
)

// The names by which CometBFT asks for its databases.
const (
	blockDatabaseName    = "blockstore"
	stateDatabaseName    = "state"
	evidenceDatabaseName = "evidence"
)

var errForeignChain = errors.New("the stored chain belongs to another genesis")

// databases holds CometBFT's databases of one chain directory.
type databases struct{ byName map[string]*database }

// database reads as empty after Close. CometBFT's gossip goroutines outlive Node.Stop by up to
// 2 s, and panic on a read error.
type database struct {
	dbm.DB
	mutex    sync.RWMutex
	isClosed bool
}

func (d *database) Get(key []byte) ([]byte, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.isClosed {
		return nil, nil
	}
	return d.DB.Get(key)
}

func (d *database) Close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return nil
	}
	d.isClosed = true
	return d.DB.Close()
}

// newDatabaseOptions suits a database of a few megabytes that is rarely read. The defaults, 4 MiB per
// memory table and 8 MiB of cache, take hours to fill. See journal/memory.md.
func newDatabaseOptions() *opt.Options {
	return &opt.Options{WriteBuffer: 256 * opt.KiB, DisableBlockCache: true, DisableBufferPool: true, DisableLargeBatchTransaction: true}
}

func openDatabases(chainDirectory string) (*databases, error) {
	if err := (storage.OS{}).MkdirAll(chainDirectory); err != nil {
		return nil, err
	}
	d := &databases{byName: make(map[string]*database)}
	for _, name := range []string{blockDatabaseName, stateDatabaseName, evidenceDatabaseName} {
		opened, err := dbm.NewGoLevelDBWithOpts(name, chainDirectory, newDatabaseOptions())
		if err != nil {
			return nil, errors.Join(fmt.Errorf("open database: name=%s: %w", name, err), d.Close())
		}
		d.byName[name] = &database{DB: opened}
	}
	return d, nil
}

// Close is idempotent.
func (d *databases) Close() (err error) {
	for _, opened := range d.byName {
		err = errors.Join(err, opened.Close())
	}
	return err
}

// compactTables frees the disk space of deleted values, which LevelDB otherwise keeps until a level is full.
func (d *databases) compactTables() (err error) {
	for _, opened := range d.byName {
		err = errors.Join(err, opened.Compact(nil, nil))
	}
	return err
}

// getDatabase is a cometconfig.DBProvider.
func (d *databases) getDatabase(request *cometconfig.DBContext) (dbm.DB, error) {
	if opened := d.byName[request.ID]; opened != nil {
		return opened, nil
	}
	return nil, fmt.Errorf("unknown database name=%s", request.ID)
}

func (d *databases) newStateStore() cometstate.Store {
	return cometstate.NewStore(d.byName[stateDatabaseName], cometstate.StoreOptions{DiscardABCIResponses: true})
}

func (d *databases) newBlockStore() *cometstore.BlockStore {
	return cometstore.NewBlockStore(d.byName[blockDatabaseName])
}

// prepareStart checks that the databases belong to chainID. If they hold a snapshot's state and no
// block yet, it says so to CometBFT, which forgets that at every start.
func (d *databases) prepareStart(chainID string) error {
	states := d.newStateStore()
	state, err := states.Load()
	switch {
	case err != nil || state.IsEmpty():
		return err
	case state.ChainID != chainID:
		return fmt.Errorf("%w: chain=%s, expected %s", errForeignChain, state.ChainID, chainID)
	case d.newBlockStore().Height() == 0:
		return states.SetOfflineStateSyncHeight(state.LastBlockHeight)
	default:
		return nil
	}
}

// installedOfferKey holds the offer from which the chain directory was created. The node lacks the
// block at its height, and so cannot rebuild it.
const installedOfferKey = "installed-offer"

func (d *databases) saveInstalledOffer(offer *message.LedgerOffer) error {
	return d.byName[blockDatabaseName].SetSync([]byte(installedOfferKey), codec.Encode(offer))
}

// loadInstalledOffer returns nil if there is none.
func (d *databases) loadInstalledOffer() *message.LedgerOffer {
	var offer message.LedgerOffer
	if encoded, err := d.byName[blockDatabaseName].Get([]byte(installedOfferKey)); err != nil || codec.Decode(encoded, &offer) != nil {
		return nil
	}
	return &offer
}
