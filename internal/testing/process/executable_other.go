//go:build !linux

package process

// releaseExecutablePages has an effect only on Linux.
func releaseExecutablePages() error { return nil }
