package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/authority/legacy"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/storage"
)

// migrationFileName holds the ledger.Migration of an upgraded authority, after its SHA-256 digest.
const migrationFileName = "migration-v1"

func getLegacyChainID(genesis *epoch.Genesis) string {
	network := genesis.NetworkID()
	return fmt.Sprintf("cohortnet-%x", network[:16])
}

// History returns the headers that the authority had before its upgrade from version 1, if any.
func (e *Engine) History() *ledger.History { return &e.migration.History }

// ListVersion1Admissions returns the keys that were admitted before the authority's upgrade from version 1, if any.
func (e *Engine) ListVersion1Admissions() []ledger.Version1Admission { return e.migration.Admissions }

// getSnapshotInterval returns the interval that applies to the block at height. If version 1 changed the
// authorities, only one with the migration file can verify the first blocks, so snapshots soon replace them.
func (e *Engine) getSnapshotInterval(height int64) int64 {
	const initialInterval = 4
	if len(e.migration.Replacements) > 0 && height <= retainedSnapshotCount*initialInterval {
		return initialInterval
	}
	return e.config.SnapshotInterval
}

// loadMigration converts a chain of version 1 if there is one, and sets e.migration.
func (e *Engine) loadMigration() error {
	path := filepath.Join(e.config.Directory, migrationFileName)
	if err := e.migrateChain(path); err != nil {
		return err
	}
	encoded, err := readChecksummedFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return codec.Decode(encoded, &e.migration)
}

// migrateChain saves the result of a version 1 chain to path, and moves that chain aside together with
// its last vote. The move of the chain comes last, so a crash before it repeats all steps.
func (e *Engine) migrateChain(path string) error {
	migration, err := e.replayLegacyChain()
	if err != nil {
		return e.explainLoadFailure(err)
	}
	if migration == nil {
		return nil
	}
	if err := writeChecksummedFile(path, codec.Encode(migration)); err != nil {
		return err
	}
	chainDirectory := e.getChainDirectory()
	err = os.Rename(filepath.Join(e.config.Directory, lastVoteFileName), filepath.Join(chainDirectory, lastVoteFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := (storage.OS{}).SyncDirectory(e.config.Directory); err != nil {
		return err
	}
	// An earlier migration has left that directory if the chain was restored from a backup.
	if err := os.RemoveAll(chainDirectory + ".v1"); err != nil {
		return err
	}
	if err := os.Rename(chainDirectory, chainDirectory+".v1"); err != nil {
		return err
	}
	e.config.Logger.Info("ledger migrated from version 1; the old chain can be deleted once a new header is published", "old_chain", chainDirectory+".v1")
	return storage.OS{}.SyncDirectory(e.config.Directory)
}

// replayLegacyChain returns nil unless the chain directory holds a chain of version 1.
func (e *Engine) replayLegacyChain() (_ *ledger.Migration, err error) {
	if _, err := os.Stat(e.getChainDirectory()); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	stores, err := openDatabases(e.getChainDirectory())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, stores.Close()) }()
	defer recoverDatabaseError(&err)
	state, err := stores.newStateStore().Load()
	if err != nil || state.ChainID != getLegacyChainID(e.config.Genesis) {
		return nil, err
	}
	replayed := legacy.New(e.config.Genesis)
	snapshot, err := e.snapshots.readLatest()
	if snapshot != nil {
		replayed, err = legacy.Decode(e.config.Genesis, snapshot)
	}
	if err != nil {
		return nil, err
	}
	for blocks := stores.newBlockStore(); replayed.Height() < blocks.Height(); {
		block, hash := blocks.LoadBlock(replayed.Height()+1), replayed.Hash()
		if block == nil || replayed.Height() > 0 && !bytes.Equal(block.AppHash, hash[:]) {
			return nil, fmt.Errorf("block height=%d of version 1 is missing or does not follow the ledger", replayed.Height()+1)
		}
		replayed.ExecuteBlock(block.Time.UnixMilli(), block.Txs.ToSliceOfBytes())
	}
	return replayed.Export(), nil
}
