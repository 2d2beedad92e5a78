//go:build unix

package cli

import "syscall"

// disableCoreDumps keeps a crash from writing the process's private keys to a core file.
func disableCoreDumps() {
	_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}) // lowering a limit cannot fail
}
