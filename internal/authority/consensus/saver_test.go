package consensus

import (
	"bytes"
	"log/slog"
	"os"
	"testing"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
)

func TestBlocksArePrunedOnlyAfterTheirSnapshotIsOnDisk(t *testing.T) {
	const interval = 2
	genesis := &epoch.Genesis{Authorities: make([]epoch.Authority, 1), Parameters: epoch.DefaultParameters()}
	e := &Engine{config: Config{Directory: t.TempDir(), SnapshotInterval: interval, Logger: slog.New(slog.DiscardHandler)}, ledger: ledger.New(genesis)}
	e.snapshots = newSnapshotStore(e.getChainDirectory())
	commitBlocks := func(count int) (retainHeight int64) {
		for range count {
			e.ledger.ExecuteBlock(0, nil)
			response, err := (&application{engine: e}).Commit(t.Context(), nil)
			requireSuccess(t, err)
			retainHeight = max(retainHeight, response.RetainHeight)
			e.saver.waitUntilIdle()
		}
		return retainHeight
	}
	requireSuccess(t, os.WriteFile(e.getChainDirectory(), nil, 0o600)) // No directory can be created below a file.
	if retainHeight := commitBlocks(2*interval + 1); retainHeight != 0 {
		t.Errorf("retainHeight=%d without a snapshot", retainHeight)
	}
	requireSuccess(t, os.Remove(e.getChainDirectory()))
	retainHeight := commitBlocks(1)
	expected := e.ledger.Encode()
	retainHeight = max(retainHeight, commitBlocks(1))
	if saved, err := e.snapshots.readLatest(); err != nil || !bytes.Equal(saved, expected) || retainHeight != 2*interval {
		t.Errorf("retainHeight=%d, snapshot has %d bytes, expected %d and %d; err=%v", retainHeight, len(saved), 2*interval, len(expected), err)
	}
}
