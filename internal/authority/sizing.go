package authority

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"example.com/cohortnet/internal/format/record"
)

// Sizing holds the assumptions from which a network's cohort size was derived. It has its own
// file beside the genesis file, in which earlier releases reject an unknown field.
type Sizing struct {
	fileVersion
	// Network is the network ID.
	Network string `json:"network"`
	// LiarShare is the fraction of all hosts that lie.
	LiarShare float64 `json:"liar_share"`
	// ReachableShare is the fraction of the honest hosts that can hold seats.
	ReachableShare float64 `json:"reachable_share"`
}

// GetSizingPath returns the file with the Sizing for the genesis file at genesisPath.
func GetSizingPath(genesisPath string) string {
	return filepath.Join(filepath.Dir(genesisPath), "sizing.json")
}

// SaveSizing writes sizing to path.
func SaveSizing(path string, sizing *Sizing) error {
	sizing.fileVersion = newFileVersion()
	return saveJSON(path, sizing)
}

// LoadSizing reads the sizing of network. It returns nil if the file at path does not exist.
func LoadSizing(path string, network record.NetworkID) (*Sizing, error) {
	var s Sizing
	switch err := loadJSON(path, &s); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil //nolint:nilnil // the file is optional
	case err != nil:
		return nil, err
	case s.Network != network.String():
		return nil, fmt.Errorf("path=%q has network=%.64q, expected %s", path, s.Network, network)
	case min(s.LiarShare, s.ReachableShare) < 0 || max(s.LiarShare, s.ReachableShare) > 1:
		return nil, fmt.Errorf("path=%q has liar_share=%g and reachable_share=%g, expected 0 to 1", path, s.LiarShare, s.ReachableShare)
	}
	return &s, nil
}
