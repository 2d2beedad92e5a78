// Package storage provides the durable storage primitives of a peer: atomically
// replaced files, a checksummed append-only log and a data-directory lock.
//
// A write that returned nil survives power loss. A write that returned an error,
// or was interrupted, is afterwards either present in full or absent.
package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

const (
	fileMode      = 0o600
	directoryMode = 0o700
)

// FS is the file system below a data directory. Errors about missing paths
// match fs.ErrNotExist.
type FS interface {
	// MkdirAll durably creates directory and its parents, private to the user.
	MkdirAll(directory string) error
	// List returns the sorted entry names of directory, without the temporary
	// files of interrupted writes.
	List(directory string) ([]string, error)
	// Remove deletes a file or an empty directory.
	Remove(path string) error
	// ReadFile returns the contents of a file.
	ReadFile(path string) ([]byte, error)
	// OpenFile opens path for writing without truncation, creating it with mode 0600.
	OpenFile(path string) (File, error)
	// Rename atomically replaces newPath with oldPath, a file of the same directory.
	Rename(oldPath, newPath string) error
	// SyncDirectory makes the creations, renames and removals in directory durable.
	SyncDirectory(directory string) error
}

// File is an open file. Its changes are durable once Sync has returned nil.
type File interface {
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
}

// OS is the operating system's file system.
type OS struct{}

// MkdirAll implements FS.
func (o OS) MkdirAll(directory string) error {
	directory = filepath.Clean(directory)
	parent := filepath.Dir(directory)
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) || parent == directory {
		return os.MkdirAll(directory, directoryMode) // Fails unless it is a directory.
	}
	if err := o.MkdirAll(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	return o.SyncDirectory(parent)
}

// List implements FS.
func (OS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	names := make([]string, 0, len(entries))
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != TemporaryExtension {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// ReadFile implements FS.
func (OS) ReadFile(path string) ([]byte, error) { return os.ReadFile(filepath.Clean(path)) }

// OpenFile implements FS.
func (OS) OpenFile(path string) (File, error) {
	file, err := os.OpenFile(filepath.Clean(path), os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// SyncDirectory implements FS. Windows cannot sync a directory handle; there
// the durability of directory entries rests on the NTFS metadata journal.
func (OS) SyncDirectory(directory string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	handle, err := os.Open(filepath.Clean(directory))
	if err != nil {
		return fmt.Errorf("sync directory: %w", err)
	}
	return errors.Join(handle.Sync(), handle.Close())
}
