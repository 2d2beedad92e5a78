package storage

// FileIDReader is an FS that identifies its files. A copy of a file has another ID, whereas a rename and a change of owner keep it.
// An ID is weaker evidence than a birth time: some file systems reuse it, and some change it at each mount.
type FileIDReader interface {
	// ReadFileID returns 0 if the ID is unknown.
	ReadFileID(path string) uint64
}

// ReadFileID returns the ID of path, or 0 unless fileSystem is a FileIDReader.
func ReadFileID(fileSystem FS, path string) uint64 {
	if reader, isReader := fileSystem.(FileIDReader); isReader {
		return reader.ReadFileID(path)
	}
	return 0
}
