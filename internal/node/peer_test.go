package node_test

import (
	"bytes"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/testnet"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newConfig returns the configuration of a peer in a network whose authorities never start.
func newConfig(t *testing.T) node.Config {
	t.Helper()
	return node.Config{Genesis: testnet.New(t, testnet.Options{PeerCount: 1}).Genesis, Directory: t.TempDir(), ListenAddress: "127.0.0.1:0"}
}

// runPeer starts a peer and returns it closed.
func runPeer(t *testing.T, config node.Config) *node.Peer {
	t.Helper()
	p, err := node.New(config)
	requireNoError(t, err)
	if _, err := node.New(config); !errors.Is(err, storage.ErrLocked) {
		t.Errorf("second peer on one directory: err=%v", err)
	}
	requireNoError(t, p.Close())
	return p
}

func TestRestartKeepsKeysAndPortButLostSeatLogsChangeTheSeatKey(t *testing.T) {
	config := newConfig(t)
	first, second := runPeer(t, config), runPeer(t, config)
	if first.ID() != second.ID() || first.Address() != second.Address() || first.Keys().Seat.Seed() != second.Keys().Seat.Seed() {
		t.Errorf("a restart changed the keys or the address from %s to %s", first.Address(), second.Address())
	}
	requireNoError(t, os.RemoveAll(filepath.Join(config.Directory, "cohort")))
	if third := runPeer(t, config); third.ID() != first.ID() || third.Keys().Seat.Seed() == first.Keys().Seat.Seed() {
		t.Error("expected the same identity key and a new seat key")
	}
}

func TestKeyFileIsChecked(t *testing.T) {
	config := newConfig(t)
	id, path := runPeer(t, config).ID(), filepath.Join(config.Directory, "identity.key")
	expectError := func(config node.Config, expectedText string) {
		t.Helper()
		if _, err := node.New(config); !errors.Is(err, node.ErrInvalidConfig) || !strings.Contains(err.Error(), expectedText) {
			t.Fatalf("err=%v, expected the text %q", err, expectedText)
		}
	}

	original, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, append([]byte("\ufeff"), bytes.ReplaceAll(original, []byte("\n"), []byte("\r\n"))...), 0o600))
	if runPeer(t, config).ID() != id {
		t.Error("a byte order mark and CRLF changed the identity")
	}

	block, _ := pem.Decode(original)
	block.Bytes[7] ^= 1
	requireNoError(t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
	expectError(config, "is damaged")
	requireNoError(t, os.Remove(path))
	expectError(config, id.String())

	block, _ = pem.Decode(original)
	delete(block.Headers, "Checksum")
	requireNoError(t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
	migratedID := runPeer(t, config).ID()
	if migrated, _ := os.ReadFile(path); migratedID != id || !bytes.Equal(migrated, original) {
		t.Error("a key file without a checksum was not migrated")
	}

	foreign := newConfig(t)
	foreign.Directory = config.Directory
	expectError(foreign, "one data directory per network")
	requireNoError(t, os.Truncate(path, 50))
	expectError(config, "not a PEM block")
	if runtime.GOOS != "windows" {
		requireNoError(t, os.Chmod(path, 0o644))
		expectError(config, "chmod 600")
	}
}

func TestCloseLeavesNoGoroutine(t *testing.T) {
	network := testnet.Start(t, testnet.Options{})
	peers := append(network.AddProviders("topic", 2), network.Peers...)
	network.StopAuthorities()
	for _, p := range peers {
		requireNoError(t, p.Close())
	}
	testnet.WaitForSuccess(t, func() error {
		stacks := make([]byte, 1<<20)
		if stacks = stacks[:runtime.Stack(stacks, true)]; bytes.Contains(stacks, []byte("created by example.com/cohortnet")) {
			return errors.New(string(stacks))
		}
		return nil
	})
}
