//go:build unix

package process

import (
	"syscall"
	"time"
)

// Pause stops the child with SIGSTOP.
func (c *Child) Pause() error { return c.process.Signal(syscall.SIGSTOP) }

// Resume continues a paused child.
func (c *Child) Resume() error { return c.process.Signal(syscall.SIGCONT) }

// MeasureCPUTime returns the user and system time of the current process.
func MeasureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
