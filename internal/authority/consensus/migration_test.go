package consensus

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	typesproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// openLegacyEngine returns an engine on a copy of testdata/version1, which the release with ledger
// version 1 wrote. Its four authorities split a topic, lost a peer and replaced authority 1.
func openLegacyEngine(t *testing.T) *Engine {
	directory := t.TempDir()
	requireSuccess(t, os.CopyFS(directory, os.DirFS("testdata/version1")))
	encoded, err := os.ReadFile(filepath.Join(directory, "genesis.json"))
	requireSuccess(t, err)
	genesis, err := epoch.ParseGenesis(encoded)
	requireSuccess(t, err)
	e := &Engine{config: Config{Genesis: genesis, Directory: directory, Logger: slog.New(slog.DiscardHandler)}}
	e.snapshots = newSnapshotStore(e.getChainDirectory())
	return e
}

func TestVersion1ChainYieldsItsSignedHeaders(t *testing.T) {
	e := openLegacyEngine(t)
	requireSuccess(t, e.loadMigration())
	history := e.History()
	if len(history.Headers) != ledger.MaxImportedHeaderCount || len(e.migration.Replacements) != 1 || len(e.ListVersion1Admissions()) == 0 {
		t.Fatalf("headerCount=%d, replacementCount=%d, admissionCount=%d", len(history.Headers), len(e.migration.Replacements), len(e.ListVersion1Admissions()))
	}
	for _, signed := range history.Headers {
		header, err := e.config.Genesis.VerifyHeader(&signed)
		requireSuccess(t, err)
		for _, info := range header.Cohorts {
			if !slices.ContainsFunc(history.Descriptors, func(encoded []byte) bool { return epoch.HashDescriptor(encoded) == info.Descriptor }) {
				t.Errorf("generation=%d lacks a descriptor", header.Generation)
			}
		}
	}
	if _, err := os.Stat(filepath.Join(e.config.Directory, lastVoteFileName)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the old chain's last vote would block the new chain: error=%v", err)
	}

	restarted := &Engine{config: e.config, snapshots: e.snapshots}
	withoutSnapshot := openLegacyEngine(t)
	requireSuccess(t, os.RemoveAll(withoutSnapshot.snapshots.directory))
	for name, other := range map[string]*Engine{"after a restart": restarted, "from the first block": withoutSnapshot} {
		requireSuccess(t, other.loadMigration())
		if !bytes.Equal(codec.Encode(&other.migration), codec.Encode(&e.migration)) {
			t.Errorf("the migration %s differs", name)
		}
	}
}

func TestRestoredVersion1ChainIsMigratedAgain(t *testing.T) {
	e := openLegacyEngine(t)
	requireSuccess(t, e.loadMigration())
	requireSuccess(t, os.CopyFS(e.getChainDirectory(), os.DirFS("testdata/version1/chain")))
	restarted := &Engine{config: e.config, snapshots: e.snapshots}
	requireSuccess(t, restarted.loadMigration())
	if !bytes.Equal(codec.Encode(&restarted.migration), codec.Encode(&e.migration)) {
		t.Error("the second migration differs")
	}
}

func TestVersion1ReplayThatDivergesLeavesTheChainInPlace(t *testing.T) {
	e := openLegacyEngine(t)
	requireSuccess(t, os.RemoveAll(e.snapshots.directory))
	e.config.Genesis.Parameters.SplitThreshold *= 100 // keeps the network ID
	if err := e.loadMigration(); !errors.Is(err, ErrCorruptChain) {
		t.Errorf("error=%v, expected ErrCorruptChain", err)
	}
	e.config.Genesis.Parameters.SplitThreshold /= 100
	requireSuccess(t, e.loadMigration())
	if len(e.History().Headers) == 0 {
		t.Error("the second attempt found no header")
	}
}

func TestLastVoteOnTheChainOfVersion1IsIgnored(t *testing.T) {
	e := &Engine{config: Config{Genesis: &epoch.Genesis{}, Directory: t.TempDir(), ConsensusKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}}
	signVote := func(chainID string, height int64) error {
		validator, err := e.loadValidator()
		requireSuccess(t, err)
		return validator.SignVote(chainID, &typesproto.Vote{Type: typesproto.PrevoteType, Height: height})
	}
	requireSuccess(t, signVote(getLegacyChainID(e.config.Genesis), 1000))
	requireSuccess(t, signVote(getChainID(e.config.Genesis), 2))
	if signVote(getChainID(e.config.Genesis), 1) == nil {
		t.Error("the validator signed below its last vote on the current chain")
	}
}

func TestFirstBlocksAfterAMigratedReplacementArePruned(t *testing.T) {
	genesis := &epoch.Genesis{Authorities: make([]epoch.Authority, 1), Parameters: epoch.DefaultParameters()}
	e := &Engine{config: Config{Directory: t.TempDir(), SnapshotInterval: DefaultSnapshotInterval}, ledger: ledger.New(genesis)}
	e.snapshots, e.migration.Replacements = newSnapshotStore(e.getChainDirectory()), make([]epoch.Replacement, 1)
	var retainHeight int64
	for range 10 {
		e.ledger.ExecuteBlock(0, nil)
		response, err := (&application{engine: e}).Commit(t.Context(), nil)
		requireSuccess(t, err)
		retainHeight = max(retainHeight, response.RetainHeight)
		e.saver.waitUntilIdle()
	}
	if heights, _ := e.snapshots.listHeights(); retainHeight <= 1 || !slices.Contains(heights, retainHeight) {
		t.Errorf("retainHeight=%d, snapshot heights=%v, expected a snapshot in place of block 1", retainHeight, heights)
	}
}
