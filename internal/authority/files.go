package authority

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/storage"
)

const (
	descriptionVersion = 1
	approvalFileName   = "replacement.json"
)

// descriptionFile is the JSON form of an authority's public keys and addresses.
type descriptionFile struct {
	Version int `json:"version"`
	epoch.Authority
	// Predecessor is set in an approval: it is the key of the authority that this one replaces.
	Predecessor record.PublicKey `json:"predecessor,omitzero"`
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
	return saveJSON(GetDescriptionPath(directory), descriptionFile{Version: descriptionVersion, Authority: authority})
}

// LoadDescription reads a public description.
func LoadDescription(path string) (epoch.Authority, error) {
	file, err := loadDescriptionFile(path)
	return file.Authority, err
}

// ApproveReplacement makes the authority that runs in directory vote for replacing the authority
// whose key is predecessor. It supersedes an earlier approval, and needs no restart.
func ApproveReplacement(directory string, predecessor record.PublicKey, successor epoch.Authority) error {
	return saveJSON(filepath.Join(directory, approvalFileName), descriptionFile{descriptionVersion, successor, predecessor})
}

// SaveGenesis writes genesis to path.
func SaveGenesis(path string, genesis *epoch.Genesis) error { return saveJSON(path, genesis) }

func loadDescriptionFile(path string) (file descriptionFile, _ error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = codec.DecodeJSON("the file", data, &file)
	}
	if err == nil && file.Version != descriptionVersion {
		err = fmt.Errorf("%w: version=%d, expected %d", codec.ErrMalformed, file.Version, descriptionVersion)
	}
	if err == nil {
		err = ledger.ValidateAuthorities(epoch.AuthoritySet{file.Authority})
	}
	if err != nil {
		return file, fmt.Errorf("load authority description: path=%q: %w", path, err)
	}
	return file, nil
}

// saveJSON writes a file that holds no secret, so any user may read it.
func saveJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := storage.WriteFile(storage.OS{}, path, append(data, '\n')); err != nil {
		return err
	}
	return os.Chmod(path, 0o644)
}
