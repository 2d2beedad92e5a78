// Package faultfs implements store.FS over real files with injectable faults:
// power loss, a full disk and a slow disk.
//
// Unsynced writes and unsynced directory changes exist only in process memory.
// FS.LosePower discards them, and so does SIGKILL: killing a process that uses
// this file system has the effect of a power loss on its disk.
package faultfs

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/storage"
)

// ErrPowerLost is the result of every operation after LosePower.
var ErrPowerLost = errors.New("injected power loss")

// FS is the file system of one peer for the duration of one boot. It is safe for concurrent use.
type FS struct {
	disk      storage.OS
	full      atomic.Bool
	syncDelay atomic.Int64

	mutex     sync.Mutex
	powerLost bool
	// inodes overlays the disk, keyed by visible path. A nil value is the source of an unsynced rename.
	inodes map[string]*inode
	// pendingChanges holds each directory's unsynced changes, in order.
	pendingChanges map[string][]func() error
}

// New returns a file system without active faults.
func New() *FS {
	return &FS{inodes: map[string]*inode{}, pendingChanges: map[string][]func() error{}}
}

// LosePower discards everything unsynced and fails all later operations, so that
// goroutines of the stopped peer cannot reach the disk. Restart the peer on a new FS.
func (f *FS) LosePower() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.powerLost, f.inodes, f.pendingChanges = true, nil, nil
}

// SetFull makes each write store half of its bytes and fail with ENOSPC while full is true.
func (f *FS) SetFull(full bool) { f.full.Store(full) }

// SetSyncDelay adds delay to every file and directory sync.
func (f *FS) SetSyncDelay(delay time.Duration) { f.syncDelay.Store(int64(delay)) }

// MkdirAll implements store.FS.
func (f *FS) MkdirAll(directory string) error {
	return f.runOperation(func() error { return f.disk.MkdirAll(directory) })
}

// List implements store.FS.
func (f *FS) List(directory string) (names []string, err error) {
	directory = filepath.Clean(directory)
	err = f.runOperation(func() error {
		if names, err = f.disk.List(directory); err != nil {
			return err
		}
		names = slices.DeleteFunc(names, func(name string) bool {
			_, overlaid := f.inodes[filepath.Join(directory, name)]
			return overlaid
		})
		for path, node := range f.inodes {
			if node != nil && filepath.Dir(path) == directory && filepath.Ext(path) != storage.TemporaryExtension {
				names = append(names, filepath.Base(path))
			}
		}
		slices.Sort(names)
		return nil
	})
	return names, err
}

// ReadFile implements store.FS. The result includes unsynced writes.
func (f *FS) ReadFile(path string) (contents []byte, err error) {
	err = f.runOperation(func() error {
		node, err := f.findInode(filepath.Clean(path))
		if err == nil {
			contents, err = node.readContents()
		}
		return err
	})
	return contents, err
}

// OpenFile implements store.FS. A new file has a temporary name on disk until its directory is synced.
func (f *FS) OpenFile(path string) (storage.File, error) {
	path = filepath.Clean(path)
	var node *inode
	err := f.runOperation(func() (err error) {
		if node, err = f.findInode(path); errors.Is(err, fs.ErrNotExist) {
			node = &inode{diskPath: filepath.Join(filepath.Dir(path), rand.Text()+storage.TemporaryExtension)}
			if err = os.WriteFile(node.diskPath, nil, 0o600); err == nil {
				f.linkInode(node, path)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &file{fileSystem: f, node: node}, nil
}

// Rename implements store.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	oldPath = filepath.Clean(oldPath)
	return f.runOperation(func() error {
		node, err := f.findInode(oldPath)
		if err == nil {
			f.inodes[oldPath] = nil
			f.linkInode(node, filepath.Clean(newPath))
		}
		return err
	})
}

// Remove implements store.FS. The removal reaches the disk at once, together with
// the earlier changes of its directory: losing data early is the harsher outcome.
func (f *FS) Remove(path string) error {
	path = filepath.Clean(path)
	return f.runOperation(func() error {
		if err := errors.Join(f.applyChanges(path), f.applyChanges(filepath.Dir(path))); err != nil {
			return err
		}
		if node := f.inodes[path]; node != nil {
			node.unlinked = true
		}
		delete(f.inodes, path)
		return f.disk.Remove(path)
	})
}

// SyncDirectory implements store.FS.
func (f *FS) SyncDirectory(directory string) error {
	time.Sleep(time.Duration(f.syncDelay.Load()))
	if err := f.runOperation(func() error { return f.applyChanges(filepath.Clean(directory)) }); err != nil {
		return err
	}
	return f.disk.SyncDirectory(directory)
}

// runOperation runs operation under f.mutex, which the methods below require.
func (f *FS) runOperation(operation func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.powerLost {
		return ErrPowerLost
	}
	return operation()
}

func (f *FS) findInode(path string) (*inode, error) {
	node, overlaid := f.inodes[path]
	if !overlaid {
		if _, err := os.Stat(path); err != nil {
			return nil, err
		}
		node = &inode{diskPath: path}
		f.inodes[path] = node
	}
	if node == nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	return node, nil
}

// linkInode makes node visible at path and queues the corresponding rename on disk.
func (f *FS) linkInode(node *inode, path string) {
	if replaced := f.inodes[path]; replaced != nil {
		replaced.unlinked = true
	}
	f.inodes[path] = node
	directory := filepath.Dir(path)
	f.pendingChanges[directory] = append(f.pendingChanges[directory], func() error {
		err := f.disk.Rename(node.diskPath, path)
		node.diskPath = path
		return err
	})
}

func (f *FS) applyChanges(directory string) (err error) {
	for _, applyChange := range f.pendingChanges[directory] {
		err = errors.Join(err, applyChange())
	}
	delete(f.pendingChanges, directory)
	for path, node := range f.inodes {
		if node == nil && filepath.Dir(path) == directory {
			delete(f.inodes, path)
		}
	}
	return err
}
