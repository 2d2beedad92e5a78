package storage_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/cohortnet/internal/storage"
)

func TestBirthTimeSurvivesAMoveButNotACopy(t *testing.T) {
	disk, directory := storage.OS{}, t.TempDir()
	original, moved, copied := filepath.Join(directory, "original"), filepath.Join(directory, "moved"), filepath.Join(t.TempDir(), "moved")
	reserved, err := storage.ReserveBirthTime(disk, original)
	if err == nil && reserved == 0 {
		t.Skip("the file system has no birth times")
	}
	time.Sleep(50 * time.Millisecond) // exceeds a tick of the kernel's clock
	err = errors.Join(err, storage.WriteFile(disk, original, []byte("data")), os.Rename(original, moved), os.Chmod(moved, 0o640))
	if err = errors.Join(err, os.CopyFS(filepath.Dir(copied), os.DirFS(directory))); err != nil {
		t.Fatal(err)
	}
	if movedTime, copiedTime := storage.ReadBirthTime(disk, moved), storage.ReadBirthTime(disk, copied); movedTime != reserved || copiedTime <= reserved {
		t.Errorf("reserved=%d, movedTime=%d, copiedTime=%d", reserved, movedTime, copiedTime)
	}
}
