package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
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

// livenessLock shows other processes that its holder runs.
type livenessLock struct{ *flock.Flock }

// AcquireLivenessLock locks the file at path. The caller must hold the lock of its directory,
// so only the brief shared lock of HasLockHolderCrashed can delay it.
func AcquireLivenessLock(path string) (io.Closer, error) {
	lock := flock.New(path, flock.SetPermissions(fileMode))
	if err := lock.Lock(); err != nil {
		return nil, fmt.Errorf("acquire liveness lock: path=%q: %w", path, err)
	}
	return livenessLock{lock}, nil
}

// Close removes the file too, because a later process can be of a release that does not lock it.
func (l livenessLock) Close() error {
	err := l.Unlock()
	_ = os.Remove(l.Path()) // A file that remains shows a crash, and the holder has indeed stopped.
	return err
}

// HasLockHolderCrashed reports whether the file of AcquireLivenessLock exists at path and no process locks it.
func HasLockHolderCrashed(path string) bool {
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	defer func() { _ = lock.Close() }() // the exit of the command also releases it
	isLocked, err := lock.TryRLock()
	return err == nil && isLocked
}
