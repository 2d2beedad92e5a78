package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"example.com/cohortnet/internal/format/codec"
)

// TemporaryExtension marks files that hold an unfinished write. FS.List omits them.
const TemporaryExtension = ".tmp"

// ReadLimitedFile is os.ReadFile, except that it fails once it has read more than maxSize bytes.
func ReadLimitedFile(path string, maxSize int64) ([]byte, error) {
	file, err := os.Open(filepath.Clean(path))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // cannot affect what was read
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var contents bytes.Buffer
	if info.Size() <= maxSize { // 0 for a pipe or a device
		contents.Grow(int(info.Size()) + bytes.MinRead)
		_, err = contents.ReadFrom(io.LimitReader(file, maxSize+1))
	}
	if max(info.Size(), int64(contents.Len())) > maxSize {
		return nil, fmt.Errorf("%w: path=%q has more than %d bytes", codec.ErrMalformed, path, maxSize)
	}
	return contents.Bytes(), err
}

// WriteFile atomically and durably replaces path with data, in mode 0600. The
// directory must exist. Callers serialize writes to the same path.
func WriteFile(fileSystem FS, path string, data []byte) error {
	err := replaceFile(fileSystem, path, data)
	if err == nil {
		err = fileSystem.SyncDirectory(filepath.Dir(path))
	}
	if err != nil {
		return fmt.Errorf("write file: path=%q, size=%d: %w", path, len(data), err)
	}
	return nil
}

// WritePublicFile is WriteFile for a file that any user may read. The file has its mode before it
// appears at path, so another process may read or remove it at once.
func WritePublicFile(path string, data []byte) error { return WriteFile(publicOS{}, path, data) }

// publicOS is an OS whose files have mode 0644, whatever the umask.
type publicOS struct{ OS }

func (o publicOS) OpenFile(path string) (File, error) {
	file, err := o.OS.OpenFile(path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o644); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// replaceFile renames a synced temporary file over path, without syncing the
// directory. After an error, path is unchanged.
func replaceFile(fileSystem FS, path string, data []byte) error {
	temporaryPath := path + TemporaryExtension
	file, err := fileSystem.OpenFile(temporaryPath)
	if err != nil {
		return err
	}
	if err = file.Truncate(0); err == nil {
		err = writeAndSync(file, data, 0)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = fileSystem.Remove(temporaryPath) // Only frees space; the next write truncates it.
	}
	return err
}

func writeAndSync(file File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}
