package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
)

// Log is a durable append-only sequence of entries, safe for concurrent use.
// After Close, Append and Rewrite return fs.ErrClosed.
type Log struct {
	fileSystem FS
	path       string

	mutex sync.Mutex
	file  File  // Nil until prepareFile has run, and again after a failure or a rewrite.
	size  int64 // Size of the prefix that holds the confirmed entries.
	// clean is set while the file is known to be synced and to end at size.
	clean  bool
	closed bool
}

// OpenLog opens or creates the log at path and returns its entries, all of them
// durable. It discards a torn last entry. For ErrCorrupt and
// ErrUnsupportedVersion it leaves the file untouched. The directory must exist.
func OpenLog(fileSystem FS, path string) (*Log, [][]byte, error) {
	log := &Log{fileSystem: fileSystem, path: path}
	entries, err := log.loadEntries()
	if err != nil {
		return nil, nil, fmt.Errorf("open log: path=%q: %w", path, err)
	}
	return log, entries, nil
}

// Append adds entry and syncs it. After an error the log remains usable: the
// next Append first removes whatever the failed one wrote.
func (l *Log) Append(entry []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.appendEntry(entry); err != nil {
		return fmt.Errorf("append to log: path=%q: %w", l.path, err)
	}
	return nil
}

// Rewrite atomically replaces all entries. After an error the log remains
// usable and holds either the old or the new entries.
func (l *Log) Rewrite(entries ...[]byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.replaceEntries(entries); err != nil {
		return fmt.Errorf("rewrite log: path=%q, entryCount=%d: %w", l.path, len(entries), err)
	}
	return nil
}

// Size returns the size of the log file in bytes.
func (l *Log) Size() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.size
}

// Close releases the file. It is idempotent.
func (l *Log) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closed = true
	return l.closeFile()
}

func (l *Log) loadEntries() ([][]byte, error) {
	contents, err := l.fileSystem.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, l.replaceEntries(nil)
	}
	if err != nil {
		return nil, err
	}
	entries, intactSize, err := decodeLog(contents)
	if err != nil {
		return nil, err
	}
	l.size = int64(intactSize)
	return entries, l.prepareFile()
}

func (l *Log) appendEntry(entry []byte) error {
	if l.closed {
		return fs.ErrClosed
	}
	frame, err := appendFrame(make([]byte, 0, frameHeaderSize+len(entry)), l.size, entry)
	if err != nil {
		return err
	}
	if err := l.prepareFile(); err != nil {
		return err
	}
	if err := writeAndSync(l.file, frame, l.size); err != nil {
		l.clean = false
		return errors.Join(err, l.closeFile())
	}
	l.size += int64(len(frame))
	return nil
}

func (l *Log) replaceEntries(entries [][]byte) error {
	if l.closed {
		return fs.ErrClosed
	}
	contents, err := encodeLog(entries)
	if err != nil {
		return err
	}
	if err := l.closeFile(); err != nil { // Windows cannot replace an open file.
		return err
	}
	if err := replaceFile(l.fileSystem, l.path, contents); err != nil {
		return err
	}
	l.size, l.clean = int64(len(contents)), true
	return l.prepareFile()
}

// prepareFile opens the file unless it is open, truncates it to l.size, and makes
// its contents and its directory entry durable. A killed process or a failed
// operation may have left either one only in the page cache.
func (l *Log) prepareFile() error {
	if l.file != nil {
		return nil
	}
	file, err := l.fileSystem.OpenFile(l.path)
	if err != nil {
		return err
	}
	if !l.clean {
		err = errors.Join(file.Truncate(l.size), file.Sync())
	}
	if err = errors.Join(err, l.fileSystem.SyncDirectory(filepath.Dir(l.path))); err != nil {
		return errors.Join(err, file.Close())
	}
	l.file, l.clean = file, true
	return nil
}

func (l *Log) closeFile() error {
	if l.file == nil {
		return nil
	}
	file := l.file
	l.file = nil
	return file.Close()
}
