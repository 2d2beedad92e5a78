package runner

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// backup holds the contents of a directory's files, by path.
type backup map[string][]byte

// createBackup copies the directory of a running peer. It skips files that vanish meanwhile.
func createBackup(directory string) (backup, error) {
	files := backup{}
	return files, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var contents []byte
			if contents, err = os.ReadFile(filepath.Clean(path)); err == nil {
				files[path] = contents
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// restoreDirectory deletes directory, from which b was created, and writes the files of b.
func (b backup) restoreDirectory(directory string) error {
	err := os.RemoveAll(directory)
	for path, contents := range b {
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, contents, 0o600))
	}
	return err
}
