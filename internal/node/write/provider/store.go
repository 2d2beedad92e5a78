package provider

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/registration"
	"example.com/cohortnet/internal/storage"
)

// A file is named after its topic ID, and its extension carries the format version. Version 2 is
// CBOR with a checksum. Version 1 has no checksum, and is rewritten as version 2.
const (
	intentExtension         = ".registration-v2"
	grantExtension          = ".grant-v2"
	version1IntentExtension = ".registration-v1"
	version1GrantExtension  = ".grant-v1"
)

// withdrawalExtension marks an intent's file that was renamed, because the disk had no space to store its withdrawal.
// The name has the time of that request between the topic ID and the extension. A later intent takes precedence,
// and the file stays until the topic ends.
const withdrawalExtension = ".withdrawal-v2"

// withdrawalTimeFile holds the withdrawalHistory.
const withdrawalTimeFile = "withdrawal-time-v1"

// birthTimeTolerance, in milliseconds, covers file systems that round a birth time when they write it to the disk.
const birthTimeTolerance = 20

// storedIntent is the content of an intent's file. topicState describes the fields.
// The releases of protocol versions 1 and 2 wrote only the first three, and that of version 3 no Known.
type storedIntent struct {
	// Intent is the latest request. A saved withdrawal waits only for its release.
	Intent *intent
	// Since is the later of Known and ActiveAt. It is 0 for an intent of version 1.
	Since   int64
	IsSaved bool
	registration.Disk
	// Previous is the last saved advertisement, and RequestVersion the content version of Intent, unless IsSaved is set.
	Previous                                *intent `cbor:",omitempty"`
	RequestVersion, WithdrawnAt, ReportedAt int64   `cbor:",omitempty"`
	MayBeReleased                           bool    `cbor:",omitempty"`
	// BirthTime is that of the file to which saveIntent wrote this content, or 0.
	BirthTime int64 `cbor:",omitempty"`
	// FileID is that of the same file, or 0.
	FileID uint64 `cbor:",omitempty"`
}

// store holds an intent and a grant per topic. Callers serialize writes to the same file.
type store struct {
	fileSystem storage.FS
	directory  string
	logger     *slog.Logger
}

func (s store) getPath(topic record.TopicID, extension string) string {
	return filepath.Join(s.directory, topic.String()+extension)
}

func (s store) logFailure(err error) {
	if err != nil {
		s.logger.Warn("cannot update the stored registrations", "error", err)
	}
}

func (s store) writeFile(path string, value any) error {
	if err := s.fileSystem.MkdirAll(s.directory); err != nil {
		return err
	}
	return storage.WriteCheckedFile(s.fileSystem, path, codec.Encode(value))
}

func (s store) readFile(path string, value any) error {
	readData := storage.ReadCheckedFile
	if extension := filepath.Ext(path); extension == version1IntentExtension || extension == version1GrantExtension {
		readData = storage.FS.ReadFile
	}
	data, err := readData(s.fileSystem, path)
	if err != nil {
		return err
	}
	return codec.Decode(data, value)
}

// listFiles returns the paths of the topic's files with one of extensions, in that order.
func (s store) listFiles(topic record.TopicID, extensions ...string) (paths []string, _ error) {
	names, err := s.fileSystem.List(s.directory)
	prefix := topic.String() + "."
	for _, extension := range extensions {
		for _, name := range names {
			if filepath.Ext(name) == extension && strings.HasPrefix(name, prefix) {
				paths = append(paths, filepath.Join(s.directory, name))
			}
		}
	}
	return paths, err
}

// removeFiles durably removes those of the files that exist. It always syncs, because an earlier call can have failed to.
func (s store) removeFiles(topic record.TopicID, extensions ...string) error {
	paths, err := s.listFiles(topic, extensions...)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, path := range paths {
		if err == nil {
			err = s.fileSystem.Remove(path)
		}
	}
	if err != nil {
		return err
	}
	return s.fileSystem.SyncDirectory(s.directory)
}

