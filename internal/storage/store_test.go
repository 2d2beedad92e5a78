package storage_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/faultfs"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// readLog returns the entries of the log at path, joined by commas.
func readLog(path string) (string, error) {
	log, entries, err := storage.OpenLog(storage.OS{}, path)
	if err != nil {
		return "", err
	}
	return string(bytes.Join(entries, []byte(","))), log.Close()
}

// appendEntries appends to the log at path and returns the contents of its file.
func appendEntries(t testing.TB, path string, entries ...string) []byte {
	t.Helper()
	log, _, err := storage.OpenLog(storage.OS{}, path)
	requireSuccess(t, err)
	for _, entry := range entries {
		requireSuccess(t, log.Append([]byte(entry)))
	}
	contents, err := storage.OS{}.ReadFile(path)
	requireSuccess(t, errors.Join(err, log.Close()))
	if log.Size() != int64(len(contents)) || !errors.Is(log.Append(nil), fs.ErrClosed) {
		t.Errorf("size=%d, expected %d and ErrClosed after Close", log.Size(), len(contents))
	}
	return contents
}

func TestTornTailIsDiscarded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	intact := appendEntries(t, path, "a", "")
	// The torn entry contains valid frames, which must not be taken for later entries.
	contents := appendEntries(t, path, string(intact)+"end")
	for size := len(intact); size < len(contents); size++ {
		for _, zeroCount := range []int{0, len(contents) - size} {
			requireSuccess(t, os.WriteFile(path, slices.Concat(contents[:size], make([]byte, zeroCount)), 0o600))
			appendEntries(t, path, "b")
			if entries, err := readLog(path); entries != "a,,b" {
				t.Fatalf("size=%d, zeroCount=%d: entries=%q, error=%v", size, zeroCount, entries, err)
			}
		}
	}
}

func TestDamageBeforeLastEntryIsReported(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	prefixSize := len(appendEntries(t, path, "first", "second"))
	contents := appendEntries(t, path, "last")
	for offset := range prefixSize {
		damaged := bytes.Clone(contents)
		damaged[offset] ^= 0x10
		requireSuccess(t, os.WriteFile(path, damaged, 0o600))
		expected := storage.ErrCorrupt
		if offset == len("cohortnet-log") {
			expected = storage.ErrUnsupportedVersion
		}
		_, err := readLog(path)
		if remaining, _ := (storage.OS{}).ReadFile(path); !errors.Is(err, expected) || !bytes.Equal(remaining, damaged) {
			t.Fatalf("offset=%d: error=%v, expected %v and an untouched file", offset, err, expected)
		}
	}
}

func FuzzOpenLog(f *testing.F) {
	f.Add(appendEntries(f, filepath.Join(f.TempDir(), "log"), "first", "second"))
	f.Fuzz(func(t *testing.T, contents []byte) {
		path := filepath.Join(t.TempDir(), "log")
		requireSuccess(t, os.WriteFile(path, contents, 0o600))
		log, entries, err := storage.OpenLog(storage.OS{}, path)
		if err != nil {
			return
		}
		requireSuccess(t, errors.Join(log.Rewrite(entries...), log.Close()))
		if rewritten := appendEntries(t, path); !bytes.HasPrefix(contents, rewritten) {
			t.Fatalf("contents %x were rewritten as %x", contents, rewritten)
		}
	})
}

// failingFS makes the operation with a chosen index fail, before or after it takes effect.
type failingFS struct {
	storage.FS
	remainingCount int
	afterEffect    bool
	onFailure      func()
}

func (f *failingFS) runOperation(operation func() error, mayTakeEffect bool) error {
	if f.remainingCount--; f.remainingCount != -1 {
		return operation()
	}
	defer f.onFailure()
	injected := errors.New("injected failure")
	if f.afterEffect && mayTakeEffect {
		return errors.Join(injected, operation())
	}
	return injected
}

func (f *failingFS) OpenFile(path string) (storage.File, error) {
	file, err := f.FS.OpenFile(path)
	return failingFile{file, f}, err
}

