package storage

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

// ReadFileID implements FileIDReader.
func (OS) ReadFileID(path string) uint64 {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	var information windows.ByHandleFileInformation
	if errors.Join(windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &information), file.Close()) != nil {
		return 0
	}
	return uint64(information.FileIndexHigh)<<32 | uint64(information.FileIndexLow)
}
