package storage

// BirthTimeReader is an FS that reports when its files were created. A copy of a file has its own birth time,
// whereas a rename, a change of owner and a snapshot of the file system keep it.
type BirthTimeReader interface {
	// ReadBirthTime returns Unix milliseconds on the file system's clock, or 0 if the time is unknown.
	ReadBirthTime(path string) int64
}

// ReadBirthTime returns the birth time of path, or 0 unless fileSystem is a BirthTimeReader.
func ReadBirthTime(fileSystem FS, path string) int64 {
	if reader, isReader := fileSystem.(BirthTimeReader); isReader {
		return reader.ReadBirthTime(path)
	}
	return 0
}

// ReserveBirthTime creates the temporary file of the next WriteFile to path, and returns the birth time that path will then have.
func ReserveBirthTime(fileSystem FS, path string) (int64, error) {
	file, err := fileSystem.OpenFile(path + TemporaryExtension)
	if err != nil {
		return 0, err
	}
	return ReadBirthTime(fileSystem, path+TemporaryExtension), file.Close()
}
