package faultfs

import (
	"bytes"
	"errors"
	"io/fs"
	"syscall"
	"time"

	"example.com/cohortnet/internal/storage"
)

// inode is a file on disk plus its unsynced modifications. FS.mutex guards it.
type inode struct {
	diskPath      string
	modifications []modification
	unlinked      bool
}

// modification writes data at offset or, if truncate is set, resizes the file to offset.
type modification struct {
	offset   int64
	data     []byte
	truncate bool
}

func (n *inode) readContents() ([]byte, error) {
	contents, err := storage.OS{}.ReadFile(n.diskPath)
	if err != nil {
		return nil, err
	}
	for _, m := range n.modifications {
		end := int(m.offset) + len(m.data)
		contents = append(contents, make([]byte, max(0, end-len(contents)))...)
		copy(contents[m.offset:], m.data)
		if m.truncate {
			contents = contents[:end]
		}
	}
	return contents, nil
}

func (n *inode) flushModifications(diskFile storage.File) (err error) {
	for _, m := range n.modifications {
		if m.truncate {
			err = diskFile.Truncate(m.offset)
		} else {
			_, err = diskFile.WriteAt(m.data, m.offset)
		}
		if err != nil {
			return err
		}
	}
	n.modifications = nil
	return nil
}

// file implements store.File. It holds no descriptor between syncs.
type file struct {
	fileSystem *FS
	node       *inode
}

func (f *file) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	err = f.fileSystem.runOperation(func() (err error) {
		if f.fileSystem.full.Load() {
			data = data[:len(data)/2]
			err = &fs.PathError{Op: "write", Path: f.node.diskPath, Err: syscall.ENOSPC}
		}
		f.node.modifications = append(f.node.modifications, modification{offset: offset, data: bytes.Clone(data)})
		writtenCount = len(data)
		return err
	})
	return writtenCount, err
}

func (f *file) Truncate(size int64) error {
	return f.fileSystem.runOperation(func() error {
		f.node.modifications = append(f.node.modifications, modification{offset: size, truncate: true})
		return nil
	})
}

func (f *file) Sync() error {
	time.Sleep(time.Duration(f.fileSystem.syncDelay.Load()))
	var diskFile storage.File
	err := f.fileSystem.runOperation(func() (err error) {
		if f.node.unlinked {
			return nil
		}
		if diskFile, err = f.fileSystem.disk.OpenFile(f.node.diskPath); err != nil {
			return err
		}
		return f.node.flushModifications(diskFile)
	})
	if diskFile == nil {
		return err
	}
	// The real sync keeps measured latencies realistic. It runs outside FS.mutex.
	return errors.Join(err, diskFile.Sync(), diskFile.Close())
}

func (*file) Close() error { return nil }