// removeVersion1File only logs a failure, because a file of version 2 takes precedence.
func (s store) removeVersion1File(topic record.TopicID, extension string) {
	if _, err := s.fileSystem.ReadFile(s.getPath(topic, extension)); err == nil {
		s.logFailure(s.removeFiles(topic, extension))
	}
}

func (s store) saveIntent(stored storedIntent) error {
	path := s.getPath(stored.Intent.topicID, intentExtension)
	err := s.fileSystem.MkdirAll(s.directory)
	if err == nil {
		stored.BirthTime, err = storage.ReserveBirthTime(s.fileSystem, path)
	}
	if err == nil {
		err = s.writeReservedFile(path, stored)
	}
	// On some network file systems, a file inherits the birth time of the one that it replaces.
	if err == nil && s.hasOtherBirthTime(path, stored.BirthTime) {
		stored.BirthTime = 0
		if _, err = storage.ReserveBirthTime(s.fileSystem, path); err == nil {
			err = s.writeReservedFile(path, stored)
		}
	}
	if err == nil {
		s.removeVersion1File(stored.Intent.topicID, version1IntentExtension)
	}
	return err
}

// writeReservedFile writes stored with the ID of the file that storage.ReserveBirthTime has created for path.
func (s store) writeReservedFile(path string, stored storedIntent) error {
	stored.FileID = storage.ReadFileID(s.fileSystem, path+storage.TemporaryExtension)
	return s.writeFile(path, stored)
}

// markWithdrawn stores a withdrawal with the time since without free space. It fails unless the topic has a file of version 2.
func (s store) markWithdrawn(topic record.TopicID, since int64) error {
	paths, err := s.listFiles(topic, withdrawalExtension, intentExtension)
	if len(paths) == 0 {
		return cmp.Or(err, fs.ErrNotExist)
	}
	oldPath, newPath := paths[len(paths)-1], s.getPath(topic, fmt.Sprint(".", since, withdrawalExtension))
	for _, replacedPath := range paths[:len(paths)-1] {
		err = errors.Join(err, s.fileSystem.Remove(replacedPath))
	}
	if err == nil && oldPath != newPath {
		err = s.fileSystem.Rename(oldPath, newPath)
	}
	if err != nil {
		return err
	}
	return s.fileSystem.SyncDirectory(s.directory)
}

// removeTopic needs no free space. It removes the intent last, so that no file outlasts it.
func (s store) removeTopic(topic record.TopicID) error {
	return s.removeFiles(topic, version1GrantExtension, grantExtension, version1IntentExtension, withdrawalExtension, intentExtension)
}

func (s store) getHistoryPath() string { return filepath.Join(s.directory, withdrawalTimeFile) }

// loadHistory returns the zero value if the file is missing or damaged.
func (s store) loadHistory() (history withdrawalHistory) {
	if s.readFile(s.getHistoryPath(), &history) != nil {
		return withdrawalHistory{}
	}
	return history
}

// loadIntents returns the validated intents, or an error that names a damaged file.
func (s store) loadIntents(parameters *epoch.Parameters) (intents []storedIntent, _ error) {
	names, err := s.fileSystem.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list registrations: %w", err)
	}
	// Of a topic's files, the first in this order counts.
	isLoaded := map[string]bool{}
	for _, extension := range []string{intentExtension, withdrawalExtension, version1IntentExtension} {
		for _, name := range names {
			stem, _, _ := strings.Cut(name, ".")
			if filepath.Ext(name) != extension || extension != intentExtension && isLoaded[stem] {
				continue
			}
			path := filepath.Join(s.directory, name)
			stored, err := s.loadIntent(path, parameters)
			if err != nil {
				return nil, fmt.Errorf("load registration: path=%q (remove the file and advertise again): %w", path, err)
			}
			if extension == version1IntentExtension {
				s.logFailure(s.saveIntent(stored))
			}
			intents, isLoaded[stem] = append(intents, stored), true
		}
	}
	return intents, nil
}

