//go:build !linux

package netem

import "time"

// kernelTimer exists only on Linux.
type kernelTimer struct{}

func newKernelTimer() *kernelTimer { return nil }

func (*kernelTimer) reset(time.Duration) {}

func (*kernelTimer) waitUntil(func(descriptor uintptr) bool) {}
