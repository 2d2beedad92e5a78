package host

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/storage"
)

const (
	retiredFileName  = "retired-seats"
	promiseFileName  = "fenced-terms"
	stateFileVersion = 1
)

// stateFile is a small file that holds one versioned value. Callers serialize its use.
type stateFile[Value any] struct {
	fileSystem storage.FS
	path       string
}

type stateFileContents[Value any] struct {
	Version int   `cbor:"0,keyasint"`
	Value   Value `cbor:"1,keyasint"`
}

func newStateFile[Value any](config *Config, name string) stateFile[Value] {
	return stateFile[Value]{config.FS, filepath.Join(config.Path, name)}
}

// load returns the zero value if the file does not exist.
func (f stateFile[Value]) load() (Value, error) {
	contents := stateFileContents[Value]{Version: stateFileVersion}
	data, err := f.fileSystem.ReadFile(f.path)
	if err == nil {
		err = codec.Decode(data, &contents)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return contents.Value, fmt.Errorf("read %s: %w", f.path, err)
	}
	if contents.Version != stateFileVersion {
		return contents.Value, fmt.Errorf("read %s: version=%d, expected %d", f.path, contents.Version, stateFileVersion)
	}
	return contents.Value, nil
}

func (f stateFile[Value]) save(value Value) error {
	if err := f.fileSystem.MkdirAll(filepath.Dir(f.path)); err != nil {
		return err
	}
	return storage.WriteFile(f.fileSystem, f.path, codec.Encode(stateFileContents[Value]{stateFileVersion, value}))
}
