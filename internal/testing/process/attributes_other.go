//go:build !linux

package process

import "syscall"

func newAttributes() *syscall.SysProcAttr { return nil }
