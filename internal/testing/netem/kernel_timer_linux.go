package netem

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// kernelTimer is a timerfd. The thread that polls the network resumes its waiter without waking another one.
// The garbage collector closes it.
type kernelTimer struct{ conn syscall.RawConn }

// newKernelTimer returns nil if the process has no free file descriptor.
func newKernelTimer() *kernelTimer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	conn, _ := os.NewFile(uintptr(descriptor), "timerfd").SyscallConn() // fails only for a nil file
	return &kernelTimer{conn}
}

// reset replaces the expiry. A delay of zero or less expires at once.
func (t *kernelTimer) reset(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(delay.Nanoseconds(), 1))}
	_ = t.conn.Control(func(descriptor uintptr) { // Neither call fails for an open descriptor and a positive delay.
		_ = unix.TimerfdSettime(int(descriptor), 0, &setting, nil)
	})
}

// waitUntil returns once isReady is true. It calls isReady at once, and after each expiry.
func (t *kernelTimer) waitUntil(isReady func(descriptor uintptr) bool) {
	if err := t.conn.Read(isReady); err != nil {
		panic(fmt.Sprintf("wait for timerfd: %v", err))
	}
}
