package storage

import (
	"fmt"
	"os"
	"runtime"
)

// CheckKeyMode returns an error if every user has access to the key file at path. It allows access by the
// file's group, which container platforms grant on every start.
func CheckKeyMode(path string) (isOpenToGroup bool, _ error) {
	info, err := os.Stat(path)
	if err != nil || runtime.GOOS == "windows" {
		return false, nil //nolint:nilerr // a key that is not in a local file has no mode
	}
	mode := info.Mode().Perm()
	if mode&0o007 != 0 {
		return false, fmt.Errorf("key file %q has mode=%04o and is open to other users; run chmod 600 on it", path, mode)
	}
	return mode&0o070 != 0, nil
}
