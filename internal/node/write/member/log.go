package member

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort"
	"example.com/cohortnet/internal/storage"
)

const (
	logNameFormat   = "seat-%d-%d.log"
	logEntryVersion = 1
	// A log is compacted when it exceeds twice its compacted size by compactionSlack bytes.
	compactionSlack = 256 << 10
)

// logEntry is the stored form of one change to a cohort.DurableState.
type logEntry struct {
	Version     int            `cbor:"0,keyasint"`
	Delta       snapshot.Delta `cbor:"1,keyasint"`
	Sealed      bool           `cbor:"2,keyasint"`
	Gaps        []snapshot.Gap `cbor:"3,keyasint"`
	CertifiedAt int64          `cbor:"4,keyasint"`
}

// seatLog stores one seat's durable state as a sequence of deltas. It is not safe for concurrent use.
type seatLog struct {
	fileSystem storage.FS
	path       string
	parameters *epoch.Parameters

	file          *storage.Log         // nil until opened
	stored        *cohort.DurableState // nil while the log is empty
	compactedSize int64
	// needsRewrite is set after a failed write, which leaves the log's last entry unknown.
	needsRewrite bool
}

// listLogs returns the cohorts that have a log in directory.
func listLogs(fileSystem storage.FS, directory string) (ids []epoch.CohortID, err error) {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		var id epoch.CohortID
		if _, err := fmt.Sscanf(name, logNameFormat, &id.Generation, &id.Index); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func newSeatLog(fileSystem storage.FS, directory string, id epoch.CohortID, parameters *epoch.Parameters) *seatLog {
	path := filepath.Join(directory, fmt.Sprintf(logNameFormat, id.Generation, id.Index))
	return &seatLog{fileSystem: fileSystem, path: path, parameters: parameters}
}

// open opens or creates the log and replays it into l.stored.
func (l *seatLog) open() error {
	if l.file != nil {
		return nil
	}
	if err := l.fileSystem.MkdirAll(filepath.Dir(l.path)); err != nil {
		return err
	}
	file, entries, err := storage.OpenLog(l.fileSystem, l.path)
	if err != nil {
		return err
	}
	if l.stored, err = replayEntries(l.parameters, entries); err != nil {
		return errors.Join(fmt.Errorf("replay %s: %w", l.path, err), file.Close())
	}
	l.file = file
	return nil
}

func replayEntries(parameters *epoch.Parameters, entries [][]byte) (state *cohort.DurableState, err error) {
	var records snapshot.State
	for _, encoded := range entries {
		var entry logEntry
		if err := codec.Decode(encoded, &entry); err != nil {
			return nil, err
		}
		if entry.Version != logEntryVersion {
			return nil, fmt.Errorf("%w: entry version=%d", storage.ErrUnsupportedVersion, entry.Version)
		}
		if records, err = records.ApplyDelta(parameters, &entry.Delta, snapshot.SelectAllShards); err != nil {
			return nil, err
		}
		state = &cohort.DurableState{Records: records, Sealed: entry.Sealed, Gaps: entry.Gaps, CertifiedAt: entry.CertifiedAt}
	}
	return state, nil
}

// save makes state durable with at most one append. It writes nothing if state is unchanged.
func (l *seatLog) save(state cohort.DurableState) error {
	stored := l.stored
	if stored != nil && !l.needsRewrite &&
		stored.Records.Root() == state.Records.Root() && stored.Sealed == state.Sealed && slices.Equal(stored.Gaps, state.Gaps) {
		return nil
	}
	encode := func(base snapshot.State) []byte {
		delta := state.Records.ComputeDelta(base, snapshot.SelectAllShards)
		return codec.Encode(logEntry{logEntryVersion, delta, state.Sealed, state.Gaps, state.CertifiedAt})
	}
	var err error
	switch {
	case l.needsRewrite || l.file.Size() > 2*l.compactedSize+compactionSlack:
		err = l.file.Rewrite(encode(snapshot.State{}))
		l.compactedSize = l.file.Size()
	case stored == nil:
		err = l.file.Append(encode(snapshot.State{}))
		l.compactedSize = l.file.Size()
	default:
		err = l.file.Append(encode(stored.Records))
	}
	if l.needsRewrite = err != nil; err == nil {
		l.stored = &state
	}
	return err
}

// isObsolete reports whether the log is empty, or its generation and every lease in it expired long
// before now. Its header may then be impossible to fetch.
func (l *seatLog) isObsolete(now int64) bool {
	return l.stored == nil || now-l.stored.CertifiedAt > 2*(l.parameters.HeaderLifetime+l.parameters.MaxLease)
}

func (l *seatLog) close() {
	if l.file != nil {
		_ = l.file.Close() // every write was already synced
		l.file = nil
	}
}

func (l *seatLog) remove() error {
	l.close()
	if err := l.fileSystem.Remove(l.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