func (s store) loadIntent(path string, parameters *epoch.Parameters) (stored storedIntent, err error) {
	extension := filepath.Ext(path)
	if extension == version1IntentExtension {
		err = s.readFile(path, &stored.Intent)
	} else {
		err = s.readFile(path, &stored)
	}
	if err != nil {
		return storedIntent{}, err
	}
	if stored.Intent == nil {
		return storedIntent{}, fmt.Errorf("%w: the file holds no intent", codec.ErrMalformed)
	}
	stored.IsCopy = stored.IsCopy || s.isCopiedFile(path, stored)
	stored.IsRequestUndated = stored.IsRequestUndated || s.isOriginalOfEarlierRelease(path, stored)
	if extension == withdrawalExtension {
		extension = filepath.Ext(strings.TrimSuffix(path, extension)) + extension
		since, _ := strconv.ParseInt(strings.Split(extension, ".")[1], 10, 64) // 0 stands for an unknown time.
		stored.Known = max(since, cmp.Or(stored.Known, stored.Since))
		stored.Saved, stored.Unverified, stored.IsRequestUndated = stored.Known, 0, since == 0
		stored = storedIntent{Intent: &intent{Topic: stored.Intent.Topic}, Disk: stored.Disk, RequestVersion: since}
	}
	stored.Intent, err = stored.Intent.validate(parameters)
	if err == nil && stored.Previous != nil {
		stored.Previous, err = stored.Previous.validate(parameters)
	}
	if err == nil && s.getPath(stored.Intent.topicID, extension) != path {
		return storedIntent{}, fmt.Errorf("%w: topic=%q does not match the file name", codec.ErrMalformed, stored.Intent.Topic)
	}
	return stored, err
}

// isOriginalOfEarlierRelease reports whether path is known to be the file that an earlier release wrote at stored.Since.
// That release stored neither birth times nor renewals. A copy is created later.
func (s store) isOriginalOfEarlierRelease(path string, stored storedIntent) bool {
	if stored.IsTracked || stored.BirthTime != 0 {
		return false
	}
	birthTime := storage.ReadBirthTime(s.fileSystem, path)
	return birthTime != 0 && birthTime <= stored.Since+epoch.ClockAllowance
}

// isCopiedFile reports whether path is another file than the one to which stored was written. The IDs decide unless both birth times are known.
func (s store) isCopiedFile(path string, stored storedIntent) bool {
	if stored.BirthTime != 0 && storage.ReadBirthTime(s.fileSystem, path) != 0 {
		return s.hasOtherBirthTime(path, stored.BirthTime)
	}
	return stored.FileID != 0 && stored.FileID != storage.ReadFileID(s.fileSystem, path)
}

// hasOtherBirthTime reports whether expected and the birth time of path are both known, and differ.
func (s store) hasOtherBirthTime(path string, expected int64) bool {
	actual := storage.ReadBirthTime(s.fileSystem, path)
	return expected != 0 && actual != 0 && max(actual-expected, expected-actual) > birthTimeTolerance
}

func (s store) saveGrant(topic record.TopicID, g grant) error {
	err := s.writeFile(s.getPath(topic, grantExtension), g)
	if err == nil {
		s.removeVersion1File(topic, version1GrantExtension)
	}
	return err
}

// loadGrant returns the zero value if the file is missing or damaged: the authorities can replace it.
func (s store) loadGrant(topic record.TopicID) (_ grant, isVersion1 bool) {
	for _, extension := range []string{grantExtension, version1GrantExtension} {
		var stored grant
		if s.readFile(s.getPath(topic, extension), &stored) == nil {
			return stored, extension == version1GrantExtension
		}
	}
	return grant{}, false
}
