package storage

import "fmt"

// WriteCheckedFile is WriteFile with a checksum. The file has the format of a log with one entry.
func WriteCheckedFile(fileSystem FS, path string, data []byte) error {
	contents, err := encodeLog([][]byte{data})
	if err != nil {
		return err
	}
	return WriteFile(fileSystem, path, contents)
}

// ReadCheckedFile returns the data that WriteCheckedFile stored, or an error if any bit of the file has changed.
func ReadCheckedFile(fileSystem FS, path string) ([]byte, error) {
	contents, err := fileSystem.ReadFile(path)
	if err != nil {
		return nil, err
	}
	entries, intactSize, err := decodeLog(contents)
	if err != nil {
		return nil, err
	}
	if len(entries) != 1 || intactSize != len(contents) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	return entries[0], nil
}
