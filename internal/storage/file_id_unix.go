//go:build unix && !linux

package storage

import "golang.org/x/sys/unix"

// ReadFileID implements FileIDReader.
func (OS) ReadFileID(path string) uint64 {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return 0
	}
	return status.Ino
}
