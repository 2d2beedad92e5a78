//go:build !linux

package tuning

// releaseExecutablePages has an effect only on Linux.
func releaseExecutablePages() error { return nil }