func (f *failingFS) Rename(oldPath, newPath string) error {
	return f.runOperation(func() error { return f.FS.Rename(oldPath, newPath) }, false)
}

func (f *failingFS) SyncDirectory(directory string) error {
	return f.runOperation(func() error { return f.FS.SyncDirectory(directory) }, true)
}

type failingFile struct {
	storage.File
	fileSystem *failingFS
}

func (f failingFile) Sync() error { return f.fileSystem.runOperation(f.File.Sync, true) }

// runLogWorkload returns every state in which the log may be found after a power loss.
func runLogWorkload(fileSystem storage.FS, path string) []string {
	states := []string{"a"}
	log, _, err := storage.OpenLog(fileSystem, path)
	if err != nil {
		return states
	}
	for _, entry := range []string{"long entry", "b", "rewrite", "c", "d"} {
		var successors []string
		if entry == "rewrite" {
			successors, err = []string{entry}, log.Rewrite([]byte(entry))
		} else {
			err = log.Append([]byte(entry))
			for _, state := range states {
				successors = append(successors, state+","+entry)
			}
		}
		if err != nil {
			successors = append(successors, states...)
		}
		states = successors
	}
	return states
}

func TestConfirmedEntriesSurviveAnyFailurePoint(t *testing.T) {
	for _, mode := range []struct{ afterEffect, losesPower bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		for failureIndex, failed := 0, true; failed; failureIndex++ {
			path := filepath.Join(t.TempDir(), "log")
			appendEntries(t, path, "a")
			disk := faultfs.New()
			failed = false
			allowed := runLogWorkload(&failingFS{disk, failureIndex, mode.afterEffect, func() {
				if failed = true; mode.losesPower {
					disk.LosePower()
				}
			}}, path)
			disk.LosePower()
			if entries, err := readLog(path); !slices.Contains(allowed, entries) {
				t.Errorf("%+v, failureIndex=%d: entries=%q, error=%v, expected one of %q", mode, failureIndex, entries, err, allowed)
			}
		}
	}
}

func TestFullDiskLosesNothing(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "nested")
	logPath, filePath := filepath.Join(directory, "log"), filepath.Join(directory, "file")
	disk := faultfs.New()
	requireSuccess(t, disk.MkdirAll(directory))
	log, _, err := storage.OpenLog(disk, logPath)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(log.Append([]byte("a")), storage.WriteFile(disk, filePath, []byte("old"))))
	disk.SetFull(true)
	large := bytes.Repeat([]byte("x"), 1000)
	if log.Append(large) == nil || log.Rewrite(large) == nil || storage.WriteFile(disk, filePath, large) == nil {
		t.Error("a write to a full disk succeeded")
	}
	disk.SetFull(false)
	requireSuccess(t, log.Append([]byte("b")))
	disk.LosePower()
	entries, err := readLog(logPath)
	contents, _ := storage.OS{}.ReadFile(filePath)
	names, _ := storage.OS{}.List(directory)
	if entries != "a,b" || string(contents) != "old" || !slices.Equal(names, []string{"file", "log"}) {
		t.Errorf("entries=%q, error=%v, contents=%q, names=%q", entries, err, contents, names)
	}
}

func TestWriteFileIsPrivateAndIgnoresInterruptedWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	requireSuccess(t, os.WriteFile(path+storage.TemporaryExtension, []byte("a longer unfinished write"), 0o600))
	requireSuccess(t, storage.WriteFile(storage.OS{}, path, []byte("secret")))
	contents, _ := storage.OS{}.ReadFile(path)
	info, err := os.Stat(path)
	requireSuccess(t, err)
	if string(contents) != "secret" || (runtime.GOOS != "windows" && info.Mode().Perm() != 0o600) {
		t.Errorf("contents=%q, mode=%v", contents, info.Mode())
	}
}

func TestDirectoryLockIsExclusive(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	for range 2 {
		lock, err := storage.LockDirectory(directory)
		requireSuccess(t, err)
		if _, err := storage.LockDirectory(directory); !errors.Is(err, storage.ErrLocked) {
			t.Errorf("error=%v, expected ErrLocked", err)
		}
		requireSuccess(t, lock.Close())
	}
}
