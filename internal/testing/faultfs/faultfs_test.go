package faultfs_test

import (
	"errors"
	"maps"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/faultfs"
)

func checkFiles(t *testing.T, fileSystem storage.FS, directory string, expected map[string]string) {
	t.Helper()
	names, err := fileSystem.List(directory)
	files := map[string]string{}
	for _, name := range names {
		contents, readError := fileSystem.ReadFile(filepath.Join(directory, name))
		files[name], err = string(contents), errors.Join(err, readError)
	}
	if err != nil || !maps.Equal(files, expected) {
		t.Errorf("files=%q, error=%v, expected %q", files, err, expected)
	}
}

func TestOnlySyncedChangesReachTheDisk(t *testing.T) {
	directory, disk := t.TempDir(), faultfs.New()
	t.Chdir(directory)
	writeText := func(name, text string, offset int64, sync bool) error {
		file, err := disk.OpenFile(name)
		if err == nil {
			_, err = file.WriteAt([]byte(text), offset)
		}
		if err == nil && sync {
			err = file.Sync()
		}
		return err
	}
	if err := errors.Join(
		storage.WriteFile(disk, "appended", []byte("old")),
		storage.WriteFile(disk, "source", []byte("moved")),
		storage.WriteFile(disk, "removed", nil),
		disk.Remove("removed"),
		writeText("appended", "+new", 3, false),
		writeText("created", "no directory sync", 0, true),
		disk.Rename("source", "target"),
	); err != nil {
		t.Fatal(err)
	}
	checkFiles(t, disk, ".", map[string]string{"appended": "old+new", "created": "no directory sync", "target": "moved"})
	durable := map[string]string{"appended": "old", "source": "moved"}
	checkFiles(t, storage.OS{}, directory, durable) // The state that SIGKILL would leave.
	disk.LosePower()
	if err := disk.SyncDirectory("."); !errors.Is(err, faultfs.ErrPowerLost) {
		t.Errorf("error=%v, expected ErrPowerLost", err)
	}
	checkFiles(t, faultfs.New(), directory, durable)
}

func TestSyncDelayAppliesToFilesAndDirectories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, startedAt := faultfs.New(), time.Now()
		disk.SetSyncDelay(time.Second)
		err := storage.WriteFile(disk, filepath.Join(t.TempDir(), "file"), nil)
		if duration := time.Since(startedAt); err != nil || duration != 2*time.Second {
			t.Errorf("duration=%v, error=%v, expected 2s", duration, err)
		}
	})
}
