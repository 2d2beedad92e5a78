package storage

// DiscardWrites returns a file system that reads from fileSystem, and whose writes succeed without effect.
func DiscardWrites(fileSystem FS) FS { return discardingFS{fileSystem} }

type discardingFS struct{ FS }

func (discardingFS) MkdirAll(string) error         { return nil }
func (discardingFS) Remove(string) error           { return nil }
func (discardingFS) OpenFile(string) (File, error) { return discardingFile{}, nil }
func (discardingFS) Rename(_, _ string) error      { return nil }
func (discardingFS) SyncDirectory(string) error    { return nil }

type discardingFile struct{}

func (discardingFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (discardingFile) Close() error                              { return nil }
func (discardingFile) Truncate(int64) error                      { return nil }
func (discardingFile) Sync() error                               { return nil }
