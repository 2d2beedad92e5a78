package host

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/storage"
)

const (
	logNameFormat = "seat-%d-%d.log"
	logVersion    = 2
)

// logFrame is one commit, so that a crash keeps all of its entries or none.
type logFrame struct {
	Version int      `cbor:"0,keyasint"`
	Entries [][]byte `cbor:"5,keyasint"` // version 1 used the keys 1 to 4
}

// seatLog is the file of one seat, which the first write creates. It is not safe for concurrent use.
type seatLog struct {
	fileSystem storage.FS
	path       string
	file       *storage.Log // nil until opened
}

// listLogs returns the cohorts that have a log in config.Path.
func listLogs(config *Config) (ids []epoch.CohortID, err error) {
	names, err := config.FS.List(config.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list seat logs: path=%q: %w", config.Path, err)
	}
	for _, name := range names {
		var id epoch.CohortID
		if _, err := fmt.Sscanf(name, logNameFormat, &id.Generation, &id.Index); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

func newSeatLog(config *Config, id epoch.CohortID) *seatLog {
	return &seatLog{fileSystem: config.FS, path: filepath.Join(config.Path, fmt.Sprintf(logNameFormat, id.Generation, id.Index))}
}

// readFrames opens or creates the file and returns its encoded frames.
func (l *seatLog) readFrames() (frames [][]byte, err error) {
	l.close()
	if err := l.fileSystem.MkdirAll(filepath.Dir(l.path)); err != nil {
		return nil, err
	}
	l.file, frames, err = storage.OpenLog(l.fileSystem, l.path)
	return frames, err
}

func decodeEntries(frames [][]byte) (entries [][]byte, _ error) {
	for _, encoded := range frames {
		var frame logFrame
		if err := codec.Decode(encoded, &frame); err != nil {
			return nil, fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
		}
		if frame.Version != logVersion {
			return nil, fmt.Errorf("%w: frame version=%d, expected %d", storage.ErrUnsupportedVersion, frame.Version, logVersion)
		}
		entries = append(entries, frame.Entries...)
	}
	return entries, nil
}

// write appends entries or, if isRewrite, replaces the log with them.
func (l *seatLog) write(entries [][]byte, isRewrite bool) error {
	if l.file == nil {
		if _, err := l.readFrames(); err != nil {
			return err
		}
	}
	frame := codec.Encode(logFrame{logVersion, entries})
	if isRewrite {
		return l.file.Rewrite(frame)
	}
	return l.file.Append(frame)
}

func (l *seatLog) close() {
	if l.file != nil {
		_ = l.file.Close() // every write was already synced
		l.file = nil
	}
}

// getUnreadablePath returns a path that listLogs ignores.
func (l *seatLog) getUnreadablePath() string {
	return filepath.Join(filepath.Dir(l.path), "unreadable-"+filepath.Base(l.path))
}

// setAside renames an unreadable log. Its version has no checksum, so a later release may have written it.
func (l *seatLog) setAside() error {
	l.close()
	return l.fileSystem.Rename(l.path, l.getUnreadablePath())
}

func (l *seatLog) remove() error {
	l.close()
	for _, path := range []string{l.getUnreadablePath(), l.path} {
		if err := l.fileSystem.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
