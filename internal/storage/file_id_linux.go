package storage

import (
	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// ReadFileID implements FileIDReader. A handle includes the generation number, which differs when an inode number is reused.
func (OS) ReadFileID(path string) uint64 {
	if handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err == nil {
		return xxhash.Sum64(handle.Bytes())
	}
	var status unix.Stat_t // Only file systems that can be exported have handles.
	if unix.Stat(path, &status) != nil {
		return 0
	}
	return status.Ino
}
