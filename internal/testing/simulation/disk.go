package simulation

import (
	"bytes"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"example.com/cohortnet/internal/storage"
)

// disk implements storage.FS in memory. Each operation is durable at once: the driver models the
// latency of fsync by running a whole write late, or never if the node crashes first. Package
// storage tests torn writes.
type disk struct {
	files map[string][]byte
	// fullCount is positive while writes fail.
	fullCount int
}

// backUpFiles returns a copy of the files.
func (d *disk) backUpFiles() map[string][]byte {
	backup := map[string][]byte{}
	for path, content := range d.files {
		backup[path] = bytes.Clone(content)
	}
	return backup
}

func (*disk) MkdirAll(string) error { return nil }

func (*disk) SyncDirectory(string) error { return nil }

func (d *disk) List(directory string) (names []string, _ error) {
	for path := range d.files {
		if filepath.Dir(path) == directory && filepath.Ext(path) != storage.TemporaryExtension {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names, nil
}

func (d *disk) Remove(path string) error {
	delete(d.files, path)
	return nil
}

func (d *disk) ReadFile(path string) ([]byte, error) {
	content, exists := d.files[path]
	if !exists {
		return nil, fs.ErrNotExist
	}
	return bytes.Clone(content), nil
}

func (d *disk) OpenFile(path string) (storage.File, error) { return diskFile{d, path}, nil }

func (d *disk) Rename(oldPath, newPath string) error {
	d.files[newPath] = d.files[oldPath]
	return d.Remove(oldPath)
}

type diskFile struct {
	disk *disk
	path string
}

// WriteAt truncates the file at offset, which is its end in every use by package storage.
func (f diskFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.disk.fullCount > 0 {
		return 0, syscall.ENOSPC
	}
	f.disk.files[f.path] = append(f.disk.files[f.path][:offset], data...)
	return len(data), nil
}

func (f diskFile) Truncate(size int64) error {
	f.disk.files[f.path] = f.disk.files[f.path][:size]
	return nil
}

func (diskFile) Sync() error { return nil }

func (diskFile) Close() error { return nil }
