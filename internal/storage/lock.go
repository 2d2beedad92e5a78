package storage

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/gofrs/flock"
)

// ErrLocked reports that another process or peer uses the data directory.
var ErrLocked = errors.New("data directory is in use")

// LockDirectory creates directory if necessary and takes its exclusive lock.
// Closing the result, or the exit of the process, releases the lock.
func LockDirectory(directory string) (io.Closer, error) {
	if err := (OS{}).MkdirAll(directory); err != nil {
		return nil, fmt.Errorf("create data directory: directory=%q: %w", directory, err)
	}
	lock := flock.New(filepath.Join(directory, "LOCK"), flock.SetPermissions(fileMode))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = ErrLocked
	}
	if err != nil {
		return nil, fmt.Errorf("lock data directory: directory=%q: %w", directory, err)
	}
	return lock, nil
}
