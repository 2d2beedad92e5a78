package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"example.com/cohortnet/internal/format/epoch"
)

// LoadGenesis reads and validates the genesis file at path.
func LoadGenesis(path string) (*epoch.Genesis, error) {
	file, err := os.Open(filepath.Clean(path))
	if err != nil {
		return nil, fmt.Errorf("load genesis: %w", err)
	}
	data, err := io.ReadAll(io.LimitReader(file, epoch.MaxGenesisLength+1))
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("load genesis: %w", err)
	}
	genesis, err := epoch.ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("load genesis: path=%q: %w", path, err)
	}
	return genesis, nil
}
