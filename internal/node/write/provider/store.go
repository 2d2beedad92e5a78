package provider

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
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

// storedIntent is the content of an intent's file.
type storedIntent struct {
	Intent *intent
	// Since is the issue time of the intent's first saved record if IsSaved is set, and otherwise the
	// time of the request. It is 0 for an intent of version 1.
	Since   int64
	IsSaved bool
}

// store holds an intent and a grant per topic. A method without an error result logs a failure,
// because the provider can continue without that write. Callers serialize writes to the same file.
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

func (s store) writeFile(topic record.TopicID, extension string, value any) error {
	if err := s.fileSystem.MkdirAll(s.directory); err != nil {
		return err
	}
	return storage.WriteCheckedFile(s.fileSystem, s.getPath(topic, extension), codec.Encode(value))
}

func (s store) readFile(path string, value any) (err error) {
	var data []byte
	switch filepath.Ext(path) {
	case version1IntentExtension, version1GrantExtension:
		data, err = s.fileSystem.ReadFile(path)
	default:
		data, err = storage.ReadCheckedFile(s.fileSystem, path)
	}
	if err != nil {
		return err
	}
	return codec.Decode(data, value)
}

// removeFiles durably removes those of the files that exist.
func (s store) removeFiles(topic record.TopicID, extensions ...string) error {
	isAnyRemoved := false
	for _, extension := range extensions {
		err := s.fileSystem.Remove(s.getPath(topic, extension))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		isAnyRemoved = isAnyRemoved || err == nil
	}
	if !isAnyRemoved {
		return nil
	}
	return s.fileSystem.SyncDirectory(s.directory)
}

func (s store) saveIntent(stored storedIntent) error {
	if err := s.writeFile(stored.Intent.topicID, intentExtension, stored); err != nil {
		return err
	}
	s.logFailure(s.removeFiles(stored.Intent.topicID, version1IntentExtension))
	return nil
}

// saveWithdrawal needs no free space: if it cannot store the withdrawal, it removes the advertisement.
// After a restart, the lease then ends by itself.
func (s store) saveWithdrawal(stored storedIntent) {
	if err := s.saveIntent(stored); err != nil {
		s.logFailure(errors.Join(err, s.removeFiles(stored.Intent.topicID, version1IntentExtension, intentExtension)))
	}
}

func (s store) markSaved(saved *intent, issuedAt int64) storedIntent {
	stored := storedIntent{Intent: saved, Since: issuedAt, IsSaved: true}
	s.logFailure(s.saveIntent(stored))
	return stored
}

func (s store) removeTopic(topic record.TopicID) {
	s.logFailure(s.removeFiles(topic, version1IntentExtension, intentExtension, version1GrantExtension, grantExtension))
}

// loadIntents returns the validated intents, or an error that names a damaged file.
func (s store) loadIntents(parameters *epoch.Parameters) (intents []storedIntent, _ error) {
	names, err := s.fileSystem.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list registrations: %w", err)
	}
	for _, name := range names {
		stem, isVersion1 := strings.CutSuffix(name, version1IntentExtension)
		if filepath.Ext(name) != intentExtension && (!isVersion1 || slices.Contains(names, stem+intentExtension)) {
			continue
		}
		path := filepath.Join(s.directory, name)
		stored, err := s.loadIntent(path, parameters)
		if err != nil {
			return nil, fmt.Errorf("load registration: path=%q (remove the file and advertise again): %w", path, err)
		}
		if isVersion1 {
			s.logFailure(s.saveIntent(stored))
		}
		intents = append(intents, stored)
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
	stored.Intent, err = stored.Intent.validate(parameters)
	if err == nil && s.getPath(stored.Intent.topicID, extension) != path {
		return storedIntent{}, fmt.Errorf("%w: topic=%q does not match the file name", codec.ErrMalformed, stored.Intent.Topic)
	}
	return stored, err
}

func (s store) saveGrant(topic record.TopicID, g grant) {
	err := s.writeFile(topic, grantExtension, g)
	if err == nil {
		err = s.removeFiles(topic, version1GrantExtension)
	}
	s.logFailure(err)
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
