package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/cluster"
)

// The entries of a network's directory.
const (
	definitionFile = "devnet-definition.json"
	manifestFile   = "devnet.json"
	genesisFile    = "genesis.json"
	dataDirectory  = "devnet-data"
	logDirectory   = "devnet-logs"
)

// definition is everything from which a child process derives the network. Only the processes of
// one run read its file.
type definition struct {
	Config
	AuthorityAddresses []netip.AddrPort
	CreatedAt          time.Time
}

func readDefinition(directory string) (*definition, error) {
	var d definition
	data, err := os.ReadFile(filepath.Join(directory, definitionFile))
	if err == nil {
		err = json.Unmarshal(data, &d)
	}
	if err != nil {
		return nil, fmt.Errorf("read network definition: directory=%q: %w", directory, err)
	}
	return &d, nil
}

func (d *definition) buildTestbed(logOutput io.Writer) (*cluster.Testbed, error) {
	logger := slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: d.LogLevel}))
	return cluster.New(d.Scenario, d.AuthorityAddresses, d.CreatedAt, logger)
}

// claimDirectory locks directory and deletes the files of an earlier network. It refuses to delete
// files of the same names that no network created.
func claimDirectory(directory string) (io.Closer, error) {
	lock, err := storage.LockDirectory(directory)
	if err != nil {
		return nil, err
	}
	_, err = os.Stat(filepath.Join(directory, definitionFile))
	holdsNetwork := err == nil
	for _, name := range []string{manifestFile, genesisFile, dataDirectory, logDirectory} {
		path := filepath.Join(directory, name)
		if _, err = os.Lstat(path); err == nil && !holdsNetwork {
			err = fmt.Errorf("path=%q exists and does not belong to a devnet: choose another directory", path)
		} else {
			err = os.RemoveAll(path)
		}
		if err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	return lock, nil
}
