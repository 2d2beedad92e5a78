package member

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/storage"
)

const (
	retiredFileName    = "retired-seats"
	retiredFileVersion = 1
	maxRetiredCount    = 1024
)

type retiredFile struct {
	Version int              `cbor:"0,keyasint"`
	Seats   []epoch.CohortID `cbor:"1,keyasint"`
}

// retiredSeats durably lists the latest seats whose logs were deleted. Without it, a request after
// a restart would start such a seat again with an empty state.
type retiredSeats struct {
	fileSystem storage.FS
	path       string

	mutex sync.Mutex
	file  retiredFile
}

func loadRetiredSeats(fileSystem storage.FS, directory string) (*retiredSeats, error) {
	r := &retiredSeats{fileSystem: fileSystem, path: filepath.Join(directory, retiredFileName), file: retiredFile{Version: retiredFileVersion}}
	data, err := fileSystem.ReadFile(r.path)
	if err == nil {
		err = codec.Decode(data, &r.file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s (if it is damaged, delete its directory; the peer then gets new seats next epoch): %w", r.path, err)
	}
	if r.file.Version != retiredFileVersion {
		return nil, fmt.Errorf("read %s: version=%d, expected %d", r.path, r.file.Version, retiredFileVersion)
	}
	return r, nil
}

func (r *retiredSeats) contains(id epoch.CohortID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Contains(r.file.Seats, id)
}

func (r *retiredSeats) add(id epoch.CohortID) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.file.Seats = append(r.file.Seats[max(len(r.file.Seats)+1-maxRetiredCount, 0):], id)
	return storage.WriteFile(r.fileSystem, r.path, codec.Encode(r.file))
}
