package authority

import (
	"errors"
	"io/fs"
	"path/filepath"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

const activationFileName = "activation-header.json"

// activationFile holds the encoded header that activated epoch.Version4. Only that header makes the
// status and the doctor of an earlier release ask for an upgrade, and the ledger drops it.
type activationFile struct {
	fileVersion
	Header []byte `json:"header"`
}

// loadActivation serves the header that saveActivation has stored in directory, if there is one.
func (p *publisher) loadActivation(directory string) error {
	p.activationPath = filepath.Join(directory, activationFileName)
	var file activationFile
	if err := loadJSON(p.activationPath, &file); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var signed epoch.SignedHeader
	if err := codec.Decode(file.Header, &signed); err != nil {
		return err
	}
	return p.resolver.RestoreActivation(&signed)
}

// saveActivation stores signed if it activates epoch.Version4. It follows loadActivation.
func (p *publisher) saveActivation(signed *epoch.SignedHeader) error {
	if !signed.Header.ActivatesVersion4() {
		return nil
	}
	return saveJSON(p.activationPath, activationFile{newFileVersion(), codec.Encode(signed)})
}
