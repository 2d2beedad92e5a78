package authority

import (
	"cmp"
	"encoding/json"
	"fmt"
	"path/filepath"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/storage"
)

// CurrentGenesisFileName is the file in an authority's directory that holds the genesis with all
// changes of the authorities. It has the same network ID, and bootstraps after all first authorities have gone.
const CurrentGenesisFileName = "current-genesis.json"

// fileVersion is the first field of the JSON files in an authority's directory.
type fileVersion struct {
	Version int `json:"version"`
}

func newFileVersion() fileVersion { return fileVersion{Version: 1} }

func (v fileVersion) checkVersion() error {
	if expected := newFileVersion(); v != expected {
		return fmt.Errorf("%w: version=%d, expected %d", codec.ErrMalformed, v.Version, expected.Version)
	}
	return nil
}

// descriptionFile is the JSON form of an authority's public keys and addresses.
type descriptionFile struct {
	fileVersion
	epoch.Authority
}

// GetDescriptionPath returns the path of the public description in an authority's directory.
func GetDescriptionPath(directory string) string { return filepath.Join(directory, "authority.json") }

// SaveAuthority writes an authority's secret and its public description to directory.
func SaveAuthority(directory string, secret Secret, authority epoch.Authority) error {
	if err := ledger.ValidateAuthorities(epoch.AuthoritySet{authority}); err != nil {
		return err
	}
	if err := SaveSecret(directory, secret); err != nil {
		return err
	}
	return SaveDescription(directory, authority)
}

// SaveDescription sets the addresses on which the authority in directory listens after its next start.
func SaveDescription(directory string, authority epoch.Authority) error {
	return saveJSON(GetDescriptionPath(directory), descriptionFile{newFileVersion(), authority})
}

// LoadDescription reads a public description.
func LoadDescription(path string) (epoch.Authority, error) {
	var file descriptionFile
	if err := loadJSON(path, &file); err != nil {
		return file.Authority, fmt.Errorf("load authority description: %w", err)
	}
	if err := ledger.ValidateAuthorities(epoch.AuthoritySet{file.Authority}); err != nil {
		return file.Authority, fmt.Errorf("load authority description: path=%q: %w", path, err)
	}
	return file.Authority, nil
}

// SaveGenesis writes genesis to path.
func SaveGenesis(path string, genesis *epoch.Genesis) error { return saveJSON(path, genesis) }

// LoadCurrentGenesis reads the CurrentGenesisFileName of an authority that has run in directory.
func LoadCurrentGenesis(directory string) (*epoch.Genesis, error) {
	data, err := readFile(filepath.Join(directory, CurrentGenesisFileName))
	if err != nil {
		return nil, err
	}
	return epoch.ParseGenesis(data)
}

// selectLatestGenesis returns the CurrentGenesisFileName in directory if it extends configured, and otherwise
// configured. That file outlasts the removal of the chain directory.
func selectLatestGenesis(configured *epoch.Genesis, directory string) *epoch.Genesis {
	saved, err := LoadCurrentGenesis(directory)
	if err != nil || saved.NetworkID() != configured.NetworkID() || !epoch.ExtendsChain(saved.Replacements, configured.Replacements) ||
		len(saved.Replacements) == len(configured.Replacements) && len(saved.Retirements) < len(configured.Retirements) {
		return configured
	}
	return saved
}

func readFile(path string) ([]byte, error) {
	const maxFileLength = 16 << 20
	return storage.ReadLimitedFile(path, maxFileLength)
}

func loadJSON(path string, target interface{ checkVersion() error }) error {
	data, err := readFile(path)
	if err != nil {
		return err
	}
	if err := cmp.Or(codec.DecodeJSON("the file", data, target), target.checkVersion()); err != nil {
		return fmt.Errorf("path=%q: %w", path, err)
	}
	return nil
}

// saveJSON writes a file that holds no secret, so any user may read it.
func saveJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return storage.WritePublicFile(path, append(data, '\n'))
}
