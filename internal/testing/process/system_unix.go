//go:build unix

package process

import "syscall"

// Pause stops the child with SIGSTOP.
func (c *Child) Pause() error { return c.process.Signal(syscall.SIGSTOP) }

// Resume continues a paused child.
func (c *Child) Resume() error { return c.process.Signal(syscall.SIGCONT) }
