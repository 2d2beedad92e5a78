package provider

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestCopyIsDetectedWithoutBirthTimes(t *testing.T) {
	for name, written := range map[string]unstableDisk{"no birth time at the write": {}, "a birth time only at the write": {birthTime: 1_000, finalBirthTime: 1_000}} {
		s, migrated, _ := migrateFixture(t)
		s.fileSystem = written
		err := s.saveIntent(storedIntent{Intent: migrated})
		moved, copied := filepath.Join(t.TempDir(), "moved"), t.TempDir()
		if err := errors.Join(err, os.CopyFS(copied, os.DirFS(s.directory)), os.Rename(s.directory, moved)); err != nil {
			t.Fatal(err)
		}
		for directory, isCopy := range map[string]bool{moved: false, copied: true} {
			s.fileSystem, s.directory = unstableDisk{}, directory
			if intents, err := s.loadIntents(new(epoch.DefaultParameters())); err != nil || intents[0].IsCopy != isCopy {
				t.Errorf("%s: intents=%+v, err=%v, expected IsCopy=%t", name, intents, err, isCopy)
			}
		}
	}
}
